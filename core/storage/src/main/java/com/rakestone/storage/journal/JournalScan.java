package com.rakestone.storage.journal;

import com.rakestone.storage.LogPosition;
import com.rakestone.storage.ReplicaIdentity;
import com.rakestone.storage.StorageOptions;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.StorageException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a starting replica finds: every segment's header, and the last segment's blocks. Damage inside earlier segments
 * is found when they are read. Only {@link #repair} writes, so the caller can first record that data was lost.
 */
public final class JournalScan {
    private static final Logger LOG = LoggerFactory.getLogger(JournalScan.class);

    private final Disk disk;
    private final ReplicaIdentity identity;
    private final SegmentListing listing;
    private final List<Segment> segments;
    private final @Nullable SegmentEnd end;

    private JournalScan(Disk disk, ReplicaIdentity identity, SegmentListing listing) {
        this.disk = disk;
        this.identity = identity;
        this.listing = listing;
        segments = listing.getLastContiguousSegments();
        end = segments.isEmpty() ? null : SegmentEnd.scan(disk, segments.get(segments.size() - 1));
    }

    /** Scans the journal, and refuses that of another group. */
    public static JournalScan read(Disk disk, ReplicaIdentity identity) {
        SegmentListing listing = SegmentListing.read(disk);
        for (Segment segment : listing.started()) {
            SegmentHeader header = segment.getHeader();
            if (header.clusterId() != identity.clusterId() || header.groupId() != identity.groupId()) {
                throw new StorageException("%s/%s belongs to cluster %016x, group %d; expected %s"
                        .formatted(disk, segment.getName(), header.clusterId(), header.groupId(), identity));
            }
        }
        return new JournalScan(disk, identity, listing);
    }

    /** Describes the loss of synced entries, or returns null. A torn last write is not a loss. */
    public @Nullable String findDamage(long snapshotIndex) {
        if (end == null) {
            return "there is no intact journal segment";
        }
        if (isLastSegmentLost()) {
            return SegmentNames.getName(listing.getLastStartedNumber() + 1) + " is missing or has a damaged header";
        }
        long baseIndex = buildEpochTable().getBaseIndex();
        if (baseIndex > snapshotIndex) {
            return "no intact snapshot or segment holds indexes %d to %d".formatted(snapshotIndex + 1, baseIndex);
        }
        return end.damage();
    }

    /** Returns whether the journal has never had an entry. */
    public boolean isEmpty() {
        return end != null && end.lastIndex() == 0;
    }

    /** Returns whether the intact part of the journal holds or continues {@code position}. */
    public boolean containsPosition(LogPosition position) {
        return end != null
                && position.index() <= end.lastIndex()
                && position.index() >= buildEpochTable().getBaseIndex()
                && buildEpochTable().getEpochAt(position.index()) == position.epoch();
    }

    private boolean isLastSegmentLost() {
        long nextNumber = listing.getLastStartedNumber() + 1;
        return listing.damagedNumbers().stream().anyMatch(number -> number >= nextNumber)
                || (!listing.spareNumbers().isEmpty() && listing.spareNumbers().get(0) != nextNumber);
    }

    /** Sets aside the files that are not part of the journal, creates it if none is left, and returns the result. */
    public JournalScan repair(StorageOptions options) {
        listing.damagedNumbers().forEach(this::quarantineSegment);
        listing.started()
                .subList(0, listing.started().size() - segments.size())
                .forEach(segment -> quarantineSegment(segment.getNumber()));
        if (end == null || isLastSegmentLost()) {
            listing.spareNumbers().forEach(number -> disk.delete(SegmentNames.getName(number)));
        }
        // In a directory restored from a live copy, these could hold blocks with a segment number yet to be used.
        disk.list(SegmentNames.UNUSED_PREFIX).forEach(disk::delete);
        disk.syncDirectory();
        if (end != null) {
            return this;
        }
        JournalStore.format(disk, identity, options);
        return read(disk, identity);
    }

    private void quarantineSegment(long number) {
        String name = SegmentNames.getQuarantinedName(number);
        LOG.warn("{} is damaged or precedes a lost segment; renaming it to {}", SegmentNames.getName(number), name);
        disk.rename(SegmentNames.getName(number), name);
    }

    EpochTable buildEpochTable() {
        EpochTable epochs = new EpochTable(segments.get(0).getHeader().previous());
        for (Segment segment : segments.subList(1, segments.size())) {
            SegmentHeader header = segment.getHeader();
            if (header.keptIndex() == header.previous().index() && header.keptIndex() > epochs.getBaseIndex()) {
                epochs.addStarts(header.epochStarts());
                epochs.truncateAfter(header.keptIndex());
            } else {
                epochs.resetTo(header.previous());
            }
        }
        epochs.addStarts(getEnd().epochStarts());
        return epochs;
    }

    ReplicaIdentity getIdentity() {
        return identity;
    }

    List<Segment> getSegments() {
        return segments;
    }

    SegmentEnd getEnd() {
        return Objects.requireNonNull(end, "The journal has no segment");
    }
}
