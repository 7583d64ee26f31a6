package com.rakestone.bench.cluster;

import com.rakestone.config.InvalidInputException;
import com.rakestone.supervisor.JavaCommand;
import java.util.List;

/** Raises the gateways' heap if their capacities and sessions need more than the default. */
public final class GatewayHeap {
    private static final String MAX_HEAP_PREFIX = "-Xmx";

    private GatewayHeap() {}

    /** Returns JVM options, or none if the default heap has {@code requiredBytes} or {@code userOptions} set the heap. */
    public static List<String> buildJvmOptions(long requiredBytes, List<String> userOptions) {
        long requiredMib = (requiredBytes >> 20) + 1;
        if (requiredMib <= readDefaultMib() || userOptions.stream().anyMatch(option -> option.matches("-Xm[sx].*"))) {
            return List.of();
        }
        // The margin covers the permissions and the strategies' buffers, which the estimate omits.
        long heapMib = requiredMib * 5 / 4;
        return List.of("-Xms" + heapMib + "m", MAX_HEAP_PREFIX + heapMib + "m");
    }

    private static long readDefaultMib() {
        String option = JavaCommand.readOptions("gateway.jvm.options").stream()
                .filter(line -> line.matches(MAX_HEAP_PREFIX + "\\d+[mg]"))
                .findFirst()
                .orElseThrow(() -> new InvalidInputException("conf/gateway.jvm.options must set -Xmx, in m or g"));
        long size = Long.parseLong(option.substring(MAX_HEAP_PREFIX.length(), option.length() - 1));
        return option.endsWith("g") ? size << 10 : size;
    }
}
