package gangway.cli.backup;

import static java.util.Objects.requireNonNullElse;

import gangway.coordinator.backup.BackupManifest;
import gangway.coordinator.backup.BackupTable;
import gangway.plan.catalog.QualifiedName;
import gangway.sql.syntax.SqlParser;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that restore one table. Names follow SQL's rules for case and quoting. */
final class TableSelection {
    @Option(
            names = "--table",
            required = true,
            paramLabel = "[SCHEMA.]TABLE",
            description = "Restores only this table. The default schema is public.")
    String savedName = "";

    @Option(
            names = "--as",
            paramLabel = "[SCHEMA.]TABLE",
            description = "The restored table's name. The default schema is that of --table.")
    @Nullable
    String newName;

    BackupTable findTable(BackupManifest manifest) throws IOException {
        QualifiedName name = parseName(savedName, "public");
        return manifest.tables().stream()
                .filter(table -> table.definition().name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IOException("the backup has no table " + name));
    }

    QualifiedName getNewName(BackupTable table) {
        QualifiedName name = table.definition().name();
        return newName == null ? name : parseName(newName, name.schema());
    }

    private static QualifiedName parseName(String text, String defaultSchema) {
        var name = SqlParser.parseQualifiedName(text);
        return new QualifiedName(requireNonNullElse(name.getQualifier(), defaultSchema), name.getName());
    }
}
