package com.rakestone.peer.aeron;

import com.rakestone.peer.aeron.AeronSettings.Endpoint;
import com.rakestone.peer.harness.ChildProcess;
import com.rakestone.peer.harness.Threading;
import io.aeron.archive.Archive;
import io.aeron.archive.ArchiveThreadingMode;
import io.aeron.archive.client.AeronArchive;
import io.aeron.cluster.ConsensusModule;
import io.aeron.cluster.ElectionState;
import io.aeron.cluster.NanosecondClusterClock;
import io.aeron.cluster.service.ClusteredServiceContainer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One member's process: a media driver, an archive, a consensus module and the echo service. */
record ClusterNode(AeronSettings settings, int memberId) {
    private static final int RECORDER_THREAD = AeronSettings.DRIVER_THREAD_COUNT;
    private static final int CONSENSUS_THREAD = RECORDER_THREAD + 1;
    private static final int SERVICE_THREAD = CONSENSUS_THREAD + 1;
    static final int THREAD_COUNT = SERVICE_THREAD + 1;

    private static final String LOCAL_CONTROL_CHANNEL = "aeron:ipc?term-length=64k";
    private static final int RETAINED_SEGMENT_COUNT = 3;
    private static final long POLL_INTERVAL_MS = 50;

    public static void main(String[] arguments) throws IOException, InterruptedException {
        ChildProcess.initializeChild(arguments, ClusterNode.class).runNode();
    }

    private void runNode() throws IOException, InterruptedException {
        Threading threading = settings.load().threading();
        settings.launchDriver(getFirstThreadIndex());
        launchArchive();
        ConsensusModule consensus = launchConsensusModule(threading);
        launchService(threading);
        while (ElectionState.get(consensus.context().electionStateCounter()) != ElectionState.CLOSED) {
            Thread.sleep(POLL_INTERVAL_MS);
        }
        ChildProcess.sendMessage("ready");
        while (settings.tuning().purgeSegments()) {
            deleteOldSegments();
            Thread.sleep(POLL_INTERVAL_MS);
        }
    }

    private void launchArchive() {
        Archive.launch(new Archive.Context()
                .archiveDir(getDirectory("archive").toFile())
                .controlChannel("aeron:udp?endpoint=" + settings.formatEndpoint(memberId, Endpoint.ARCHIVE))
                .localControlChannel(LOCAL_CONTROL_CHANNEL)
                .replicationChannel(AeronSettings.EPHEMERAL_CHANNEL)
                .recordingEventsEnabled(false)
                .threadingMode(ArchiveThreadingMode.DEDICATED)
                .recorderIdleStrategySupplier(settings.load()::createSyncIdleStrategy)
                .recorderThreadFactory(settings.load().createSyncThreadFactory(getFirstThreadIndex() + RECORDER_THREAD))
                .errorHandler(this::printError));
    }

    private ConsensusModule launchConsensusModule(Threading threading) {
        return ConsensusModule.launch(new ConsensusModule.Context()
                .clusterMemberId(memberId)
                .clusterMembers(IntStream.range(0, AeronSettings.MEMBER_COUNT)
                        .mapToObj(this::formatMember)
                        .collect(Collectors.joining("|")))
                .clusterDir(getDirectory("cluster").toFile())
                .clusterClock(new NanosecondClusterClock())
                .ingressChannel("aeron:udp")
                .logChannel("aeron:udp?" + settings.tuning().formatLogParameters() + "|control-mode=manual|control="
                        + settings.formatEndpoint(memberId, Endpoint.LOG_CONTROL))
                .replicationChannel(AeronSettings.EPHEMERAL_CHANNEL)
                .archiveContext(createArchiveContext())
                .idleStrategySupplier(threading::createIdleStrategy)
                .threadFactory(threading.createThreadFactory(getFirstThreadIndex() + CONSENSUS_THREAD))
                .errorHandler(this::printError));
    }

    private void launchService(Threading threading) {
        ClusteredServiceContainer.launch(new ClusteredServiceContainer.Context()
                .clusteredService(new EchoService())
                .clusterDir(getDirectory("cluster").toFile())
                .archiveContext(createArchiveContext())
                .idleStrategySupplier(threading::createIdleStrategy)
                .threadFactory(threading.createThreadFactory(getFirstThreadIndex() + SERVICE_THREAD))
                .errorHandler(this::printError));
    }

    private String formatMember(int id) {
        return EnumSet.range(Endpoint.INGRESS, Endpoint.ARCHIVE).stream()
                .map(endpoint -> settings.formatEndpoint(id, endpoint))
                .collect(Collectors.joining(",", id + ",", ""));
    }

    /** A segment's name ends with its position, without padding, so a longer name is a later segment. */
    private void deleteOldSegments() throws IOException {
        Comparator<String> byPosition =
                Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());
        try (Stream<Path> files = Files.list(getDirectory("archive"))) {
            for (String segment : files.map(Path::toString)
                    .filter(name -> name.endsWith(".rec"))
                    .sorted(byPosition.reversed())
                    .skip(RETAINED_SEGMENT_COUNT)
                    .toList()) {
                Files.delete(Path.of(segment));
            }
        }
    }

    private int getFirstThreadIndex() {
        return EchoClient.THREAD_COUNT + memberId * THREAD_COUNT;
    }

    private Path getDirectory(String component) {
        return settings.dataDirectory().resolve(component + "-" + memberId);
    }

    private void printError(Throwable error) {
        System.err.println("member " + memberId + ": " + error);
    }

    private static AeronArchive.Context createArchiveContext() {
        return new AeronArchive.Context()
                .controlRequestChannel(LOCAL_CONTROL_CHANNEL)
                .controlResponseChannel(LOCAL_CONTROL_CHANNEL);
    }
}
