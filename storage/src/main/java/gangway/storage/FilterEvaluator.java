package gangway.storage;

import com.google.common.base.Suppliers;
import gangway.columnar.DataType;
import gangway.columnar.Dictionary;
import gangway.columnar.RowSelection;
import gangway.columnar.TextVector;
import gangway.columnar.ValueDomain;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Evaluates one {@link ColumnFilter} on chunks, blocks and rows of any encoding. Not thread-safe. */
final class FilterEvaluator {
    private final ValueDomain domain;
    private final ColumnReader reader;
    private final IntegerFilter integerFilter;
    private final Supplier<TextDomain> textDomain;
    private final Supplier<Predicate<@Nullable Object>> boxedPredicate;
    private @Nullable IntegerDomain integerDomain;
    private @Nullable Dictionary translatedDictionary;

    FilterEvaluator(ValueDomain domain, ColumnReader reader) {
        this.domain = domain;
        this.reader = reader;
        integerFilter = new IntegerFilter(reader.getIntegerReader());
        textDomain = Suppliers.memoize(() -> new TextDomain(domain));
        boxedPredicate = Suppliers.memoize(domain::toPredicate);
    }

    int getColumnId() {
        return reader.getColumn().columnId();
    }

    /** If the column has no chunk, every row passes or none does. */
    ZoneMatch matchChunk(RowGroup rowGroup, @Nullable Chunk chunk) {
        if (chunk == null) {
            return boxedPredicate.get().test(rowGroup.getConstantValue(reader.getColumn()))
                    ? ZoneMatch.ALL
                    : ZoneMatch.NONE;
        }
        if (domain instanceof ValueDomain.OnlyNull || !chunk.payloads().isEmpty()) {
            return ZoneMatch.UNKNOWN;
        }
        ZoneMatch match = translateDomain(chunk).matchZone(chunk.minimum(), chunk.maximum());
        return match == ZoneMatch.ALL && chunk.hasNulls() ? ZoneMatch.UNKNOWN : match;
    }

    ZoneMatch matchBlock(Chunk chunk, int blockIndex) {
        IntegerBlock block = chunk.blocks().get(blockIndex);
        if (domain instanceof ValueDomain.OnlyNull) {
            return block.hasNulls() ? ZoneMatch.UNKNOWN : ZoneMatch.NONE;
        }
        ZoneMatch match = switch (chunk.encoding()) {
            case INTEGER, FLOAT, DICTIONARY -> translateDomain(chunk).matchZone(block.minimum(), block.maximum());
            case TEXT -> {
                Payload payload = chunk.payloads().get(blockIndex);
                yield textDomain.get().matchZone(payload.lowerBound(), payload.upperBound());
            }
            case BOXED -> ZoneMatch.UNKNOWN;
        };
        return match == ZoneMatch.ALL && block.hasNulls() ? ZoneMatch.UNKNOWN : match;
    }

    /** Retains the rows of {@code selection} that pass, in a block whose match is {@code UNKNOWN}. */
    void filterRows(RowRange range, Chunk chunk, RowSelection selection) {
        IntegerBlock block = chunk.blocks().get(range.blockIndex());
        if (domain instanceof ValueDomain.OnlyNull) {
            integerFilter.filterNulls(range, block, selection);
            return;
        }
        switch (chunk.encoding()) {
            case INTEGER, FLOAT, DICTIONARY ->
                integerFilter.filterRows(range, block, translateDomain(chunk), selection);
            case TEXT -> {
                TextVector text = (TextVector) reader.readVector(range, selection);
                TextDomain strings = textDomain.get();
                selection.retainIf(index -> strings.containsRow(text, index));
            }
            case BOXED -> {
                Vector values = reader.readVector(range, selection);
                DataType type = reader.getColumn().type();
                selection.retainIf(index -> boxedPredicate.get().test(Values.getValue(type, values, index)));
            }
        }
    }

    private IntegerDomain translateDomain(Chunk chunk) {
        Dictionary dictionary = chunk.dictionary();
        if (integerDomain == null || !Objects.equals(dictionary, translatedDictionary)) {
            translatedDictionary = dictionary;
            integerDomain = dictionary == null
                    ? IntegerDomain.fromNumbers(domain, reader.getColumn().type())
                    : IntegerDomain.fromDictionary(domain, dictionary);
        }
        return integerDomain;
    }
}
