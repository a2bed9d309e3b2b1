package gangway.formats.file;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteStreams;
import com.google.common.io.CountingOutputStream;
import com.google.common.io.LittleEndianDataOutputStream;
import com.google.common.io.MoreFiles;
import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.internal.HardwoodContextImpl;
import dev.hardwood.internal.compression.CodecExpansion;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.FileSchema;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.xerial.snappy.Snappy;

/**
 * Corrects two deviations of fastparquet that Hardwood takes for damage: zeros after a page's values, and empty lists without
 * an element type in the footer. Hardwood still checks that each page has exactly its values, so removing the wrong bytes
 * causes an error.
 */
final class FastparquetFiles {
    private static final int PADDING_BYTES = 8;
    private static final int TAIL_BYTES = 100;
    private static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);

    private FastparquetFiles() {}

    /** Returns whether fastparquet wrote {@code path}. Its name is in {@code created_by}, the last field of its footers. */
    static boolean isFromFastparquet(Path path) throws IOException {
        byte[] tail = MoreFiles.asByteSource(path)
                .slice(Math.max(0, Files.size(path) - TAIL_BYTES), TAIL_BYTES)
                .read();
        return new String(tail, StandardCharsets.ISO_8859_1).contains("fastparquet-python version");
    }

    /** Returns whether fastparquet has appended row groups to {@code path}, whose {@code created_by} names another writer. */
    static boolean hasAppendedRowGroups(Path path) throws IOException {
        try (FileChannel input = FileChannel.open(path)) {
            FileMetaData footer = readFooter(input);
            // Other writers may have that list in every chunk, but these have no empty one.
            boolean mayOwnAllGroups = Strings.nullToEmpty(footer.created_by).matches("(parquet-cpp|DuckDB|Polars).*")
                    && footer.row_groups.getFirst().columns.stream()
                            .anyMatch(chunk ->
                                    chunk.isSetMeta_data() && List.of().equals(chunk.meta_data.key_value_metadata));
            return findFirstOwnRowGroup(footer) >= (mayOwnAllGroups ? 0 : 1);
        }
    }

    /** Unlike PyArrow, fastparquet gives each chunk a {@code key_value_metadata} list, even an empty one. Returns -1 if none has it. */
    private static int findFirstOwnRowGroup(FileMetaData footer) {
        return Iterables.indexOf(
                footer.row_groups,
                rowGroup -> rowGroup.columns.stream()
                        .allMatch(chunk -> chunk.isSetMeta_data() && chunk.meta_data.isSetKey_value_metadata()));
    }

    /** Refuses the types of another writer for which fastparquet stores other values: floats as decimals, and seconds as milliseconds. */
    static void requireAppendableTypes(FileSchema schema) throws LoadException {
        for (ColumnSchema column : schema.getColumns()) {
            if (column.logicalType() instanceof LogicalType.DecimalType
                    || (column.logicalType() instanceof LogicalType.TimestampType timestamp
                            && timestamp.unit() == LogicalType.TimeUnit.MILLIS)) {
                throw new LoadException(
                        "fastparquet has appended to column %s, whose type it can store wrongly in another writer's file; write the file again from its source"
                                .formatted(LoadException.quoteText(
                                        column.fieldPath().topLevelName())));
            }
        }
    }

    /** Opens a reader that has only the metadata of {@code path}. */
    static ParquetFileReader openFooter(Path path, HardwoodContext decoders) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(MAGIC);
        try (FileChannel input = FileChannel.open(path)) {
            writeFooter(readFooter(input), new CountingOutputStream(output));
        }
        return ParquetFileReader.open(InputFile.of(ByteBuffer.wrap(output.toByteArray())), decoders);
    }

    /** Opens a temporary copy of {@code path} without the padding, and unlinks it. */
    static ParquetFileReader openUnpaddedCopy(Path path, Path temporaryDirectory, HardwoodContext decoders)
            throws IOException {
        Path copyPath = Files.createTempFile(temporaryDirectory, "gangway-load-", ".parquet");
        try {
            try (FileChannel input = FileChannel.open(path);
                    var output = new CountingOutputStream(new BufferedOutputStream(Files.newOutputStream(copyPath)))) {
                copyFile(input, output);
            }
            return ParquetFileReader.open(InputFile.of(copyPath), decoders);
        } finally {
            Files.delete(copyPath);
        }
    }

    private static FileMetaData readFooter(FileChannel input) throws IOException {
        long footerEnd = input.size() - MAGIC.length - Integer.BYTES;
        int footerLength =
                Integer.reverseBytes(new DataInputStream(openRange(input, footerEnd, Integer.BYTES)).readInt());
        if (footerLength < 0
                || footerLength > footerEnd
                || !Arrays.equals(
                        openRange(input, footerEnd + Integer.BYTES, MAGIC.length)
                                .readAllBytes(),
                        MAGIC)) {
            throw new LoadException("the footer's length or magic number is damaged");
        }
        return Util.readFileMetaData(openRange(input, footerEnd - footerLength, footerLength));
    }

    private static void copyFile(FileChannel input, CountingOutputStream output) throws IOException {
        FileMetaData footer = readFooter(input);
        output.write(MAGIC);
        footer.row_groups.removeIf(rowGroup -> rowGroup.num_rows == 0);
        int firstPaddedIndex = findFirstOwnRowGroup(footer);
        for (int index = 0; index < footer.row_groups.size(); index++) {
            for (ColumnChunk chunk : footer.row_groups.get(index).columns) {
                chunk.setFile_offset(output.getCount());
                // The copy omits another writer's page indexes and Bloom filters.
                chunk.unsetOffset_index_offset();
                chunk.unsetOffset_index_length();
                chunk.unsetColumn_index_offset();
                chunk.unsetColumn_index_length();
                chunk.meta_data.unsetBloom_filter_offset();
                chunk.meta_data.unsetBloom_filter_length();
                copyChunk(input, chunk.meta_data, index >= firstPaddedIndex, output);
            }
        }
        writeFooter(footer, output);
    }

    private static void writeFooter(FileMetaData footer, CountingOutputStream output) throws IOException {
        long footerOffset = output.getCount();
        Util.writeFileMetaData(footer, output);
        new LittleEndianDataOutputStream(output).writeInt(Math.toIntExact(output.getCount() - footerOffset));
        output.write(MAGIC);
    }

    /** Updates {@code chunk} to describe the copy. Hardwood accepts padding in a dictionary-encoded chunk. */
    private static void copyChunk(
            FileChannel input, ColumnMetaData chunk, boolean isPadded, CountingOutputStream output) throws IOException {
        long inputOffset = chunk.dictionary_page_offset > 0 ? chunk.dictionary_page_offset : chunk.data_page_offset;
        long outputOffset = output.getCount();
        PageHeader firstHeader = Util.readPageHeader(openRange(input, inputOffset, chunk.total_compressed_size));
        InputStream pages = openRange(input, inputOffset, chunk.total_compressed_size);
        if (isPadded && firstHeader.type != PageType.DICTIONARY_PAGE) {
            while (pages.available() > 0) {
                copyPage(pages, chunk, output);
            }
            chunk.setCodec(org.apache.parquet.format.CompressionCodec.SNAPPY);
        } else {
            pages.transferTo(output);
        }
        if (chunk.dictionary_page_offset > 0) {
            chunk.setDictionary_page_offset(outputOffset);
        }
        chunk.setData_page_offset(chunk.data_page_offset - inputOffset + outputOffset);
        chunk.setTotal_compressed_size(output.getCount() - outputOffset);
    }

    private static void copyPage(InputStream pages, ColumnMetaData chunk, OutputStream output) throws IOException {
        PageHeader header = Util.readPageHeader(pages);
        byte[] storedPage = pages.readNBytes(header.compressed_page_size);
        if (storedPage.length != header.compressed_page_size) {
            throw new LoadException("a page of column %s has %s bytes, but its header states %s"
                    .formatted(
                            LoadException.quoteText(String.join(".", chunk.path_in_schema)),
                            storedPage.length,
                            header.compressed_page_size));
        }
        if (header.isSetCrc()
                && header.crc != Hashing.crc32().hashBytes(storedPage).asInt()) {
            throw new LoadException("CRC mismatch in a page of column "
                    + LoadException.quoteText(String.join(".", chunk.path_in_schema)));
        }
        header.unsetCrc();
        // A version 2 page has no padding, and its levels are not compressed.
        DataPageHeaderV2 headerV2 = header.data_page_header_v2;
        int levelLength =
                headerV2 == null ? 0 : headerV2.repetition_levels_byte_length + headerV2.definition_levels_byte_length;
        byte[] page = decompressPage(
                ByteBuffer.wrap(storedPage).position(levelLength).slice(),
                CompressionCodec.valueOf(chunk.codec.name()),
                header.uncompressed_page_size - levelLength);
        int length = getUnpaddedLength(page, chunk, headerV2 == null ? PADDING_BYTES : 0);
        byte[] compressedPage = Snappy.rawCompress(page, length);
        if (headerV2 != null) {
            headerV2.setIs_compressed(true);
        }
        header.setUncompressed_page_size(levelLength + length)
                .setCompressed_page_size(levelLength + compressedPage.length);
        Util.writePageHeader(header, output);
        output.write(storedPage, 0, levelLength);
        output.write(compressedPage);
    }

    /** Hardwood's codecs are not in its public API. Using them gives the copy the same checks as any other file. */
    private static byte[] decompressPage(ByteBuffer storedPage, CompressionCodec codec, int length) {
        CodecExpansion.requireWithinExpansion("uncompressed_page_size", codec, storedPage.remaining(), length);
        try (HardwoodContextImpl context = ParquetCodecs.createContext(/* threadCount= */ 0)) {
            return context.decode(buffers -> context.decompressorFactory()
                    .getDecompressor(codec)
                    .decompress(storedPage, length, new byte[length], buffers));
        }
    }

    private static int getUnpaddedLength(byte[] page, ColumnMetaData chunk, int pagePaddingLength) {
        // A chunk of booleans has one page, with one more zero if its values fill their last byte.
        long valueCount = chunk.num_values - (chunk.isSetStatistics() ? chunk.statistics.null_count : 0);
        int paddingLength = pagePaddingLength + (chunk.type == Type.BOOLEAN && valueCount % Byte.SIZE == 0 ? 1 : 0);
        int length = page.length - paddingLength;
        return length >= 0 && Arrays.equals(page, length, page.length, new byte[paddingLength], 0, paddingLength)
                ? length
                : page.length;
    }

    /** The stream is valid until the next call, and is closed with {@code input}. */
    private static InputStream openRange(FileChannel input, long offset, long length) throws IOException {
        return ByteStreams.limit(new BufferedInputStream(Channels.newInputStream(input.position(offset))), length);
    }
}
