package gangway.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.SocketChannel;

/** Gives access to the socket options that the JDK lacks. A call that the kernel refuses has no effect. */
final class NativeSockets {
    private static final int IPPROTO_TCP = 6;
    private static final MethodHandle SET_SOCKET_OPTION =
            linkFunction("setsockopt", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle GET_SOCKET_OPTION =
            linkFunction("getsockopt", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));

    private NativeSockets() {}

    static void setTcpOption(SocketChannel socket, int option, MemorySegment value) {
        try {
            SET_SOCKET_OPTION.invokeExact(getDescriptor(socket), IPPROTO_TCP, option, value, (int) value.byteSize());
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call setsockopt", failure);
        }
    }

    static void readTcpOption(SocketChannel socket, int option, MemorySegment target) {
        try (Arena arena = Arena.ofConfined()) {
            GET_SOCKET_OPTION.invokeExact(
                    getDescriptor(socket), IPPROTO_TCP, option, target, arena.allocateFrom(JAVA_INT, (int)
                            target.byteSize()));
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call getsockopt", failure);
        }
    }

    /** conf/jvm.options exports the package. */
    private static int getDescriptor(SocketChannel socket) throws ReflectiveOperationException {
        return (int) Class.forName("sun.nio.ch.SelChImpl").getMethod("getFDVal").invoke(socket);
    }

    @SuppressWarnings("restricted") // conf/jvm.options enables native access.
    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
