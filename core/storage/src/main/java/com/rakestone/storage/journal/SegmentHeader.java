package com.rakestone.storage.journal;

import com.rakestone.protocol.sbe.SegmentHeaderDecoder;
import com.rakestone.protocol.sbe.SegmentHeaderEncoder;
import com.rakestone.storage.FormatVersion;
import com.rakestone.storage.LogPosition;
import com.rakestone.storage.ReplicaIdentity;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The first block of a segment. It also closes the preceding segment, so that opening the journal scans only the last.
 *
 * @param previous the position before the segment's first entry
 * @param journalTimeNs at least the journal time at {@code previous}
 * @param keptIndex entries above it in earlier segments are truncated; below {@code previous} after a reset
 * @param previousSegmentLength the bytes written to the preceding segment
 * @param epochStarts the first position of each epoch that started in the preceding segment
 */
record SegmentHeader(
        int formatVersion,
        long clusterId,
        int groupId,
        LogPosition previous,
        long journalTimeNs,
        long keptIndex,
        long previousSegmentLength,
        List<LogPosition> epochStarts) {
    /** Keeps the header within the smallest permitted block. */
    static final int MAX_EPOCH_STARTS = 32;

    static SegmentHeader create(ReplicaIdentity identity, LogPosition previous, long journalTimeNs, long keptIndex) {
        return new SegmentHeader(
                FormatVersion.CURRENT,
                identity.clusterId(),
                identity.groupId(),
                previous,
                journalTimeNs,
                keptIndex,
                0,
                List.of());
    }

    SegmentHeader withPreviousSegment(long length, List<LogPosition> starts) {
        return new SegmentHeader(formatVersion, clusterId, groupId, previous, journalTimeNs, keptIndex, length, starts);
    }

    /** Returns a buffer of exactly the encoded length. */
    DirectBuffer encode() {
        ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
        SegmentHeaderEncoder encoder = new SegmentHeaderEncoder()
                .wrap(buffer, 0)
                .formatVersion(formatVersion)
                .groupId(groupId)
                .clusterId(clusterId)
                .previousEpoch(previous.epoch())
                .previousIndex(previous.index())
                .journalTimeNs(journalTimeNs)
                .keptIndex(keptIndex)
                .previousSegmentLength(previousSegmentLength);
        SegmentHeaderEncoder.EpochStartsEncoder group = encoder.epochStartsCount(epochStarts.size());
        for (LogPosition start : epochStarts) {
            group.next().epoch(start.epoch()).firstIndex(start.index());
        }
        return new UnsafeBuffer(buffer, 0, encoder.encodedLength());
    }

    static SegmentHeader decode(String sourceName, DirectBuffer buffer, int offset) {
        SegmentHeaderDecoder decoder = new SegmentHeaderDecoder()
                .wrap(buffer, offset, SegmentHeaderDecoder.BLOCK_LENGTH, SegmentHeaderDecoder.SCHEMA_VERSION);
        FormatVersion.require(sourceName, decoder.formatVersion());
        List<LogPosition> starts = new ArrayList<>();
        for (SegmentHeaderDecoder.EpochStartsDecoder start : decoder.epochStarts()) {
            starts.add(new LogPosition(start.epoch(), start.firstIndex()));
        }
        return new SegmentHeader(
                decoder.formatVersion(),
                decoder.clusterId(),
                decoder.groupId(),
                new LogPosition(decoder.previousEpoch(), decoder.previousIndex()),
                decoder.journalTimeNs(),
                decoder.keptIndex(),
                decoder.previousSegmentLength(),
                starts);
    }
}
