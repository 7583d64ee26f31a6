package com.rakestone.peer.aeron;

import com.rakestone.peer.harness.BenchmarkCommand;
import com.rakestone.peer.harness.ChildProcess;
import com.rakestone.peer.harness.LoadSettings;
import com.rakestone.peer.harness.Workspace;
import io.aeron.driver.ThreadingMode;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options and the members of an Aeron Cluster run. */
public abstract class AeronCommand extends BenchmarkCommand {
    private static final int FAILOVER_HEARTBEAT_TIMEOUT_MS = 100;
    private static final int FAILOVER_TERM_LENGTH_MIB = 4;
    private static final int MIN_FIRST_PORT = 10_000;
    private static final int MAX_FIRST_PORT = 32_000;

    @Option(names = "--fault", description = "KILL or STOP: signals the leader one second into the measurement.")
    protected @Nullable Fault fault;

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

    // Shortens an election, which maps new terms. It is off without --fault because their pages then fault on the order
    // path. See journal/peer-benchmark.md.
    @Option(
            names = "--sparse-terms",
            arity = "1",
            description = "true skips pre-touching terms. Default: true with --fault.")
    private @Nullable Boolean hasSparseTerms;

    // Saves four CPUs. It is off because Aeron's low-latency configuration has dedicated threads; turn it on with fewer
    // than 32 CPUs. See journal/peer-benchmark.md.
    @Option(names = "--shared-network-thread", description = "Each media driver sends and receives on one thread.")
    private boolean hasSharedNetworkThread;

    /** Returns a mutable list with a group of one for each thread of the {@code kinds}. */
    protected final List<List<String>> listExclusiveThreads(AeronThread... kinds) {
        return Stream.of(kinds)
                .filter(kind -> kind != AeronThread.RECEIVER || !hasSharedNetworkThread)
                .flatMap(kind -> kind.listNames().stream())
                .map(List::of)
                .collect(Collectors.toCollection(ArrayList::new));
    }

    protected final AeronSettings createSettings(LoadSettings load, Workspace workspace) throws IOException {
        requireOption(
                fault == null || load.durationSeconds() >= 3,
                "--duration " + load.durationSeconds() + " must be at least 3 with --fault");
        AeronSettings settings = new AeronSettings(
                load, createTuning(), workspace.getDataDirectory(), workspace.getMemoryDirectory(), findFreePorts());
        // The media driver resolves the local host name. A private hosts file keeps that lookup away from DNS.
        Files.writeString(settings.getHostsFile(), "127.0.0.1 localhost\n");
        return settings;
    }

    /** Returns after the first election. The settings of {@code mainClass} are a {@link ClusterNode}. */
    protected static List<ChildProcess> startMembers(
            Workspace workspace, AeronSettings settings, Class<?> mainClass, List<String> jvmOptions)
            throws IOException {
        List<ChildProcess> members = new ArrayList<>();
        for (int memberId = 0; memberId < AeronSettings.MEMBER_COUNT; memberId++) {
            members.add(workspace.startProcess(mainClass, new ClusterNode(settings, memberId), jvmOptions));
        }
        ChildProcess.awaitReady(members);
        return members;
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
                Objects.requireNonNullElse(hasSparseTerms, fault != null),
                hasSharedNetworkThread ? ThreadingMode.SHARED_NETWORK : ThreadingMode.DEDICATED,
                extraJvmOptions);
    }

    /** Avoids the ephemeral range, in which one member's sending sockets could take another member's ports. */
    private static List<Integer> findFreePorts() {
        return IntStream.iterate(ThreadLocalRandom.current().nextInt(MIN_FIRST_PORT, MAX_FIRST_PORT), port -> port + 1)
                .filter(AeronCommand::isPortFree)
                .limit((long) AeronSettings.DRIVER_COUNT * AeronSettings.Endpoint.values().length)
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
}
