package com.rakestone.gateway.sequencer;

import com.rakestone.gateway.pipeline.ChunkQueue;
import com.rakestone.gateway.pipeline.ExpiredEntries;
import com.rakestone.gateway.pipeline.RoundRobin;
import com.rakestone.gateway.pipeline.StageChannels;
import com.rakestone.gateway.pipeline.StrategyChannel;
import com.rakestone.gateway.pipeline.VenueChannel;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.VersionEntryEncoder;
import com.rakestone.protocol.timing.Probe;
import com.rakestone.protocol.timing.ProbeTimes;
import com.rakestone.replication.Replica;
import com.rakestone.replication.ReplicaOptions;
import com.rakestone.storage.Storage;
import com.rakestone.storage.journal.Journal;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;

/** Runs the replica and, on the primary, appends the other stages' entries to the journal. */
public final class SequencerAgent implements Agent {
    private static final int CHUNK_LIMIT = 16;
    private static final int ENTRIES_TYPE = 0;

    /** While venue reports fill the window, requests still get one entry for this many. See journal/overload.md. */
    private static final int REPORTS_PER_REQUEST = 3;

    private final Replica replica;
    private final StageChannels channels;
    private final Journal journal;
    private final HealthMonitor healthMonitor;
    private final RoundRobin<StrategyChannel> strategyStages;
    private final RoundRobin<VenueChannel> venueStages;
    private final ChunkQueue.Handler urgentAppender;
    private final ChunkQueue.Handler requestAppender = this::appendRequests;
    private final ChunkQueue.Handler reportAppender = this::appendReports;
    private final UnsafeBuffer versionFrame =
            new UnsafeBuffer(new byte[Frame.HEADER_LENGTH + VersionEntryEncoder.BLOCK_LENGTH]);

    /** Requests leave part of the window free, so that a flood delays no admin command or venue report. */
    private final long reservedEntryCount;

    private long requestReserveCount;
    private StrategyChannel polledChannel;

    /** The reports that were appended while only the reserved part was free, and that no request has followed. */
    private long precedingReportCount;

    private long versionedEpoch;
    private long requestReadTimeNs;

    public SequencerAgent(
            Replica replica, ReplicaOptions options, StageChannels channels, Storage storage, NanoClock clock) {
        this.replica = replica;
        this.channels = channels;
        journal = storage.getJournal();
        int bodyOffset =
                Frame.putHeader(versionFrame, 0, VersionEntryEncoder.TEMPLATE_ID, VersionEntryEncoder.BLOCK_LENGTH);
        new VersionEntryEncoder()
                .wrap(versionFrame, bodyOffset)
                .version(options.versions().min());
        healthMonitor = new HealthMonitor(replica, options, channels, storage, clock);
        reservedEntryCount = options.maxUnappliedEntries() / 4;
        urgentAppender = (epoch, buffer, offset, endOffset) -> appendEntries(epoch, buffer, offset, endOffset, 0);
        polledChannel = channels.strategies().list().get(0);
        strategyStages = new RoundRobin<>(channels.strategies().list(), this::pollRequests);
        venueStages = new RoundRobin<>(
                channels.venues().list(), channel -> channel.entries.poll(reportAppender, CHUNK_LIMIT));
    }

    @Override
    public int doWork() {
        int workCount = replica.doWork();
        if (tryAppendVersionEntry()) {
            workCount += channels.sequencer().adminEntries.poll(urgentAppender, CHUNK_LIMIT);
            workCount += channels.sequencer().engineEntries.poll(urgentAppender, CHUNK_LIMIT);
            workCount += pollDelayedRequests();
            workCount += venueStages.pollQueues();
            workCount += pollStrategyStages(reservedEntryCount);
        }
        workCount += replica.sealBatch();
        Probe.REQUEST_READ.recordIndex(journal.getLastIndex(), requestReadTimeNs);
        requestReadTimeNs = ProbeTimes.NO_TIME;
        channels.sequencer().tasks.runNextTask();
        healthMonitor.poll();
        return workCount;
    }

