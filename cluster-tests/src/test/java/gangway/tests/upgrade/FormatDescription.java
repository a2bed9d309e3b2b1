package gangway.tests.upgrade;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import gangway.columnar.ClusterVersion;
import gangway.control.catalog.WriteSet;
import gangway.control.protocol.LogEntry;
import gangway.expression.library.FunctionCatalog;
import gangway.expression.library.FunctionDefinition;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.codec.Codec;
import gangway.rpc.codec.VersionGate;
import gangway.rpc.query.LongRequests;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Describes everything that nodes exchange or store at one cluster version, as sorted lines. */
public final class FormatDescription {
    private static final Set<String> ENCODING_CLASSES =
            Set.of(RpcEndpoint.class.getName(), LongRequests.class.getName(), Codec.class.getName());

    private final int clusterVersion;
    private final Set<Class<?>> visitedTypes = new HashSet<>();
    private final Set<String> lines = new TreeSet<>();

    private FormatDescription(int clusterVersion) {
        this.clusterVersion = clusterVersion;
    }

    /** Prints the description of the oldest version that the build on the class path supports. */
    public static void main(String[] arguments) {
        describeVersion(ClusterVersion.SUPPORTED.oldest()).forEach(System.out::println);
    }

    /** Activates {@code clusterVersion}, so calls must come in ascending order. */
    static List<String> describeVersion(int clusterVersion) {
        ClusterVersion.activate(clusterVersion);
        FormatDescription description = new FormatDescription(clusterVersion);
        description.describeRecords();
        description.describeFunctions();
        description.lines.add("log format %s, policy %s, rules %s"
                .formatted(
                        LogEntry.CURRENT_FORMAT_VERSION,
                        LogEntry.CURRENT_POLICY_VERSION,
                        LogEntry.CURRENT_RULE_VERSION));
        description.lines.addAll(FormatSamples.describeSamples());
        return List.copyOf(description.lines);
    }

    /** A message or a file is a class literal in a method that registers a handler, sends a request or creates a codec. */
    private void describeRecords() {
        JavaClasses classes = new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .withImportOption(location ->
                        !location.contains("/gangway/migration/") && !location.contains("/gangway/benchmark/"))
                .importPackages("gangway");
        for (JavaClass javaClass : classes) {
            for (JavaCodeUnit method : javaClass.getCodeUnits()) {
                if (method.getMethodCallsFromSelf().stream().anyMatch(FormatDescription::takesEncodedClass)) {
                    method.getReferencedClassObjects()
                            .forEach(literal -> describeRoot(literal.getValue().reflect()));
                }
            }
        }
        describeType(WriteSet.Contents.class);
    }

    private static boolean takesEncodedClass(JavaMethodCall call) {
        return ENCODING_CLASSES.contains(call.getTargetOwner().getName())
                && call.getTarget().getRawParameterTypes().stream().anyMatch(type -> type.isEquivalentTo(Class.class));
    }

    /** The id of a message is the hash of its qualified name. */
    private void describeRoot(Class<?> type) {
        if (type.isRecord() || type.isSealed()) {
            Codec.listCases(type).stream().filter(this::isInVersion).forEach(root -> {
                lines.add("root " + root.getName());
                describeType(root);
            });
        }
    }

    private void describeType(Type type) {
        if (type instanceof ParameterizedType generic) {
            Arrays.stream(generic.getActualTypeArguments()).forEach(this::describeType);
        } else if (type instanceof WildcardType wildcard) {
            describeType(wildcard.getUpperBounds()[0]);
        } else if (type instanceof Class<?> array && array.isArray()) {
            describeType(array.getComponentType());
        } else if (type instanceof Class<?> plainType
                && plainType.getName().startsWith("gangway.")
                && visitedTypes.add(plainType)) {
            describeClass(plainType);
        }
    }

    private void describeClass(Class<?> type) {
        if (type.isRecord()) {
            List<RecordComponent> components = Arrays.stream(type.getRecordComponents())
                    .filter(this::isInVersion)
                    .toList();
            addTypeLine(
                    type,
                    components.stream()
                            .map(component -> component.getGenericType().getTypeName() + " " + component.getName())
                            .collect(Collectors.joining(", ", "(", ")")));
            components.forEach(component -> describeType(component.getGenericType()));
        } else if (type.isEnum()) {
            Arrays.stream(type.getFields())
                    .filter(field -> field.isEnumConstant() && isInVersion(field))
                    .forEach(constant -> addTypeLine(type, "= " + constant.getName()));
        } else if (type.isSealed()) {
            Codec.listCases(type).stream().filter(this::isInVersion).forEach(subtype -> {
                addTypeLine(type, "= " + subtype.getSimpleName());
                describeType(subtype);
            });
        }
    }

    private void describeFunctions() {
        for (FunctionDefinition function : FunctionCatalog.getAllDefinitions()) {
            if (function.getClusterVersion() <= clusterVersion) {
                lines.add("function " + function.getSignature().id());
            }
        }
    }

    private boolean isInVersion(AnnotatedElement element) {
        return VersionGate.getVersion(element) <= clusterVersion;
    }

    private void addTypeLine(Class<?> type, String description) {
        lines.add("type " + (type.getName() + " " + description).replaceAll("\\b[a-z][a-z0-9]*\\.", ""));
    }
}
