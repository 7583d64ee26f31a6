package com.rakestone.simulation.fault;

import com.rakestone.simulation.cluster.GatewayDisk;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.storage.StorageOptions;
import com.rakestone.storage.memory.MemoryDisk;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Faults of a gateway's disk. */
enum DiskFault implements Fault {
    CRASH_IN_DISK_OPERATION,
    /** A power loss inside a disk operation, which keeps any subset of the unsynced sectors. */
    TORN_WRITE,
    CRASH_DURING_START,
    IO_ERROR,
    FULL_DISK,
    DISK_STALL,
    SLOW_DISK,
    SLOW_DISKS_IN_GROUP,
    BIT_FLIP,
    WIPE,
    /** Restores a copy of the disk that was taken while the replica ran. */
    ROLLBACK;

    private static final Logger LOG = LoggerFactory.getLogger(DiskFault.class);
    private static final List<String> FILE_PREFIXES = List.of("journal-", "snapshot-", "derived-", "replica.meta");

    @Override
    public @Nullable Runnable injectInto(FaultTarget target) {
        GatewayNode gateway = target.gateway();
        GatewayDisk disk = gateway.getDisk();
        RandomGenerator random = target.getRandom();
        int operationNumber = (int) Choices.drawLogUniform(random, 1, 100);
        return switch (this) {
            case CRASH_IN_DISK_OPERATION ->
                injectWriteFault(target, () -> disk.crashAtOperation(operationNumber, false));
            case TORN_WRITE -> injectWriteFault(target, () -> disk.crashAtOperation(operationNumber, true));
            case CRASH_DURING_START -> injectWriteFault(target, () -> crashDuringStart(gateway, random));
            case IO_ERROR -> injectWriteFault(target, () -> disk.failAtOperation(operationNumber));
            case FULL_DISK ->
                injectWriteFault(
                        target,
                        () -> disk.limitFreeSpace(
                                random.nextLong(StorageOptions.small().getLowDiskSpaceBytes())));
            case DISK_STALL -> setLatency(List.of(gateway), Duration.ofDays(1));
            case SLOW_DISK -> setLatency(List.of(gateway), Duration.ofMillis(Choices.drawLogUniform(random, 2, 80)));
            case SLOW_DISKS_IN_GROUP ->
                setLatency(target.getGroup().allGateways(), Duration.ofMillis(random.nextInt(20, 200)));
            case BIT_FLIP ->
                target.model().injectDataLoss(gateway, () -> flipRandomBit(gateway, random), gateway::start);
            case WIPE -> replaceFiles(target, new MemoryDisk());
            case ROLLBACK -> replaceFiles(target, target.model().getBackup(gateway));
        };
    }

    @Override
    public boolean isServicePromised() {
        return this != SLOW_DISKS_IN_GROUP;
    }

    private static @Nullable Runnable injectWriteFault(FaultTarget target, Runnable injection) {
        return target.model()
                .injectCrash(target.gateway(), injection, target.gateway().getDisk()::clearWriteFaults);
    }

    private static void crashDuringStart(GatewayNode gateway, RandomGenerator random) {
        gateway.kill();
        gateway.getDisk().crashAtOperation(random.nextInt(1, 16), random.nextBoolean());
        gateway.start();
    }

    private static Runnable setLatency(List<GatewayNode> gateways, Duration latency) {
        gateways.forEach(gateway -> gateway.getDisk().setLatency(latency));
        return () -> gateways.forEach(gateway -> gateway.getDisk().setLatency(Duration.ZERO));
    }

    /** Most files are read only at a start, so the process is often killed too. */
    private static void flipRandomBit(GatewayNode gateway, RandomGenerator random) {
        MemoryDisk files = gateway.getDisk().getFiles();
        List<String> names = files.list(Choices.pickElement(random, FILE_PREFIXES)).stream()
                .filter(name -> files.getFileLength(name) > 0)
                .toList();
        if (!names.isEmpty()) {
            String name = Choices.pickElement(random, names);
            long bitIndex = random.nextLong(files.getFileLength(name) * Byte.SIZE);
            LOG.info("Flipping bit {} of {}", bitIndex, name);
            gateway.getDisk().flipBit(name, bitIndex);
        }
        if (random.nextBoolean()) {
            stopHostOrProcess(gateway, random);
        }
    }

    private static @Nullable Runnable replaceFiles(FaultTarget target, MemoryDisk replacement) {
        GatewayNode gateway = target.gateway();
        Runnable injection = () -> {
            stopHostOrProcess(gateway, target.getRandom());
            gateway.getDisk().getFiles().rollBackTo(replacement);
        };
        return target.model().injectDataLoss(gateway, injection, gateway::start);
    }

    /** Only a power loss removes the sync marker. */
    private static void stopHostOrProcess(GatewayNode gateway, RandomGenerator random) {
        if (random.nextBoolean()) {
            gateway.losePower();
        } else {
            gateway.kill();
        }
    }
}
