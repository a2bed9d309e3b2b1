package gangway.transport;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.channels.SocketChannel;

/** Gives access to the socket options that the JDK lacks. */
final class NativeSockets {
    static final int IPPROTO_TCP = 6;

    private NativeSockets() {}

    /** conf/jvm.options exports the package. */
    static int getDescriptor(SocketChannel socket) throws ReflectiveOperationException {
        return (int) Class.forName("sun.nio.ch.SelChImpl").getMethod("getFDVal").invoke(socket);
    }

    @SuppressWarnings("restricted") // conf/jvm.options enables native access.
    static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
