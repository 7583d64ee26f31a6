package com.rakestone.storage.journal;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves one {@link PrefetchChannel} from the segment files. Owned by the prefetcher. */
final class PrefetchReader implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PrefetchReader.class);

    /** A replay must outrun the journal, although the agents that share its thread do I/O at the journal's rate. */
    private static final int MAX_CHUNKS_PER_CYCLE = 4;

    private final JournalContext context;
    private final PrefetchChannel channel;
    private final SegmentReader reader;
    private int requestId = -1;
    private long nextIndex;

    PrefetchReader(JournalContext context, PrefetchChannel channel) {
        this.context = context;
        this.channel = channel;
        reader = new SegmentReader(context.disk());
    }

    PrefetchChannel getChannel() {
        return channel;
    }

    /** Copies the next requested batches, and returns whether there was anything to do. */
    boolean prefetchBatches() {
        PrefetchRequest request = channel.getRequest();
        if (request == null || request.damage != null) {
            reader.close();
            return false;
        }
        if (request.id != requestId) {
            reader.close();
            requestId = request.id;
            nextIndex = request.firstIndex;
        }
        // The limit is read before the catalog, which therefore includes every truncation below the limit.
        long limitIndex = request.limitIndex;
        if (nextIndex > limitIndex || !hasRingCapacity()) {
            return false;
        }
        SegmentRange range = context.segments().findRange(nextIndex);
        if (range == null || !openSegment(range.segment())) {
            request.damage = new JournalDamage(nextIndex - 1, "No segment holds index " + nextIndex);
        } else if (!copyBatches(Math.min(limitIndex, range.lastIndex()))) {
            LOG.warn("Cannot read index {}: {}", nextIndex, reader.describeDamage());
            request.damage = new JournalDamage(reader.getLastIndex(), reader.describeDamage());
        }
        context.wakeups().replication().run();
        return true;
    }

    private boolean openSegment(Segment segment) {
        return reader.isOpenOn(segment) || reader.openAt(segment, nextIndex);
    }

    /** Returns false if a batch through {@code lastIndex} is unreadable. */
    private boolean copyBatches(long lastIndex) {
        int copiedLength = 0;
        while (nextIndex <= lastIndex
                && copiedLength < MAX_CHUNKS_PER_CYCLE * context.disk().getChunkLength()
                && hasRingCapacity()) {
            Batch batch = reader.readBatch();
            if (batch == null) {
                return false;
            }
            if (batch.getLastIndex() >= nextIndex) {
                channel.getRing().publish(requestId, batch.getBuffer(), batch.getOffset(), batch.getLength());
                copiedLength += batch.getLength();
                nextIndex = batch.getLastIndex() + 1;
            }
        }
        return true;
    }

    private boolean hasRingCapacity() {
        return channel.getRing().hasCapacity(context.options().getMaxBatchLength());
    }

    @Override
    public void close() {
        reader.close();
    }
}
