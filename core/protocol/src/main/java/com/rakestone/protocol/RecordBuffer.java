package com.rakestone.protocol;

/** Fixed-length records that one thread appends with plain stores. It grows, so an append never fails. */
public final class RecordBuffer {
    private static final int INITIAL_RECORD_CAPACITY = 1024;

    private final int recordWordCount;
    private long[] words;
    private int startOffset;
    private int endOffset;

    public RecordBuffer(int recordWordCount) {
        this.recordWordCount = recordWordCount;
        words = new long[INITIAL_RECORD_CAPACITY * recordWordCount];
    }

    /** Appends a record with undefined content, and returns its offset. Call {@link #getWords} afterwards. */
    public int claimRecord() {
        if (endOffset == words.length) {
            reclaimSpace();
        }
        int offset = endOffset;
        endOffset = offset + recordWordCount;
        return offset;
    }

    public long[] getWords() {
        return words;
    }

    /** Returns the offset of the oldest record. */
    public int getStartOffset() {
        return startOffset;
    }

    public int getWordCount() {
        return endOffset - startOffset;
    }

    /** Removes the oldest {@code wordCount} words, which must be whole records. */
    public void removeWords(int wordCount) {
        startOffset += wordCount;
        if (startOffset == endOffset) {
            startOffset = 0;
            endOffset = 0;
        }
    }

    private void reclaimSpace() {
        long[] target = getWordCount() > words.length / 2 ? new long[2 * words.length] : words;
        System.arraycopy(words, startOffset, target, 0, getWordCount());
        words = target;
        endOffset -= startOffset;
        startOffset = 0;
    }
}
