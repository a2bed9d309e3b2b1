package gangway.expression.library;

import com.google.common.base.Ascii;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;

/** The type of a parameter or result in a declaration. */
public sealed interface DeclaredType {
    /** A type without modifiers. */
    record Concrete(DataType type) implements DeclaredType {}

    /** PostgreSQL's pseudo-types. */
    enum Pseudo implements DeclaredType {
        /** Any type, independently of the other arguments. */
        ANY,
        /** Any type but an array, independently of the other arguments. */
        ANYNONARRAY,
        /** The common type of all such arguments and of the elements of all {@link #ANYARRAY} arguments. */
        ANYELEMENT,
        /** An array of {@link #ANYELEMENT}. */
        ANYARRAY
    }

    /** Parses a catalog name such as {@code int4}, {@code text[]} or {@code anyarray}. */
    static DeclaredType parseName(String name) {
        if (name.startsWith("any")) {
            return Pseudo.valueOf(Ascii.toUpperCase(name));
        }
        boolean isArray = name.endsWith("[]");
        String elementName = isArray ? name.substring(0, name.length() - 2) : name;
        for (TypeKind kind : TypeKind.values()) {
            if (kind.getCatalogName().equals(elementName)) {
                return new Concrete(isArray ? DataType.ofArray(DataType.of(kind)) : DataType.of(kind));
            }
        }
        throw new IllegalArgumentException("unknown type name: " + name);
    }
}
