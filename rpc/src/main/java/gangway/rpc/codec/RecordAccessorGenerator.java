package gangway.rpc.codec;

import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import com.google.common.primitives.Primitives;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup.ClassOption;
import java.lang.reflect.RecordComponent;

/**
 * Generates one {@link RecordAccessor} class for a record type. Reflection would generate and compile a class for each
 * field, and call it through several method handles. See journal/control-path-cost.md.
 */
final class RecordAccessorGenerator {
    private static final ClassDesc OBJECT_ARRAY = CD_Object.arrayType();

    private final ClassDesc recordClass;
    private final RecordComponent[] components;

    private RecordAccessorGenerator(Class<?> type) {
        recordClass = describeClass(type);
        components = type.getRecordComponents();
    }

    static RecordAccessor generateAccessor(Class<?> type) {
        byte[] classBytes = new RecordAccessorGenerator(type).buildClass();
        try {
            return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
                    .defineHiddenClass(classBytes, true, ClassOption.NESTMATE)
                    .lookupClass()
                    .asSubclass(RecordAccessor.class)
                    .getConstructor()
                    .newInstance();
        } catch (ReflectiveOperationException exception) {
            throw new IllegalArgumentException("cannot access the components of " + type.getName(), exception);
        }
    }

    private byte[] buildClass() {
        return ClassFile.of()
                .build(
                        recordClass.nested("Accessor"),
                        builder -> builder.withInterfaceSymbols(describeClass(RecordAccessor.class))
                                .withMethodBody(
                                        INIT_NAME,
                                        MTD_void,
                                        ACC_PUBLIC,
                                        code -> code.aload(0)
                                                .invokespecial(CD_Object, INIT_NAME, MTD_void)
                                                .return_())
                                .withMethodBody(
                                        "getComponents",
                                        MethodTypeDesc.of(OBJECT_ARRAY, CD_Object),
                                        ACC_PUBLIC,
                                        this::emitGetComponents)
                                .withMethodBody(
                                        "createRecord",
                                        MethodTypeDesc.of(CD_Object, OBJECT_ARRAY),
                                        ACC_PUBLIC,
                                        this::emitCreateRecord));
    }

    /** Emits {@code return new Object[] {value.a, value.b}}. */
    private void emitGetComponents(CodeBuilder code) {
        code.aload(1).checkcast(recordClass).astore(1);
        code.loadConstant(components.length).anewarray(CD_Object);
        for (int index = 0; index < components.length; index++) {
            Class<?> type = components[index].getType();
            code.dup().loadConstant(index);
            code.aload(1).getfield(recordClass, components[index].getName(), describeClass(type));
            if (type.isPrimitive()) {
                ClassDesc boxedClass = describeClass(Primitives.wrap(type));
                code.invokestatic(boxedClass, "valueOf", MethodTypeDesc.of(boxedClass, describeClass(type)));
            }
            code.aastore();
        }
        code.areturn();
    }

    /** Emits {@code return new R((A) components[0], (B) components[1])}. */
    private void emitCreateRecord(CodeBuilder code) {
        ClassDesc[] parameterClasses = new ClassDesc[components.length];
        code.new_(recordClass).dup();
        for (int index = 0; index < components.length; index++) {
            Class<?> type = components[index].getType();
            ClassDesc boxedClass = describeClass(Primitives.wrap(type));
            parameterClasses[index] = describeClass(type);
            code.aload(1).loadConstant(index).aaload().checkcast(boxedClass);
            if (type.isPrimitive()) {
                code.invokevirtual(boxedClass, type.getName() + "Value", MethodTypeDesc.of(parameterClasses[index]));
            }
        }
        code.invokespecial(recordClass, INIT_NAME, MTD_void.insertParameterTypes(0, parameterClasses));
        code.areturn();
    }

    private static ClassDesc describeClass(Class<?> type) {
        return ClassDesc.ofDescriptor(type.descriptorString());
    }
}
