package com.rakestone.gateway.pipeline;

import com.rakestone.protocol.RecordBuffer;
import java.util.concurrent.atomic.AtomicLongArray;
import org.agrona.BitUtil;

/** A bounded ring of fixed-length records from one thread to another. Records enter it in bulk copies. */
public final class RecordRing {
    /** Receives consecutive records. */
    @FunctionalInterface
    public interface Handler {
        void onRecords(long[] words, int startOffset, int endOffset);
    }

    // Each counter is a number of words, and has its own pair of cache lines.
    private static final int WRITTEN_SLOT = 2 * BitUtil.CACHE_LINE_LENGTH / Long.BYTES;
    private static final int CONSUMED_SLOT = 2 * WRITTEN_SLOT;

    private final AtomicLongArray counters = new AtomicLongArray(3 * WRITTEN_SLOT);
    private final int recordWordCount;
    private final long[] words;

    public RecordRing(int recordWordCount, int recordCapacity) {
        this.recordWordCount = recordWordCount;
        words = new long[recordWordCount * recordCapacity];
    }

    /** Moves as many records as fit from {@code source}. Returns whether it moved any. Producer only. */
    public boolean transferFrom(RecordBuffer source) {
        if (source.getWordCount() == 0) {
            return false;
        }
        long writtenCount = counters.getPlain(WRITTEN_SLOT);
        int freeCount = words.length - (int) (writtenCount - counters.get(CONSUMED_SLOT));
        int wordCount = Math.min(source.getWordCount(), freeCount);
        int offset = (int) (writtenCount % words.length);
        int unwrappedCount = Math.min(wordCount, words.length - offset);
        int sourceOffset = source.getStartOffset();
        System.arraycopy(source.getWords(), sourceOffset, words, offset, unwrappedCount);
        System.arraycopy(source.getWords(), sourceOffset + unwrappedCount, words, 0, wordCount - unwrappedCount);
        source.removeWords(wordCount);
        counters.setRelease(WRITTEN_SLOT, writtenCount + wordCount);
        return wordCount > 0;
    }

    /** Delivers at most {@code recordLimit} records in one call, and returns their number. Consumer only. */
    public int pollRecords(Handler handler, int recordLimit) {
        long consumedCount = counters.getPlain(CONSUMED_SLOT);
        long availableCount =
                Math.min(counters.get(WRITTEN_SLOT) - consumedCount, (long) recordLimit * recordWordCount);
        if (availableCount == 0) {
            return 0;
        }
        int offset = (int) (consumedCount % words.length);
        int wordCount = (int) Math.min(availableCount, words.length - offset);
        handler.onRecords(words, offset, offset + wordCount);
        counters.setRelease(CONSUMED_SLOT, consumedCount + wordCount);
        return wordCount / recordWordCount;
    }

    /** Returns whether the handler has returned from every record. */
    public boolean isEmpty() {
        return counters.get(CONSUMED_SLOT) == counters.get(WRITTEN_SLOT);
    }
}
