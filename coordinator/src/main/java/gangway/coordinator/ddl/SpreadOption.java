package gangway.coordinator.ddl;

import com.google.common.base.Ascii;
import gangway.columnar.SqlState;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.HotKeyMap;
import gangway.plan.catalog.Spread;
import gangway.plan.catalog.TableDefinition;
import gangway.sql.syntax.Option;
import gangway.sql.syntax.SqlText;
import java.util.List;
import java.util.stream.Stream;

/** The table option {@code spread_by}, whose value is {@code auto}, {@code none} or a column. */
final class SpreadOption {
    static final String NAME = "spread_by";

    private SpreadOption() {}

    static Spread parseOption(Option option, List<ColumnDefinition> columns, List<String> keyColumnNames) {
        if (keyColumnNames.isEmpty()) {
            throw SqlText.createError(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "the parameter \"spread_by\" requires DISTRIBUTED BY",
                    option.position());
        }
        String value = option.requireValue();
        return switch (Ascii.toLowerCase(value)) {
            case "auto" -> Spread.DEFAULT;
            case "none" -> Spread.DISABLED;
            default -> {
                ColumnDefinition column = Stream.of(value, Ascii.toLowerCase(value))
                        .flatMap(name -> columns.stream()
                                .filter(candidate -> candidate.name().equals(name)))
                        .findFirst()
                        .orElseThrow(() -> SqlText.createError(
                                SqlState.UNDEFINED_COLUMN,
                                "column \"%s\" named in spread_by does not exist".formatted(value),
                                option.position()));
                if (keyColumnNames.contains(column.name())) {
                    throw SqlText.createError(
                            SqlState.INVALID_PARAMETER_VALUE,
                            "column \"%s\" is part of the distribution key, so it cannot divide a key's rows"
                                    .formatted(column.name()),
                            option.position());
                }
                yield new Spread(Spread.Mode.FIXED_COLUMN, column.id(), HotKeyMap.EMPTY);
            }
        };
    }

    /**
     * Returns {@code target} with the hot keys of {@code table} if they still apply, and with the table's option unless the
     * statement {@code setsOption}.
     */
    static Distribution continueSpread(TableDefinition table, Distribution.Hashed target, boolean setsOption) {
        if (!(table.distribution() instanceof Distribution.Hashed old)) {
            return target;
        }
        Spread current = table.getValidSpread();
        boolean keepsKeys = old.columnIds().equals(target.columnIds()) && old.shardCount() == target.shardCount();
        if (!setsOption) {
            Spread option = target.columnIds().contains(current.columnId()) ? Spread.DEFAULT : current.withoutHotKeys();
            return target.withSpread(keepsKeys ? current : option);
        }
        Spread.Mode mode = target.spread().mode();
        if (!keepsKeys || mode == Spread.Mode.DISABLED || current.hotKeys().isEmpty()) {
            return target;
        }
        boolean isAutomatic = mode == Spread.Mode.AUTOMATIC;
        return target.withSpread(new Spread(
                mode,
                isAutomatic ? current.columnId() : target.spread().columnId(),
                current.hotKeys(),
                /* isGuessed= */ isAutomatic,
                current.descriptionsByKeyHash()));
    }
}
