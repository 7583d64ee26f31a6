package com.rakestone.bench.report;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Accumulates the scheduler statistics of a node's threads from Linux's /proc, from the first sample on. */
final class ThreadTimes {
    record Times(long cpuTimeNs, long runQueueTimeNs) {
        static final Times ZERO = new Times(0, 0);

        Times addDifference(Times current, Times previous) {
            return new Times(
                    cpuTimeNs + current.cpuTimeNs - previous.cpuTimeNs,
                    runQueueTimeNs + current.runQueueTimeNs - previous.runQueueTimeNs);
        }
    }

    private final Map<Path, Times> previousByTask = new HashMap<>();
    private final Map<String, Times> totalsByName = new TreeMap<>();

    void addSample(ProcessHandle process) {
        boolean isBaseline = previousByTask.isEmpty();
        try (Stream<Path> tasks = Files.list(Path.of("/proc", Long.toString(process.pid()), "task"))) {
            tasks.forEach(this::sampleThread);
        } catch (IOException | UncheckedIOException exitedOrNotLinux) {
            return;
        }
        if (isBaseline) {
            totalsByName.clear();
        }
    }

    Map<String, Times> getTotalsByName() {
        return totalsByName;
    }

    private void sampleThread(Path task) {
        try {
            String name = Files.readString(task.resolve("comm")).strip();
            String[] fields = Files.readString(task.resolve("schedstat")).split(" ", -1);
            Times current = new Times(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
            Times previous = Objects.requireNonNullElse(previousByTask.put(task, current), Times.ZERO);
            totalsByName.put(name, totalsByName.getOrDefault(name, Times.ZERO).addDifference(current, previous));
        } catch (IOException exited) {
            // The thread's time since the previous sample is not counted.
        }
    }
}
