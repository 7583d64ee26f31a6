package com.rakestone.peer.aeron;

import com.rakestone.peer.aeron.AeronSettings.Endpoint;
import com.rakestone.peer.harness.ChildProcess;
import com.rakestone.peer.harness.CpuPlan;
import io.aeron.archive.Archive;
import io.aeron.archive.ArchiveThreadingMode;
import io.aeron.archive.client.AeronArchive;
import io.aeron.cluster.ConsensusModule;
import io.aeron.cluster.ElectionState;
import io.aeron.cluster.NanosecondClusterClock;
import io.aeron.cluster.service.ClusteredService;
import io.aeron.cluster.service.ClusteredServiceContainer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One member's process: a media driver, an archive, a consensus module and a clustered service. */
public record ClusterNode(AeronSettings settings, int memberId) {
    private static final String LOCAL_CONTROL_CHANNEL = "aeron:ipc?term-length=64k";
    private static final int RETAINED_SEGMENT_COUNT = 3;
    private static final long POLL_INTERVAL_MS = 50;

    public void runNode(ClusteredService service) throws IOException, InterruptedException {
        CpuPlan cpus = settings.load().cpus();
        settings.launchDriver(memberId);
        launchArchive(cpus);
        ConsensusModule consensus = launchConsensusModule(cpus);
        launchService(cpus, service);
        while (ElectionState.get(consensus.context().electionStateCounter()) != ElectionState.CLOSED) {
            Thread.sleep(POLL_INTERVAL_MS);
        }
        ChildProcess.reportReady();
        while (settings.tuning().purgeSegments()) {
            deleteOldSegments();
            Thread.sleep(POLL_INTERVAL_MS);
        }
    }

    private void launchArchive(CpuPlan cpus) {
        Archive.launch(new Archive.Context()
                .archiveDir(getDirectory("archive").toFile())
                .controlChannel("aeron:udp?endpoint=" + settings.formatEndpoint(memberId, Endpoint.ARCHIVE))
                .localControlChannel(LOCAL_CONTROL_CHANNEL)
                .replicationChannel(AeronSettings.EPHEMERAL_CHANNEL)
                .recordingEventsEnabled(false)
                .threadingMode(ArchiveThreadingMode.DEDICATED)
                .recorderIdleStrategySupplier(() -> cpus.createSyncIdleStrategy(memberId))
                .recorderThreadFactory(cpus.createSyncThreadFactory(memberId))
                .errorHandler(this::printError));
    }

    private ConsensusModule launchConsensusModule(CpuPlan cpus) {
        String threadName = AeronThread.CONSENSUS.formatName(memberId);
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
                .idleStrategySupplier(() -> cpus.createIdleStrategy(threadName))
                .threadFactory(cpus.createThreadFactory(threadName))
                .errorHandler(this::printError));
    }

    private void launchService(CpuPlan cpus, ClusteredService service) {
        String threadName = AeronThread.SERVICE.formatName(memberId);
        ClusteredServiceContainer.launch(new ClusteredServiceContainer.Context()
                .clusteredService(service)
                .clusterDir(getDirectory("cluster").toFile())
                .archiveContext(createArchiveContext())
                .idleStrategySupplier(() -> cpus.createIdleStrategy(threadName))
                .threadFactory(cpus.createThreadFactory(threadName))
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
