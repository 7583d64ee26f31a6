package com.rakestone.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskInterruptsTest {
    private static final String CONTROLLER = "sys/devices/pci0/0000:00:02.0";
    private static final String DISK = CONTROLLER + "/virtio1/block/vda";

    @TempDir
    Path root;

    @BeforeEach
    void createPartitionOfSingleQueueDisk() throws IOException {
        writeFile(DISK + "/mq/0/cpu_list", "0-1");
        Path link =
                Files.createDirectories(root.resolve("sys/dev/block")).resolve(DiskInterrupts.formatDeviceNumber(root));
        Files.createSymbolicLink(link, Files.createDirectories(root.resolve(DISK + "/vda1")));
        createInterrupt(35, "2,0", "0");
        createInterrupt(36, "0,9000", "1");
    }

    @Test
    void findsCpuOfBusiestInterrupt() {
        assertThat(new DiskInterrupts(root).findCompletionCpu(root)).hasValue(1);
    }

    @Test
    void multiQueueDiskHasNoCompletionCpu() throws IOException {
        writeFile(DISK + "/mq/1/cpu_list", "1");

        assertThat(new DiskInterrupts(root).findCompletionCpu(root)).isEmpty();
    }

    @Test
    void interruptOnSeveralCpusHasNoCompletionCpu() throws IOException {
        createInterrupt(36, "4000,5000", "0-1");

        assertThat(new DiskInterrupts(root).findCompletionCpu(root)).isEmpty();
    }

    @Test
    void systemWithoutSysfsHasNoCompletionCpu() {
        assertThat(new DiskInterrupts(root.resolve("missing")).findCompletionCpu(root))
                .isEmpty();
    }

    private void createInterrupt(int irq, String countsByCpu, String cpuList) throws IOException {
        writeFile(CONTROLLER + "/msi_irqs/" + irq, "msix");
        writeFile("sys/kernel/irq/" + irq + "/per_cpu_count", countsByCpu);
        writeFile("proc/irq/" + irq + "/effective_affinity_list", cpuList);
    }

    private void writeFile(String name, String line) throws IOException {
        Files.createDirectories(root.resolve(name).getParent());
        Files.writeString(root.resolve(name), line + "\n");
    }
}
