package com.rakestone.storage.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads from Linux's sysfs and procfs which CPU handles a disk's completion interrupts. */
public final class DiskInterrupts {
    private static final Logger LOG = LoggerFactory.getLogger(DiskInterrupts.class);

    private final Path root;

    /** {@code root} contains the {@code sys} and {@code proc} mounts. */
    public DiskInterrupts(Path root) {
        this.root = root;
    }

    /**
     * Returns the one CPU that completes all I/O to {@code directory}. A multi-queue disk, a stacked device and
     * another operating system have none.
     */
    public OptionalInt findCompletionCpu(Path directory) {
        try {
            Path device = root.resolve("sys/dev/block/" + formatDeviceNumber(directory))
                    .toRealPath();
            if (listNearestDirectory(device, "mq").size() != 1) {
                return OptionalInt.empty();
            }
            // A device also has interrupts for configuration changes, which rarely fire.
            return listNearestDirectory(device, "msi_irqs").stream()
                    .max(Comparator.comparingLong(this::readInterruptCount))
                    .map(irq ->
                            OptionalInt.of(Integer.parseInt(readText("proc/irq/" + irq + "/effective_affinity_list"))))
                    .orElseGet(OptionalInt::empty);
        } catch (IOException | StorageException | NumberFormatException | UnsupportedOperationException cause) {
            LOG.debug("No single CPU is known to complete the I/O of {}: {}", directory, cause.toString());
            return OptionalInt.empty();
        }
    }

    /** Returns {@code MAJOR:MINOR}, decoded as by the C library's major() and minor(). */
    static String formatDeviceNumber(Path directory) throws IOException {
        long device = (Long) Files.getAttribute(directory, "unix:dev");
        return ((device >> 8) & 0xfff) + ":" + ((device & 0xff) | ((device >> 12) & 0xfff00));
    }

    /** Lists the subdirectory called {@code name} of {@code device}, or of its nearest parent that has one. */
    private static List<String> listNearestDirectory(Path device, String name) throws IOException {
        for (Path parent = device; parent != null; parent = parent.getParent()) {
            if (Files.isDirectory(parent.resolve(name))) {
                try (Stream<Path> paths = Files.list(parent.resolve(name))) {
                    return paths.map(path -> String.valueOf(path.getFileName())).toList();
                }
            }
        }
        return List.of();
    }

    private long readInterruptCount(String irq) {
        return Arrays.stream(
                        readText("sys/kernel/irq/" + irq + "/per_cpu_count").split(","))
                .mapToLong(Long::parseLong)
                .sum();
    }

    private String readText(String name) {
        return IoCalls.call(
                "read", name, () -> Files.readString(root.resolve(name)).strip());
    }
}
