package gangway.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** Loads its own copy of every {@code gangway} class, with the classes that a bug edits compiled from edited source. */
final class MutantClassLoader extends ClassLoader {
    private static final Path SOURCE_DIRECTORY =
            Path.of(System.getProperty("gangway.home"), "control/src/main/java/gangway/control");

    private final Path outputDirectory;

    MutantClassLoader(PlantedBug bug, Path outputDirectory) throws IOException {
        super(MutantClassLoader.class.getClassLoader());
        this.outputDirectory = outputDirectory;
        Set<String> editedFiles = new HashSet<>();
        for (PlantedBug.Edit edit : bug.listEdits()) {
            Path originalFile = SOURCE_DIRECTORY.resolve(edit.path() + ".java");
            Path editedFile = outputDirectory.resolve(originalFile.getFileName());
            String source = Files.readString(editedFiles.add(editedFile.toString()) ? originalFile : editedFile);
            assertThat(source).containsOnlyOnce(edit.original());
            Files.writeString(editedFile, source.replace(edit.original(), edit.replacement()));
        }
        Stream<String> options =
                Stream.of("-proc:none", "-d", outputDirectory.toString(), "-cp", System.getProperty("java.class.path"));
        int exitCode = ToolProvider.getSystemJavaCompiler()
                .run(
                        null,
                        null,
                        null,
                        Stream.concat(options, editedFiles.stream()).toArray(String[]::new));
        assertThat(exitCode).as("the compiler's exit code").isZero();
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith("gangway.")) {
            return super.loadClass(name, resolve);
        }
        Class<?> loaded = findLoadedClass(name);
        if (loaded != null) {
            return loaded;
        }
        String resourceName = name.replace('.', '/') + ".class";
        Path mutatedFile = outputDirectory.resolve(resourceName);
        try (InputStream input =
                Files.exists(mutatedFile) ? Files.newInputStream(mutatedFile) : getResourceAsStream(resourceName)) {
            byte[] bytes = input.readAllBytes();
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException exception) {
            throw new ClassNotFoundException(name, exception);
        }
    }
}
