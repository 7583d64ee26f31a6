package com.rakestone.storage.journal;

import com.rakestone.protocol.timing.Probe;
import com.rakestone.storage.LogPosition;
import com.rakestone.storage.disk.StorageException;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.Agent;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Group commit: each duty cycle makes one synced write of the batches that arrived during the previous one. It never
 * waits for more, and never creates, renames or extends a file.
 */
final class JournalWriter implements Agent, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(JournalWriter.class);
    private static final long SLOW_WRITE_THRESHOLD_MS = 50;

    private final JournalContext context;
    private final JournalRing ring;
    private final SegmentPreparer preparer;
    private final StreamingArchiver archiver;
    private final BlockBuilder block;
    private final Batch batch = new Batch();
    private final EpochTable segmentEpochs;
    private Segment segment;
    private SegmentFile file;
    private long lastIndex;
    private long lastJournalTimeNs;
    private boolean hasFailed;

    JournalWriter(
            JournalContext context,
            JournalRing ring,
            SegmentPreparer preparer,
            StreamingArchiver archiver,
            SegmentEnd end) {
        this.archiver = archiver;
        this.context = context;
        this.ring = ring;
        this.preparer = preparer;
        block = new BlockBuilder(context.disk(), context.options());
        segment = context.segments().getActive();
        segment.setReadableLength(end.length());
        segmentEpochs = new EpochTable(segment.getHeader().previous());
        segmentEpochs.addStarts(end.epochStarts());
        lastIndex = end.lastIndex();
        lastJournalTimeNs = end.journalTimeNs();
        file = new SegmentFile(context.disk(), segment.getNumber());
        file.resumeAt(end);
        archiver.onSegmentStarted(segment.getNumber(), ring.getReadPosition());
    }

    @Override
    public int doWork() {
        if (!writeQueuedRecords()) {
            return 0;
        }
        context.wakeups().replication().run();
        return 1;
    }

    /** Makes at most one write. Returns false if nothing is queued or the next segment is not prepared yet. */
    boolean writeQueuedRecords() {
        if (hasFailed) {
            throw new StorageException("An earlier write to the journal in " + context.disk() + " failed");
        }
        if (!ring.hasRecord()) {
            return false;
        }
        try {
            boolean written = writeBatches() || startNextSegment();
            ring.release();
            return written;
        } catch (RuntimeException e) {
            hasFailed = true;
            throw e;
        }
    }

    /** Returns false if the next record needs a new segment. */
    private boolean writeBatches() {
        long syncedIndex = lastIndex;
        while (ring.hasRecord() && ring.getTag() == JournalTail.BATCH_TAG && addBatch()) {
            ring.advance();
        }
        if (block.isEmpty()) {
            return false;
        }
        writeBlock(syncedIndex);
        return true;
    }

    private void writeBlock(long syncedIndex) {
        long startTimeNs = context.environment().clock().nanoTime();
        Probe.WRITE_STARTED.recordIndex(lastIndex);
        file.writeBlock(block, syncedIndex);
        Probe.SYNCED.recordIndex(lastIndex);
        segment.setReadableLength(file.getLength());
        long durationMs =
                TimeUnit.NANOSECONDS.toMillis(context.environment().clock().nanoTime() - startTimeNs);
        if (durationMs >= SLOW_WRITE_THRESHOLD_MS) {
            LOG.warn("A synced journal write took {} ms", durationMs);
        }
    }

    private boolean addBatch() {
        batch.wrap(ring.getBuffer(), ring.getBodyOffset());
        if (!block.hasCapacity(batch.getLength(), file.getRemainingLength())
                || segmentEpochs.getStartCount() >= SegmentHeader.MAX_EPOCH_STARTS) {
            return false;
        }
        block.append(batch.getBuffer(), batch.getOffset(), batch.getLength());
        segmentEpochs.recordBatch(batch.getEpoch(), batch.getFirstIndex());
        lastIndex = batch.getLastIndex();
        lastJournalTimeNs = batch.getJournalTimeNs();
        return true;
    }

    /** Returns the header of a queued truncation or reset, or else one that continues the journal. */
    private SegmentHeader takeNextHeader() {
        if (ring.getTag() == JournalTail.BATCH_TAG) {
            LogPosition last = new LogPosition(segmentEpochs.getLastEpoch(), lastIndex);
            return SegmentHeader.create(context.identity(), last, lastJournalTimeNs, lastIndex);
        }
        SegmentHeader header = SegmentHeader.decode("The write queue", ring.getBuffer(), ring.getBodyOffset());
        ring.advance();
        return header;
    }

    private boolean startNextSegment() {
        SegmentFile nextFile = preparer.pollSpare();
        if (nextFile == null) {
            return false;
        }
        SegmentHeader header = takeNextHeader().withPreviousSegment(file.getLength(), segmentEpochs.getStarts());
        file.close();
        file = nextFile;
        segment = file.writeHeader(block, header);
        context.segments().add(segment);
        archiver.onSegmentStarted(segment.getNumber(), ring.getReadPosition());
        segmentEpochs.resetTo(header.previous());
        lastIndex = header.previous().index();
        lastJournalTimeNs = header.journalTimeNs();
        return true;
    }

    @Override
    public String roleName() {
        return "journal-writer";
    }

    @Override
    public void close() {
        file.close();
    }
}
