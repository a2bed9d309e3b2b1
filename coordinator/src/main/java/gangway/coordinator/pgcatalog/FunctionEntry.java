package gangway.coordinator.pgcatalog;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableBiMap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import gangway.coordinator.state.CatalogView;
import gangway.expression.function.FunctionKind;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.library.DeclaredType;
import gangway.expression.library.DeclaredType.Pseudo;
import gangway.expression.library.FunctionSignature;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One overload of a built-in function, as {@code pg_proc} describes it. */
record FunctionEntry(String name, FunctionSignature signature) {
    private static final ImmutableBiMap<Pseudo, Integer> PSEUDO_TYPE_OIDS = ImmutableBiMap.of(
            Pseudo.ANY, 2276, Pseudo.ANYARRAY, 2277, Pseudo.ANYELEMENT, 2283, Pseudo.ANYNONARRAY, 2776);

    private static final ImmutableMap<Integer, FunctionEntry> ENTRIES_BY_OID =
            FunctionRegistry.listOverloads().entries().stream()
                    .map(overload -> new FunctionEntry(overload.getKey(), overload.getValue()))
                    .collect(ImmutableMap.toImmutableMap(FunctionEntry::getOid, entry -> entry));

    /** Clients classify a type by the names of its conversion functions, which cannot be called. */
    private static final ImmutableMap<Integer, String> CONVERSION_NAMES_BY_OID = Maps.uniqueIndex(
            PostgresTypes.listTypes().stream()
                    .flatMap(type -> PostgresTypes.CONVERSION_SUFFIXES.values().stream()
                            .map(suffix -> PostgresTypes.getFunctionName(type, suffix)))
                    .distinct()
                    .iterator(),
            Oids::getFunctionOid);

    static Stream<CatalogRow> listRows() {
        Stream<CatalogRow> conversions = CONVERSION_NAMES_BY_OID.entrySet().stream()
                .map(function -> identifyFunction(function.getKey(), function.getValue())
                        .set("prokind", "f")
                        .set("prorettype", getTypeOid(Pseudo.ANY)));
        return Stream.concat(ENTRIES_BY_OID.values().stream().map(FunctionEntry::createRow), conversions);
    }

    static Optional<String> findName(int oid) {
        return findEntry(oid).map(FunctionEntry::name).or(() -> Optional.ofNullable(CONVERSION_NAMES_BY_OID.get(oid)));
    }

    static Optional<FunctionEntry> findEntry(int oid) {
        return Optional.ofNullable(ENTRIES_BY_OID.get(oid));
    }

    static Optional<String> findPseudoTypeName(int typeOid) {
        return Optional.ofNullable(PSEUDO_TYPE_OIDS.inverse().get(typeOid)).map(FunctionEntry::formatType);
    }

    String formatResult() {
        return (getKind() == FunctionKind.SET_RETURNING ? "SETOF " : "") + formatType(signature.result());
    }

    /** Optional parameters are in brackets. */
    String formatArguments() {
        return Streams.mapWithIndex(signature.parameters().stream(), (type, index) -> {
                    boolean isVariadic = signature.isVariadic()
                            && index == signature.parameters().size() - 1;
                    String text = (isVariadic ? "VARIADIC " : "") + formatType(type);
                    return index < signature.minArgumentCount() ? text : "[" + text + "]";
                })
                .collect(Collectors.joining(", "));
    }

    private int getOid() {
        return Oids.getFunctionOid(name + "(" + formatArguments() + ")");
    }

    private FunctionKind getKind() {
        return FunctionRegistry.findKind(name).orElseThrow();
    }

    private CatalogRow createRow() {
        String kindCode = switch (getKind()) {
            case SCALAR, SET_RETURNING -> "f";
            case AGGREGATE -> "a";
            case WINDOW -> "w";
        };
        return identifyFunction(getOid(), name)
                .set(
                        "provariadic",
                        signature.isVariadic()
                                ? getTypeOid(signature.parameters().getLast())
                                : 0)
                .set("prokind", kindCode)
                .set("proretset", getKind() == FunctionKind.SET_RETURNING)
                .set("pronargs", signature.parameters().size())
                .set("pronargdefaults", signature.parameters().size() - signature.minArgumentCount())
                .set("prorettype", getTypeOid(signature.result()))
                .set(
                        "proargtypes",
                        signature.parameters().stream()
                                .map(FunctionEntry::getTypeOid)
                                .toList());
    }

    private static CatalogRow identifyFunction(int oid, String name) {
        return new CatalogRow()
                .set("oid", oid)
                .set("proname", name)
                .set("pronamespace", Oids.getBuiltInSchemaOid(CatalogView.SYSTEM_SCHEMA))
                .set("proowner", Oids.getAdministratorOid())
                .set("prolang", Oids.INTERNAL_LANGUAGE)
                .set("prosrc", name);
    }

    private static long getTypeOid(DeclaredType type) {
        return switch (type) {
            case DeclaredType.Concrete concrete -> concrete.type().getOid();
            case Pseudo pseudo -> Objects.requireNonNull(PSEUDO_TYPE_OIDS.get(pseudo));
        };
    }

    private static String formatType(DeclaredType type) {
        return switch (type) {
            case DeclaredType.Concrete concrete -> concrete.type().toString();
            case Pseudo pseudo -> Identifiers.quoteIfNeeded(Ascii.toLowerCase(pseudo.name()));
        };
    }
}
