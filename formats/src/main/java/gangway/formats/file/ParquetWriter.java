package gangway.formats.file;

import dev.hardwood.AbstractOutputFile;
import dev.hardwood.HardwoodContext;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.Compression;
import dev.hardwood.writer.ParquetFileWriter;
import dev.hardwood.writer.WriterConfig;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Writes one Parquet file on the calling thread. It holds the rows of one row group. Not thread-safe. */
public final class ParquetWriter {
    /** The constants have the names of Parquet's codecs. */
    public enum Codec {
        SNAPPY,
        ZSTD,
        GZIP,
        UNCOMPRESSED
    }

    private interface WriterCall {
        void run() throws IOException;
    }

    private final List<ExportedColumn> columns = new ArrayList<>();
    private final HardwoodContext context = HardwoodContext.create(/* threads= */ 0);
    private final ParquetFileWriter writer;

    /** {@code output} consumes the remaining bytes of each buffer. */
    public ParquetWriter(List<String> names, List<DataType> types, Codec codec, Consumer<ByteBuffer> output) {
        requireValidNames(names);
        FileSchema.Builder schema = FileSchema.builder("schema");
        for (int index = 0; index < names.size(); index++) {
            columns.add(new ExportedColumn(index, names.get(index), types.get(index)));
            columns.getLast().declareColumn(schema);
        }
        try {
            writer = ParquetFileWriter.create(
                    new AbstractOutputFile("export") {
                        @Override
                        protected void doWrite(ByteBuffer bytes) {
                            output.accept(bytes);
                        }
                    },
                    schema.build(),
                    context,
                    WriterConfig.builder()
                            .compression(Compression.of(CompressionCodec.valueOf(codec.name())))
                            .build());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Throws unless a Parquet file can have columns with {@code names}. */
    public static void requireValidNames(List<String> names) {
        if (names.isEmpty()) {
            throw SqlException.createUnsupported("a Parquet file without columns");
        }
        Set<String> seenNames = new HashSet<>();
        for (String name : names) {
            if (!seenNames.add(name)) {
                throw new SqlException(
                        SqlState.DUPLICATE_COLUMN,
                        "column \"%s\" specified more than once".formatted(name),
                        "Give each column of a Parquet file its own name with AS.");
            }
        }
    }

    public void writeBatch(Batch batch) {
        callWriter(() -> writer.columnWriter().writeBatch(target -> {
            for (int index = 0; index < columns.size(); index++) {
                columns.get(index).fillBatch(batch.getColumn(index), batch.rowCount(), target);
            }
        }));
    }

    /** Passes the rows that it holds to the output. */
    public void endRowGroup() {
        callWriter(writer::endRowGroup);
    }

    /** Writes the remaining rows and the footer. */
    public void finishFile() {
        try (context) {
            callWriter(writer::close);
        }
    }

    private static void callWriter(WriterCall call) {
        try {
            call.run();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
