package com.rakestone.bench.stage;

import com.rakestone.bench.spool.SendSample;
import com.rakestone.bench.stage.GatewayTrace.EntryTimes;
import com.rakestone.checker.result.RequestTiming;
import com.rakestone.config.Durability;
import com.rakestone.protocol.timing.Probe;
import com.rakestone.protocol.timing.ProbeTimes;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Follows sampled requests through the primary and the replica whose copy completed the quorum. Thread-safe. */
public final class CriticalPaths {
    /** The breakdowns of {@code latency_us.to_venue} and {@code latency_us.to_ack}. */
    public record Summary(StageBreakdown.Summary toVenue, StageBreakdown.Summary toAck) {}

    private final List<GatewayRecording> gateways;
    private final boolean isSyncRequired;
    private final StageBreakdown toVenue = new StageBreakdown();
    private final StageBreakdown toAck = new StageBreakdown();

    public CriticalPaths(List<GatewayRecording> gateways, Durability durability) {
        this.gateways = gateways;
        isSyncRequired = durability == Durability.DISK;
    }

    public boolean isTraced(SendSample sample) {
        return !findReplicas(sample).isEmpty();
    }

    /** Ignores a request whose primary or quorum left no times, as in a failover. */
    public void addRequest(SendSample sample, RequestTiming timing) {
        List<EntryTimes> replicas = findReplicas(sample);
        Optional<EntryTimes> primary = replicas.stream()
                .filter(entry -> entry.hasTime(Probe.REQUEST_READ))
                .findFirst();
        if (primary.isEmpty()) {
            return;
        }
        replicas.stream()
                .filter(entry -> entry.hasTime(getDurableProbe(entry)))
                .sorted(Comparator.comparingLong(entry -> entry.getTimeNs(getDurableProbe(entry))))
                .skip(1)
                .findFirst()
                .map(secondCopy -> getEndTimesNs(sample, primary.get(), secondCopy))
                .ifPresent(endTimesNs -> {
                    toAck.addPath(timing.intendedTimeNs, endTimesNs, timing.outcomeTimeNs);
                    if (timing.arrivalTimeNs != RequestTiming.NO_TIME) {
                        toVenue.addPath(timing.intendedTimeNs, endTimesNs, timing.arrivalTimeNs);
                    }
                });
    }

    public Summary summarize() {
        return new Summary(toVenue.summarize(), toAck.summarize());
    }

    private List<EntryTimes> findReplicas(SendSample sample) {
        return gateways.stream()
                .filter(gateway -> gateway.groupId() == sample.groupId())
                .map(gateway -> gateway.trace().entriesByIndex.get(sample.journalIndex()))
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns the probe from which the replica's copy counts toward the quorum. */
    private Probe getDurableProbe(EntryTimes entry) {
        if (!entry.hasTime(Probe.REQUEST_READ)) {
            return Probe.ACKNOWLEDGED;
        }
        return isSyncRequired ? Probe.SYNCED : Probe.APPENDED;
    }

    private long[] getEndTimesNs(SendSample sample, EntryTimes primary, EntryTimes secondCopy) {
        return Stream.of(PathStage.values())
                .mapToLong(stage -> switch (stage) {
                    case SEND_LAG -> sample.sendTimeNs();
                    case INGRESS -> primary.getTimeNs(Probe.REQUEST_READ);
                    case SEQUENCE -> primary.getTimeNs(Probe.APPENDED);
                    case REPLICATE -> secondCopy.getTimeNs(Probe.APPENDED);
                    case WRITE_QUEUE -> isSyncRequired ? secondCopy.getTimeNs(Probe.WRITE_STARTED) : ProbeTimes.NO_TIME;
                    case SYNC -> isSyncRequired ? secondCopy.getTimeNs(Probe.SYNCED) : ProbeTimes.NO_TIME;
                    case ACKNOWLEDGE -> secondCopy.getTimeNs(Probe.ACKNOWLEDGED);
                    case COMMIT -> primary.getTimeNs(Probe.COMMITTED);
                    case APPLY_QUEUE -> primary.getTimeNs(Probe.APPLY_STARTED);
                    case APPLY -> primary.getTimeNs(Probe.APPLIED);
                    case EGRESS -> Long.MAX_VALUE;
                })
                .toArray();
    }
}
