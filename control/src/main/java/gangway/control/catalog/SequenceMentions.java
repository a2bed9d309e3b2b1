package gangway.control.catalog;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.FunctionHeader;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.ViewDefinition;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Finds the stored texts that may refer to a sequence, without parsing them. The hashes are part of the log format. */
public final class SequenceMentions {
    private static final CharMatcher QUOTES = CharMatcher.anyOf("\"'").precomputed();

    private SequenceMentions() {}

    /** Returns the defaults and the query of {@code relation}. */
    public static Stream<String> listTexts(Relation relation) {
        Stream<String> texts = relation.columns().stream().map(ColumnDefinition::defaultSql);
        if (relation instanceof ViewDefinition view) {
            FunctionHeader header = view.function();
            List<FunctionHeader.Parameter> parameters = header == null ? List.of() : header.parameters();
            texts = Streams.concat(
                    texts, Stream.of(view.querySql()), parameters.stream().map(FunctionHeader.Parameter::defaultSql));
        }
        return texts.filter(Objects::nonNull);
    }

    /** Returns a hash of the relation's id and the text for each text that contains one of {@code sequenceNames}. */
    public static List<Long> hashMentions(
            Collection<Table> tables, Collection<View> views, Collection<QualifiedName> sequenceNames) {
        List<String> patterns = sequenceNames.stream()
                .map(name -> QUOTES.removeFrom(name.schema() + "." + name.name()))
                .toList();
        return Streams.concat(
                        tables.stream().flatMap(table -> hashTexts(table.getId(), table.definition(), patterns)),
                        views.stream()
                                .flatMap(view -> hashTexts(view.definition().id(), view.definition(), patterns)))
                .toList();
    }

    private static Stream<Long> hashTexts(long relationId, Relation relation, List<String> patterns) {
        return listTexts(relation)
                // The name of every sequence function ends with this.
                .filter(text -> text.contains("val") || text.contains("VAL"))
                .filter(text -> patterns.stream().anyMatch(QUOTES.removeFrom(text)::contains))
                .map(text -> Hashing.murmur3_128()
                        .newHasher()
                        .putLong(relationId)
                        .putUnencodedChars(text)
                        .hash()
                        .asLong());
    }
}
