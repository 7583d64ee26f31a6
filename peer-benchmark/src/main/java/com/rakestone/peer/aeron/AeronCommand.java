package com.rakestone.peer.aeron;

import com.rakestone.peer.harness.BenchmarkCommand;
import com.rakestone.peer.harness.ChildProcess;
import com.rakestone.peer.harness.LoadSettings;
import com.rakestone.peer.harness.Measurement;
import com.rakestone.peer.harness.Threading;
import com.rakestone.peer.harness.Workspace;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures the round trip through an Aeron Cluster echo service, and its outage when the leader fails. */
@Command(name = "aeron", description = "An Aeron Cluster echo service on three members.")
public final class AeronCommand extends BenchmarkCommand {
    private static final int FAILOVER_HEARTBEAT_TIMEOUT_MS = 100;
    private static final int FAILOVER_TERM_LENGTH_MIB = 4;
    private static final int MIN_FIRST_PORT = 10_000;
    private static final int MAX_FIRST_PORT = 32_000;

    @Option(names = "--fault", description = "KILL or STOP: signals the leader one second into the measurement.")
    private @Nullable Fault fault;

    @Option(names = "--heartbeat-timeout-ms", description = "Default: 100 with --fault, otherwise Aeron's own.")
    private @Nullable Integer heartbeatTimeoutMs;

    @Option(
            names = "--term-length-mib",
            description = "Default: 4 with --fault, otherwise 64 for the log and 16 elsewhere.")
    private @Nullable Integer termLengthMib;

    // Lets the kernel reuse page-cache pages, which helps where first touch of a page is slow. It is off because the
    // log becomes incomplete; turn it on to search for the highest rate. See journal/peer-benchmark.md.
    @Option(names = "--purge-segments", description = "Deletes old archive segments during the run.")
    private boolean purgeSegments;

    @Option(
            names = "--jvm-option",
            description = "Overrides a setting, for example --jvm-option=-Daeron.mtu.length=16k.")
    private List<String> extraJvmOptions = new ArrayList<>();

    @Override
    protected int getPollingThreadCount() {
        return EchoClient.THREAD_COUNT + AeronSettings.MEMBER_COUNT * ClusterNode.THREAD_COUNT;
    }

    @Override
    protected Result runBenchmark(LoadSettings load, Workspace workspace, Path directory)
            throws IOException, InterruptedException {
        requireOption(
                fault == null || load.durationSeconds() >= 3,
                "--duration " + load.durationSeconds() + " must be at least 3 with --fault");
        AeronTuning tuning = createTuning();
        Path driverDirectory =
                load.threading() == Threading.PINNED ? workspace.createDirectory(Path.of("/dev/shm")) : directory;
        AeronSettings settings =
                new AeronSettings(load, tuning, directory, driverDirectory, findFreePorts(), fault != null);
        List<String> jvmOptions = tuning.toJvmOptions(load.durability(), writeHostsFile(directory));
        List<ChildProcess> nodes = new ArrayList<>();
        for (int memberId = 0; memberId < AeronSettings.MEMBER_COUNT; memberId++) {
            nodes.add(workspace.startProcess(ClusterNode.class, new ClusterNode(settings, memberId), jvmOptions));
        }
        for (ChildProcess node : nodes) {
            node.readMessage(String.class);
        }
        ChildProcess client = workspace.startProcess(EchoClient.class, settings, jvmOptions);
        if (fault != null) {
            nodes.get(client.readMessage(Integer.class)).sendSignal(fault.name());
        }
        return new Result(
                "aeron", load, tuning, fault, client.readMessage(Measurement.class), client.readMessage(Integer.class));
    }

    private AeronTuning createTuning() {
        requireOption(
                heartbeatTimeoutMs == null || heartbeatTimeoutMs > 0,
                "--heartbeat-timeout-ms " + heartbeatTimeoutMs + " must be positive");
        requireOption(
                termLengthMib == null || (BitUtil.isPowerOfTwo(termLengthMib) && termLengthMib <= 64),
                "--term-length-mib " + termLengthMib + " must be a power of two from 1 to 64");
        return new AeronTuning(
                Objects.requireNonNullElse(heartbeatTimeoutMs, fault == null ? 0 : FAILOVER_HEARTBEAT_TIMEOUT_MS),
                Objects.requireNonNullElse(termLengthMib, fault == null ? 0 : FAILOVER_TERM_LENGTH_MIB),
                purgeSegments,
                extraJvmOptions);
    }

    /** The media driver resolves the local host name. A private hosts file keeps that lookup away from DNS. */
    private static Path writeHostsFile(Path directory) throws IOException {
        return Files.writeString(directory.resolve("hosts"), "127.0.0.1 localhost\n");
    }

    /** Avoids the ephemeral range, in which one member's sending sockets could take another member's ports. */
    private static List<Integer> findFreePorts() {
        return IntStream.iterate(ThreadLocalRandom.current().nextInt(MIN_FIRST_PORT, MAX_FIRST_PORT), port -> port + 1)
                .filter(AeronCommand::isPortFree)
                .limit((long) AeronSettings.MEMBER_COUNT * AeronSettings.Endpoint.values().length)
                .boxed()
                .toList();
    }

    private static boolean isPortFree(int port) {
        try (DatagramSocket socket = new DatagramSocket(port, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (SocketException inUse) {
            return false;
        }
    }

    /** The signal for the leader. */
    public enum Fault {
        KILL,
        STOP
    }

    /** The JSON output. {@code leaderChanges} includes the warm-up; a valid run has one with a fault and none without. */
    public record Result(
            String system,
            LoadSettings load,
            AeronTuning tuning,
            @Nullable Fault fault,
            Measurement measurement,
            int leaderChanges) {}
}
