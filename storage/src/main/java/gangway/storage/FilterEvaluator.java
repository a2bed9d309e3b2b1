package gangway.storage;

import gangway.columnar.DataType;
import gangway.columnar.Dictionary;
import gangway.columnar.LongVector;
import gangway.columnar.RowSelection;
import gangway.columnar.TextVector;
import gangway.columnar.ValueDomain;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Evaluates one {@link ColumnFilter} on chunks, blocks and rows of any encoding. Not thread-safe. */
final class FilterEvaluator {
    private final PreparedFilter filter;
    private final ValueDomain domain;
    private final ColumnReader reader;
    private final IntegerFilter integerFilter;
    private final @Nullable RangeUnion rangeUnion;
    private @Nullable Chunk currentChunk;
    private @Nullable IntegerDomain integerDomain;
    /** The dictionary or the scale for which {@link #integerDomain} was computed, if the chunk has one. */
    private @Nullable Object translationKey;

    FilterEvaluator(PreparedFilter filter, ColumnReader reader) {
        this.filter = filter;
        this.reader = reader;
        domain = filter.domain();
        rangeUnion = RangeUnion.fromDomain(domain);
        integerFilter = new IntegerFilter(reader.getIntegerReader());
    }

    /** Returns the chunk of the current row group, whose match must be {@code UNKNOWN}. */
    Chunk getChunk() {
        return Objects.requireNonNull(currentChunk);
    }

    /** If the column has no chunk, every row passes or none does. */
    ZoneMatch enterRowGroup(RowGroup rowGroup) {
        Chunk chunk = reader.findChunk(rowGroup);
        currentChunk = chunk;
        if (chunk == null) {
            return filter.boxedPredicate().get().test(rowGroup.getConstantValue(reader.getColumn()))
                    ? ZoneMatch.ALL
                    : ZoneMatch.NONE;
        }
        // An index excludes a row group for less than a search of its dictionary does.
        boolean defersToIndex = chunk.dictionary() != null && chunk.index() != null && filter.sortedHashes() != null;
        if (domain instanceof ValueDomain.OnlyNull || !chunk.payloads().isEmpty() || defersToIndex) {
            return ZoneMatch.UNKNOWN;
        }
        ZoneMatch match = matchZone(chunk, chunk.minimum(), chunk.maximum());
        return match == ZoneMatch.ALL && chunk.hasNulls() ? ZoneMatch.UNKNOWN : match;
    }

    /** Clears the bits of the granules that the chunk's index excludes, and returns false if none remains. */
    boolean retainIndexedGranules(RowGroup rowGroup, ExtentReader indexReader, int[] granulesByBlock) {
        ValueIndex index = getChunk().index();
        Supplier<long[]> hashes = filter.sortedHashes();
        int[] matches =
                index == null || hashes == null ? null : index.findGranules(rowGroup, hashes.get(), indexReader);
        if (matches == null) {
            return true;
        }
        int union = 0;
        for (int blockIndex = 0; blockIndex < matches.length; blockIndex++) {
            granulesByBlock[blockIndex] &= matches[blockIndex];
            union |= granulesByBlock[blockIndex];
        }
        return union != 0;
    }

    ZoneMatch matchBlock(int blockIndex) {
        Chunk chunk = getChunk();
        IntegerBlock block = reader.getBlock(blockIndex);
        if (domain instanceof ValueDomain.OnlyNull) {
            return block.hasNulls() ? ZoneMatch.UNKNOWN : ZoneMatch.NONE;
        }
        if (block.minimum() > block.maximum()) {
            return ZoneMatch.NONE;
        }
        ZoneMatch match = switch (chunk.encoding()) {
            case INTEGER, FLOAT, DECIMAL, DICTIONARY -> matchZone(chunk, block.minimum(), block.maximum());
            case TEXT -> {
                Payload payload = chunk.payloads().get(blockIndex);
                yield filter.strings().get().matchZone(payload.lowerBound(), payload.upperBound());
            }
            case BOXED -> ZoneMatch.UNKNOWN;
        };
        return match == ZoneMatch.ALL && block.hasNulls() ? ZoneMatch.UNKNOWN : match;
    }

    /** Retains the rows of {@code selection} that pass, in a block whose match is {@code UNKNOWN}. */
    void filterRows(RowRange range, RowSelection selection) {
        Chunk chunk = getChunk();
        IntegerBlock block = reader.getBlock(range.blockIndex());
        if (domain instanceof ValueDomain.OnlyNull) {
            integerFilter.filterNulls(range, block, selection);
            return;
        }
        if (domain instanceof ValueDomain.Range bounds && bounds.lower() == null && bounds.upper() == null) {
            integerFilter.filterRows(range, block, IntegerDomain.ofRange(block.minimum(), block.maximum()), selection);
            return;
        }
        if (rangeUnion != null) {
            filterByRanges(rangeUnion, range, block, selection);
            return;
        }
        switch (chunk.encoding()) {
            case INTEGER, FLOAT, DECIMAL, DICTIONARY ->
                integerFilter.filterRows(range, block, translateDomain(chunk), selection);
            case TEXT -> {
                TextVector text = (TextVector) reader.readVector(range, selection);
                TextDomain strings = filter.strings().get();
                selection.retainIf(index -> strings.containsRow(text, index));
            }
            case BOXED -> {
                Vector values = reader.readVector(range, selection);
                DataType type = reader.getColumn().type();
                selection.retainIf(index -> filter.boxedPredicate().get().test(Values.getValue(type, values, index)));
            }
        }
    }

    private void filterByRanges(RangeUnion union, RowRange range, IntegerBlock block, RowSelection selection) {
        List<IntegerDomain> overlaps = union.findOverlaps(block.minimum(), block.maximum());
        if (overlaps.size() == 1) {
            integerFilter.filterRows(range, block, overlaps.getFirst(), selection);
        } else {
            LongVector vector = (LongVector) reader.readVector(range, selection);
            long[] values = vector.values();
            selection.retainIf(
                    index -> !vector.isNull(index) && union.matchZone(values[index], values[index]) == ZoneMatch.ALL);
        }
    }

    private ZoneMatch matchZone(Chunk chunk, long minimum, long maximum) {
        return rangeUnion == null
                ? translateDomain(chunk).matchZone(minimum, maximum)
                : rangeUnion.matchZone(minimum, maximum);
    }

    private IntegerDomain translateDomain(Chunk chunk) {
        Dictionary dictionary = chunk.dictionary();
        Object key = chunk.scales() == null ? dictionary : (Object) chunk.getCommonScale();
        if (integerDomain == null || !Objects.equals(key, translationKey)) {
            translationKey = key;
            integerDomain = switch (chunk.encoding()) {
                case DICTIONARY -> filter.strings().get().findCodes(chunk.requireDictionary(), chunk.index());
                case DECIMAL -> IntegerDomain.fromNumbers(domain, chunk.getCommonScale());
                default -> filter.numbers().get();
            };
        }
        return integerDomain;
    }
}
