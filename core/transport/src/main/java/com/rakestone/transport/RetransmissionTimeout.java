package com.rakestone.transport;

import java.io.FileDescriptor;
import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.Method;
import java.nio.channels.SocketChannel;
import org.jspecify.annotations.Nullable;

/**
 * Lowers TCP's minimum retransmission timeout. The default of 200 ms exceeds the failure timeout, so a lost packet would
 * look like a failed peer. It needs Linux 6.15 and {@code --add-opens=java.base/sun.nio.ch=ALL-UNNAMED}, since the JDK has
 * no API for the option; otherwise the host's setting applies. See journal/packet-loss.md.
 */
final class RetransmissionTimeout {
    /** The kernel refuses less than two ticks, and its slowest clock has 100 a second. */
    private static final int MIN_TIMEOUT_US = 20_000;

    private static final int IPPROTO_TCP = 6;
    private static final int TCP_RTO_MIN_US = 45;

    private record JdkMethods(Method getDescriptor, Method setOption) {}

    private static final @Nullable JdkMethods JDK_METHODS = findJdkMethods();

    private RetransmissionTimeout() {}

    /** Returns whether the option was set. */
    static boolean tryLowerMinimum(SocketChannel channel) {
        if (JDK_METHODS == null) {
            return false;
        }
        try {
            Object descriptor = JDK_METHODS.getDescriptor().invoke(channel);
            JDK_METHODS.setOption().invoke(null, descriptor, false, IPPROTO_TCP, TCP_RTO_MIN_US, MIN_TIMEOUT_US, false);
            return true;
        } catch (ReflectiveOperationException unsupported) {
            return false;
        }
    }

    /** Returns null on another system than Linux, or if the JDK denies the access. */
    private static @Nullable JdkMethods findJdkMethods() {
        if (!"Linux".equals(System.getProperty("os.name"))) {
            return null;
        }
        try {
            Method setOption = Class.forName("sun.nio.ch.Net")
                    .getDeclaredMethod(
                            "setIntOption0",
                            FileDescriptor.class,
                            boolean.class,
                            int.class,
                            int.class,
                            int.class,
                            boolean.class);
            setOption.setAccessible(true);
            return new JdkMethods(Class.forName("sun.nio.ch.SelChImpl").getMethod("getFD"), setOption);
        } catch (ReflectiveOperationException | InaccessibleObjectException unavailable) {
            return null;
        }
    }
}
