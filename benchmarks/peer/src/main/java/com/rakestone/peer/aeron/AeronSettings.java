package com.rakestone.peer.aeron;

import com.rakestone.peer.harness.CpuPlan;
import com.rakestone.peer.harness.LoadSettings;
import io.aeron.cluster.client.AeronCluster;
import io.aeron.driver.MediaDriver;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.NoOpIdleStrategy;

/** The settings that the members and the clients share. Each member has a media driver, and the clients share one. */
public record AeronSettings(
        LoadSettings load, AeronTuning tuning, Path dataDirectory, Path driverDirectory, List<Integer> ports) {
    public static final int MEMBER_COUNT = 3;

    /** A member's driver has the member's ID. */
    public static final int CLIENT_DRIVER_ID = MEMBER_COUNT;

    static final int DRIVER_COUNT = MEMBER_COUNT + 1;
    static final String EPHEMERAL_CHANNEL = "aeron:udp?endpoint=127.0.0.1:0";
    private static final long CLIENT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);

    @SuppressWarnings("EnumOrdinal") // The ordinal only selects a free port.
    public String formatEndpoint(int driverId, Endpoint endpoint) {
        return "127.0.0.1:" + ports.get(endpoint.ordinal() * DRIVER_COUNT + driverId);
    }

    public String getDriverDirectoryName(int driverId) {
        return driverDirectory.resolve("driver-" + driverId).toString();
    }

    /** Starts an embedded media driver and makes it the default for the Aeron clients of this JVM. */
    public void launchDriver(int driverId) {
        System.setProperty("aeron.dir", getDriverDirectoryName(driverId));
        CpuPlan cpus = load.cpus();
        String conductor = AeronThread.CONDUCTOR.formatName(driverId);
        String sender = AeronThread.SENDER.formatName(driverId);
        String receiver = AeronThread.RECEIVER.formatName(driverId);
        MediaDriver.launch(new MediaDriver.Context()
                .errorHandler(System.err::println)
                .threadingMode(tuning.driverThreading())
                .conductorIdleStrategy(cpus.createIdleStrategy(conductor))
                .senderIdleStrategy(createSocketIdleStrategy(sender))
                .receiverIdleStrategy(createSocketIdleStrategy(receiver))
                .sharedNetworkIdleStrategy(createSocketIdleStrategy(sender))
                .conductorThreadFactory(cpus.createThreadFactory(conductor))
                .senderThreadFactory(cpus.createThreadFactory(sender))
                .receiverThreadFactory(cpus.createThreadFactory(receiver))
                .sharedNetworkThreadFactory(cpus.createThreadFactory(sender)));
    }

    /** Returns a context with the members' endpoints and the timeouts. The caller sets the channels. */
    public AeronCluster.Context createClientContext() {
        return new AeronCluster.Context()
                .messageTimeoutNs(CLIENT_TIMEOUT_NS)
                .newLeaderTimeoutNs(CLIENT_TIMEOUT_NS)
                .ingressEndpoints(IntStream.range(0, MEMBER_COUNT)
                        .mapToObj(id -> id + "=" + formatEndpoint(id, Endpoint.INGRESS))
                        .collect(Collectors.joining(",")));
    }

    /** Returns the options of a JVM of this run. {@code --jvm-option} overrides {@code processOptions}. */
    public List<String> buildJvmOptions(List<String> processOptions) {
        return tuning.toJvmOptions(load.durability(), getHostsFile(), processOptions);
    }

    Path getHostsFile() {
        return dataDirectory.resolve("hosts");
    }

    private IdleStrategy createSocketIdleStrategy(String threadName) {
        CpuPlan cpus = load.cpus();
        return cpus.hasExclusiveCpu(threadName) ? NoOpIdleStrategy.INSTANCE : cpus.createIdleStrategy(threadName);
    }

    /** A driver's UDP endpoints. The first five are in the order of Aeron's member list. */
    public enum Endpoint {
        INGRESS,
        CONSENSUS,
        LOG,
        CATCHUP,
        ARCHIVE,
        LOG_CONTROL,
        EGRESS
    }
}
