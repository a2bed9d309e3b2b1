package gangway.worker.heap;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Has the kernel back the committed heap with memory, in short steps that change no contents. {@code -XX:+AlwaysPreTouch} would
 * delay every start instead. Not thread-safe.
 */
public final class HeapPrefaulter {
    private static final long STEP_BYTES = 16 << 20;
    private static final int MADV_POPULATE_WRITE = 23;

    /** An anonymous, writable mapping in {@code smaps}, with its addresses and flags. */
    private static final Pattern MAPPING =
            Pattern.compile("(?m)^(\\p{XDigit}+)-(\\p{XDigit}+) rw-p \\S+ 00:00 0 *$(?s:.*?)VmFlags:(.*)");

    /** The JVM requests huge pages only for the heap and the collector's tables. */
    private static final String HUGE_PAGE_FLAG = " hg";

    @SuppressWarnings("restricted") // conf/jvm.options enables native access.
    private static final MethodHandle MADVISE = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    private record Step(long address, long byteCount) {}

    private final Queue<Step> steps = new ArrayDeque<>();

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final double minFreeBytes;

    /** It leaves {@code minFreeFraction} of the machine's memory free, so it displaces neither cached files nor other processes. */
    public HeapPrefaulter(double minFreeFraction) throws IOException {
        minFreeBytes = minFreeFraction * (double) system.getTotalMemorySize();
        Matcher mapping = MAPPING.matcher(Files.readString(Path.of("/proc/self/smaps"), ISO_8859_1));
        while (mapping.find()) {
            if (mapping.group(3).contains(HUGE_PAGE_FLAG)) {
                long endAddress = Long.parseLong(mapping.group(2), 16);
                for (long address = Long.parseLong(mapping.group(1), 16); address < endAddress; address += STEP_BYTES) {
                    steps.add(new Step(address, Math.min(STEP_BYTES, endAddress - address)));
                }
            }
        }
    }

    /** Returns false once all pages are backed, or too little memory is free. If the kernel refuses, as before Linux 5.14, they fault at their first use. */
    public boolean prefaultNextPages() {
        Step step = (double) system.getFreeMemorySize() < minFreeBytes ? null : steps.poll();
        if (step != null) {
            try {
                var _ = (int) MADVISE.invokeExact(step.address(), step.byteCount(), MADV_POPULATE_WRITE);
            } catch (Throwable failure) {
                throw new IllegalStateException("cannot call madvise", failure);
            }
        }
        return step != null;
    }
}
