package gangway.expression.library;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.kernel.Row;
import gangway.expression.text.JsonText;
import gangway.expression.text.JsonText.Member;
import gangway.expression.text.JsonbText;
import gangway.expression.value.ValueErrors;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The functions that change a jsonb value at a path of keys and array indexes. */
final class JsonbPathFunctions {
    private enum Edit {
        DELETE,
        REPLACE,
        REPLACE_OR_ADD,
        INSERT_BEFORE,
        INSERT_AFTER
    }

    private JsonbPathFunctions() {}

    static void defineFunctions(FunctionLibrary library) {
        library.define(
                "jsonb_set(jsonb,text[],jsonb,bool?) jsonb",
                row -> editDocument(
                        row,
                        row.getArray(1),
                        row.getCount() == 3 || row.getBoolean(3) ? Edit.REPLACE_OR_ADD : Edit.REPLACE));
        library.define(
                "jsonb_insert(jsonb,text[],jsonb,bool?) jsonb",
                row -> editDocument(
                        row,
                        row.getArray(1),
                        row.getCount() == 4 && row.getBoolean(3) ? Edit.INSERT_AFTER : Edit.INSERT_BEFORE));
        library.define("#-(jsonb,text[]) jsonb", row -> editDocument(row, row.getArray(1), Edit.DELETE));
        library.define("-(jsonb,int4) jsonb", row -> {
            if (JsonbFunctions.isObject(row.getText(0))) {
                throw ValueErrors.createInvalidParameter("cannot delete from object using integer index");
            }
            return editDocument(row, List.of(row.getLong(1)), Edit.DELETE);
        });
    }

    private static String editDocument(Row row, List<? extends @Nullable Object> path, Edit edit) {
        if (JsonbFunctions.isScalar(row.getText(0))) {
            throw ValueErrors.createInvalidParameter("cannot set or delete a path in a scalar");
        }
        return editValue(row, row.getText(0), path, edit);
    }

    private static String editValue(Row row, String json, List<? extends @Nullable Object> path, Edit edit) {
        if (path.isEmpty() || JsonbFunctions.isScalar(json)) {
            return json;
        }
        Object step = path.getFirst();
        if (step == null) {
            throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "a path element is null");
        }
        List<Member> members = JsonText.getMembers(json);
        boolean isObject = JsonbFunctions.isObject(json);
        String key = step.toString();
        int index = isObject ? Lists.transform(members, Member::key).indexOf(key) : parseIndex(key, members.size());
        boolean exists = index >= 0 && index < members.size();
        if (path.size() > 1) {
            if (exists) {
                members.set(
                        index,
                        new Member(
                                key, editValue(row, members.get(index).value(), path.subList(1, path.size()), edit)));
            }
        } else if (exists) {
            if (isObject && (edit == Edit.INSERT_BEFORE || edit == Edit.INSERT_AFTER)) {
                throw ValueErrors.createInvalidParameter("cannot replace existing key \"%s\"".formatted(key));
            }
            switch (edit) {
                case DELETE -> members.remove(index);
                case REPLACE, REPLACE_OR_ADD -> members.set(index, new Member(key, row.getText(2)));
                case INSERT_BEFORE -> members.add(index, new Member(key, row.getText(2)));
                case INSERT_AFTER -> members.add(index + 1, new Member(key, row.getText(2)));
            }
        } else if (edit != Edit.DELETE && edit != Edit.REPLACE) {
            members.add(Math.clamp(index, 0, members.size()), new Member(key, row.getText(2)));
        }
        return JsonbText.replaceMembers(json, members.stream());
    }

    /** A negative index counts from the end. The result may be out of range. */
    private static int parseIndex(String step, int elementCount) {
        Integer index = Ints.tryParse(step);
        if (index == null) {
            throw new SqlException(
                    SqlState.INVALID_TEXT_REPRESENTATION, "path element \"%s\" is not an integer".formatted(step));
        }
        return index < 0 ? elementCount + index : index;
    }
}
