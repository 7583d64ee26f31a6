package com.rakestone.gateway.session;

import com.rakestone.admin.status.SessionStatus;
import com.rakestone.admin.status.TakeoverReport;
import com.rakestone.gateway.metrics.SessionTraffic;
import com.rakestone.gateway.pipeline.SignalSet;
import com.rakestone.gateway.pipeline.StageChannels;
import com.rakestone.gateway.pipeline.VenueChannels;
import com.rakestone.replication.Takeover;
import com.rakestone.transport.Principal;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.agrona.collections.IntArrayList;

/** All venue stages of a gateway, as other threads see them. The package-private methods are for {@link VenueFeed}. */
public final class VenueStages implements AutoCloseable {
    /** The sessions whose stream is new or has space again. */
    final SignalSet drainedStreams = new SignalSet();

    private final VenueChannels channels;
    private final List<VenueStage> stages;
    private final TakeoverLog takeoverLog;
    private final long[] signalBitsByStage = new long[Long.SIZE];
    private volatile Map<Principal, InetSocketAddress> addressesByPrincipal = Map.of();

    /** {@code contextFactory} gets the index of each stage. */
    public VenueStages(
            IntFunction<SessionContext> contextFactory, VenueProtocolSelector protocols, StageChannels stageChannels) {
        channels = stageChannels.venues();
        List<SessionContext> contexts = IntStream.range(0, channels.list().size())
                .mapToObj(contextFactory)
                .toList();
        stages = IntStream.range(0, contexts.size())
                .mapToObj(index -> new VenueStage(index, contexts.get(index), protocols, stageChannels, drainedStreams))
                .toList();
        takeoverLog = new TakeoverLog(
                contexts.get(0).transport().clock(), contexts.get(0).wallClock());
    }

    public List<VenueStage> getStages() {
        return stages;
    }

    /** Returns the sessions in the order of their IDs, once every stage has answered. */
    public CompletableFuture<List<SessionStatus>> collectStatuses() {
        return collectRows(VenueStage::pollStatuses, SessionStatus::sessionId);
    }

    /** As {@link #collectStatuses}. */
    public CompletableFuture<List<SessionTraffic.Totals>> collectTraffic() {
        return collectRows(VenueStage::copyTraffic, SessionTraffic.Totals::sessionId);
    }

    private <T> CompletableFuture<List<T>> collectRows(
            Function<VenueStage, List<T>> reader, ToIntFunction<T> sessionId) {
        List<CompletableFuture<List<T>>> parts = stages.stream()
                .map(stage -> CompletableFuture.supplyAsync(() -> reader.apply(stage), stage.channel.tasks))
                .toList();
        return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
                .thenApply(unused -> parts.stream()
                        .flatMap(part -> part.join().stream())
                        .sorted(Comparator.comparingInt(sessionId))
                        .toList());
    }

    /** Ends the logons of a primary in an orderly way, and starts no other for {@code pause}. */
    public CompletableFuture<Void> logOutSessions(Duration pause) {
        CompletableFuture<Void> start = CompletableFuture.completedFuture(null);
        return CompletableFuture.allOf(stages.stream()
                .map(stage -> start.thenComposeAsync(unused -> stage.logOutSessions(pause), stage.channel.tasks))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Returns this process's latest takeovers, oldest first. They include one that {@link #collectStatuses} shows complete. */
    public List<TakeoverReport> getRecentTakeovers() {
        return takeoverLog.getReports();
    }

    /** Returns the venues' addresses by the principals of their current trading keys. A change replaces the map. */
    public Map<Principal, InetSocketAddress> getVenueAddresses() {
        return addressesByPrincipal;
    }

    @Override
    public void close() {
        CloseHelper.closeAll(stages);
    }

    void sendTakeover(Takeover takeover, long inDoubtCount) {
        TakeoverLog.Measurement measurement = takeoverLog.startMeasurement(takeover, inDoubtCount, stages.size());
        stages.forEach(stage -> stage.channel.tasks.execute(() -> stage.setRole(takeover.epoch(), measurement)));
    }

    void sendStepDown() {
        stages.forEach(stage -> stage.channel.tasks.execute(() -> stage.setRole(0, null)));
    }

    /** Replaces the set of sessions. */
    void sendSessions(List<VenueStage.Assignment> assignments) {
        Map<Principal, InetSocketAddress> addresses = new HashMap<>();
        for (VenueStage.Assignment assignment : assignments) {
            addresses.putIfAbsent(
                    assignment.endpoint().credential().getPrincipal(),
                    assignment.endpoint().address());
        }
        addressesByPrincipal = addresses;
        for (VenueStage stage : stages) {
            List<VenueStage.Assignment> ownAssignments = assignments.stream()
                    .filter(assignment ->
                            getStage(assignment.endpoint().sessionId()).equals(stage))
                    .toList();
            stage.channel.tasks.execute(() -> stage.setSessions(ownAssignments));
        }
    }

    void sendTask(int sessionId, Consumer<VenueSession> task) {
        VenueStage stage = getStage(sessionId);
        stage.channel.tasks.execute(() -> stage.runTask(sessionId, task));
    }

    /** Makes the stages visit these sessions, with one wakeup for each stage and one atomic write for nearby IDs. */
    void signalSessions(IntArrayList sessionIds) {
        long signaledStages = 0;
        for (int index = 0; index < sessionIds.size(); ) {
            int wordIndex = sessionIds.getInt(index) / Long.SIZE;
            long wordStages = 0;
            for (; index < sessionIds.size() && sessionIds.getInt(index) / Long.SIZE == wordIndex; index++) {
                int stageIndex = channels.getChannelIndex(sessionIds.getInt(index));
                signalBitsByStage[stageIndex] |= 1L << sessionIds.getInt(index);
                wordStages |= 1L << stageIndex;
            }
            signaledStages |= wordStages;
            for (; wordStages != 0; wordStages &= wordStages - 1) {
                int stageIndex = Long.numberOfTrailingZeros(wordStages);
                channels.list().get(stageIndex).changedSessions.addIds(wordIndex, signalBitsByStage[stageIndex]);
                signalBitsByStage[stageIndex] = 0;
            }
        }
        for (; signaledStages != 0; signaledStages &= signaledStages - 1) {
            channels.list()
                    .get(Long.numberOfTrailingZeros(signaledStages))
                    .wakeup
                    .run();
        }
    }

    private VenueStage getStage(int sessionId) {
        return stages.get(channels.getChannelIndex(sessionId));
    }
}