    @Override
    public String roleName() {
        return "sequencer";
    }

    /** Returns false while this replica leads an epoch that has no VersionEntry yet. No input may precede it. */
    private boolean tryAppendVersionEntry() {
        long epoch = replica.getPrimaryEpoch();
        if (epoch > versionedEpoch && replica.appendFrames(versionFrame, 0, versionFrame.capacity(), 0) > 0) {
            versionedEpoch = epoch;
        }
        return epoch <= versionedEpoch;
    }

    private int pollDelayedRequests() {
        if (precedingReportCount < REPORTS_PER_REQUEST) {
            return 0;
        }
        long space = replica.getWindowSpace();
        long requestCount = Math.min(precedingReportCount / REPORTS_PER_REQUEST, space);
        precedingReportCount -= requestCount * REPORTS_PER_REQUEST;
        return requestCount == 0 ? 0 : pollStrategyStages(space - requestCount);
    }

    private int appendReports(long epoch, DirectBuffer buffer, int startOffset, int endOffset) {
        long initialSpace = replica.getWindowSpace();
        int offset = appendEntries(epoch, buffer, startOffset, endOffset, 0);
        long space = replica.getWindowSpace();
        precedingReportCount =
                space > reservedEntryCount ? 0 : precedingReportCount + Math.max(0, initialSpace - space);
        return offset;
    }

    private int pollStrategyStages(long reserveCount) {
        requestReserveCount = reserveCount;
        return strategyStages.pollQueues();
    }

    /** The requests of one duty cycle are all timed from its first chunk. */
    private int pollRequests(StrategyChannel channel) {
        polledChannel = channel;
        ChunkQueue entries = channel.entries;
        if (entries.poll(requestAppender, 1) == 0) {
            return 0;
        }
        if (requestReadTimeNs == ProbeTimes.NO_TIME) {
            requestReadTimeNs = entries.getPublishTimeNs();
        }
        return 1 + entries.poll(requestAppender, CHUNK_LIMIT - 1);
    }

    /** A request can become too old after its stage has checked it: in the queue, or in a pause of this process. */
    private int appendRequests(long epoch, DirectBuffer buffer, int startOffset, int endOffset) {
        ChunkQueue entries = polledChannel.entries;
        long maxAgeNs = polledChannel.maxOrderAgeNs;
        long nowNs = replica.fixBatchTime();
        if (nowNs - entries.getEarliestRecordTime(buffer, nowNs) <= maxAgeNs) {
            return appendEntries(epoch, buffer, startOffset, endOffset, requestReserveCount);
        }
        int offset = startOffset;
        while (offset < endOffset) {
            int nextOffset = offset + Frame.getFrameLength(buffer, offset);
            long ageNs = nowNs - entries.findRecordTime(buffer, offset, nowNs);
            boolean isAppended;
            if (ageNs > maxAgeNs) {
                DirectBuffer frame = ExpiredEntries.convertFrame(buffer, offset, ageNs, maxAgeNs);
                isAppended = appendEntries(epoch, frame, 0, frame.capacity(), requestReserveCount) > 0;
            } else {
                isAppended = appendEntries(epoch, buffer, offset, nextOffset, requestReserveCount) > offset;
            }
            if (!isAppended) {
                break;
            }
            offset = nextOffset;
        }
        return offset;
    }

    private int appendEntries(long epoch, DirectBuffer buffer, int startOffset, int endOffset, long reserveCount) {
        if (epoch != replica.getPrimaryEpoch()) {
            // The epoch has ended. Strategies and venues send these inputs again to the next primary.
            return endOffset;
        }
        int offset = replica.appendFrames(buffer, startOffset, endOffset, reserveCount);
        if (offset > startOffset) {
            channels.engine().uncommittedEntries.offer(ENTRIES_TYPE, buffer, startOffset, offset - startOffset);
        }
        return offset;
    }
}
