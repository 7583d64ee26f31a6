package com.rakestone.storage.journal;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.agrona.BitUtil;
import org.agrona.CloseHelper;
import org.agrona.concurrent.Agent;

/** The background agent that reads segments for the cursors that are behind the in-memory tail. */
final class Prefetcher implements Agent, AutoCloseable {
    private static final int BATCHES_PER_CHANNEL = 8;

    private final JournalContext context;

    /** Appended to by the replication thread. */
    private final List<PrefetchReader> readers = new CopyOnWriteArrayList<>();

    Prefetcher(JournalContext context) {
        this.context = context;
    }

    PrefetchChannel openChannel(boolean isPinOptional) {
        int ringLength = BATCHES_PER_CHANNEL
                * BitUtil.findNextPositivePowerOfTwo(context.options().getMaxBatchLength());
        PrefetchChannel channel = new PrefetchChannel(
                new JournalRing(ByteBuffer.allocate(ringLength)),
                context.wakeups().background(),
                isPinOptional);
        readers.add(new PrefetchReader(context, channel));
        return channel;
    }

    /** Replication thread: discards everything prefetched, because a truncation may have removed it. */
    void cancelRequests() {
        for (PrefetchReader reader : readers) {
            reader.getChannel().cancelRequest();
        }
    }

    /** Any thread: returns the lowest index that a cursor is at. */
    long getPinnedIndex(boolean includesOptionalPins) {
        long pinnedIndex = Long.MAX_VALUE;
        for (PrefetchReader reader : readers) {
            if (includesOptionalPins || !reader.getChannel().isPinOptional) {
                pinnedIndex = Math.min(pinnedIndex, reader.getChannel().getPinnedIndex());
            }
        }
        return pinnedIndex;
    }

    @Override
    public int doWork() {
        int workCount = 0;
        for (int i = 0; i < readers.size(); i++) {
            workCount += readers.get(i).prefetchBatches() ? 1 : 0;
        }
        return workCount;
    }

    @Override
    public String roleName() {
        return "journal-prefetcher";
    }

    @Override
    public void close() {
        CloseHelper.closeAll(readers);
    }
}
