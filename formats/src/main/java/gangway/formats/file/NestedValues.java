package gangway.formats.file;

import static java.util.Objects.requireNonNull;

import dev.hardwood.Validity;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.LayerKind;
import dev.hardwood.schema.SchemaNode;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.TextVector;
import gangway.columnar.TypeKind;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.SessionValues;
import gangway.expression.library.JsonFunctions;
import gangway.expression.text.JsonText;
import gangway.expression.text.Utf8Slice;
import gangway.expression.text.Utf8Text;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Assembles one batch of a struct, map or list as JSON, with scalars as {@code to_json} writes them. Hardwood describes the path to each
 * leaf as layers: one for each optional struct, and one for each repetition.
 */
final class NestedValues {
    /** Appends the value that has {@code index} among those of its node. */
    private interface ValueWriter {
        void writeValue(int index, StringBuilder json);
    }

    private final ParquetField field;
    private final IntFunction<ColumnReader> getReader;
    private final IntFunction<String> locator;

    /** The nodes are visited in the order of their leaves. */
    private final Iterator<ParquetColumn> remainingLeaves;

    NestedValues(ParquetField field, IntFunction<ColumnReader> getReader, IntFunction<String> locator) {
        this.field = field;
        this.getReader = getReader;
        this.locator = locator;
        remainingLeaves = field.leaves().iterator();
    }

    /** Refuses a group whose members are not its value, and one that has none. */
    static void requireSupported(SchemaNode node, String fieldName) throws LoadException {
        if (node instanceof SchemaNode.GroupNode group) {
            if (group.isVariant()
                    || group.children().isEmpty()
                    || (group.isList() && group.getListElement() == null)
                    || (group.isMap() && group.getMapKey() == null)) {
                throw new LoadException(
                        "column %s has a variant, or an empty or malformed group, which is not supported"
                                .formatted(LoadException.quoteText(fieldName)));
            }
            for (SchemaNode child : group.children()) {
                requireSupported(child, fieldName);
            }
        }
    }

    Vector convertBatch() throws LoadException {
        ValueWriter root = createFieldWriter(field.node(), 0);
        VectorBuilder values = new VectorBuilder(DataType.of(TypeKind.JSON));
        StringBuilder json = new StringBuilder();
        for (int rowIndex = 0; rowIndex < getFirstReader(field.node()).getRecordCount(); rowIndex++) {
            json.setLength(0);
            try {
                root.writeValue(rowIndex, json);
            } catch (SqlException exception) {
                throw new LoadException(
                        "%s, column \"%s\": %s"
                                .formatted(locator.apply(rowIndex), field.getName(), exception.getMessage()),
                        exception);
            }
            field.leaves().getFirst().reserveBytes(json.length());
            values.appendValue("null".contentEquals(json) ? null : json.toString());
        }
        return values.build();
    }

    /** A field that is repeated without a list's annotation is a list all the same. */
    private ValueWriter createFieldWriter(SchemaNode node, int layer) throws LoadException {
        return node.repetitionType() == RepetitionType.REPEATED
                ? createRepeatedWriter(node, layer, "[]", createWriter(node, layer + 1))
                : createWriter(node, layer);
    }

    private ValueWriter createWriter(SchemaNode node, int layer) throws LoadException {
        if (!(node instanceof SchemaNode.GroupNode group)) {
            return createLeafWriter(layer);
        }
        if (group.isList()) {
            return createRepeatedWriter(
                    group, layer, "[]", createWriter(requireNonNull(group.getListElement()), layer + 1));
        }
        if (group.isMap()) {
            return createRepeatedWriter(group, layer, "{}", createEntryWriter(group, layer + 1));
        }
        boolean isOptional = group.repetitionType() == RepetitionType.OPTIONAL;
        Validity validity =
                isOptional ? requireLayer(group, layer, LayerKind.STRUCT).getLayerValidity(layer) : Validity.NO_NULLS;
        List<String> labels = new ArrayList<>();
        List<ValueWriter> members = new ArrayList<>();
        for (SchemaNode child : group.children()) {
            labels.add((labels.isEmpty() ? "{" : ",") + JsonText.quoteString(child.name()) + ":");
            members.add(createFieldWriter(child, isOptional ? layer + 1 : layer));
        }
        return (index, json) -> {
            if (validity.isNull(index)) {
                json.append("null");
                return;
            }
            for (int member = 0; member < members.size(); member++) {
                members.get(member).writeValue(index, json.append(labels.get(member)));
            }
            json.append('}');
        };
    }

    /** A key that is no string becomes the string of its JSON text. */
    private ValueWriter createEntryWriter(SchemaNode.GroupNode map, int layer) throws LoadException {
        ValueWriter keys = createFieldWriter(requireNonNull(map.getMapKey()), layer);
        ValueWriter values = map.getMapValue() == null
                ? (_, json) -> json.append("null")
                : createFieldWriter(map.getMapValue(), layer);
        return (index, json) -> {
            int keyStart = json.length();
            keys.writeValue(index, json);
            if (json.charAt(keyStart) != '"') {
                json.replace(keyStart, json.length(), JsonText.quoteString(json.substring(keyStart)));
            }
            values.writeValue(index, json.append(':'));
        };
    }

    private ValueWriter createRepeatedWriter(SchemaNode node, int layer, String brackets, ValueWriter elements)
            throws LoadException {
        ColumnReader reader = requireLayer(node, layer, LayerKind.REPEATED);
        Validity validity = reader.getLayerValidity(layer);
        int[] offsets = reader.getLayerOffsets(layer);
        return (index, json) -> {
            if (validity.isNull(index)) {
                json.append("null");
                return;
            }
            json.append(brackets.charAt(0));
            for (int element = offsets[index]; element < offsets[index + 1]; element++) {
                elements.writeValue(element, element == offsets[index] ? json : json.append(','));
            }
            json.append(brackets.charAt(1));
        };
    }

    private ValueWriter createLeafWriter(int layerCount) throws LoadException {
        ParquetColumn leaf = remainingLeaves.next();
        ColumnReader reader = getReader.apply(leaf.getIndex());
        if (reader.getLayerCount() != layerCount) {
            throw createShapeError();
        }
        Vector values = leaf.convertLeaves(reader, _ -> locator.apply(0) + " or a later one");
        return (index, json) -> {
            // A string would hide malformed bytes.
            if (values instanceof TextVector text && !text.isNull(index)) {
                Utf8Text.validate(text.bytes(), text.offsets()[index], text.offsets()[index + 1]);
            }
            Object value = Values.getValue(leaf.leafType, values, index);
            if (leaf.leafType.kind() == TypeKind.JSON && value instanceof String document) {
                JsonText.validate(Utf8Slice.of(document));
            }
            json.append(JsonFunctions.convertToJson(leaf.leafType, value, SessionValues.DEFAULT));
        };
    }

    private ColumnReader requireLayer(SchemaNode node, int layer, LayerKind kind) throws LoadException {
        ColumnReader reader = getFirstReader(node);
        if (layer >= reader.getLayerCount() || reader.getLayerKind(layer) != kind) {
            throw createShapeError();
        }
        return reader;
    }

    private ColumnReader getFirstReader(SchemaNode node) {
        return getReader.apply(ParquetField.listLeaves(node).getFirst().columnIndex());
    }

    private LoadException createShapeError() {
        return new LoadException("%s: the nesting of column %s is not supported"
                .formatted(locator.apply(0), LoadException.quoteText(field.getName())));
    }
}
