package com.rakestone.gateway.pipeline;

import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The optional times of one chunk's records, which follow the records as a trailer: the earliest time, and then each
 * record's offset and time, by ascending offset.
 */
final class RecordTimes {
    /** What one more record can add to the trailer. */
    static final int MAX_GROWTH = 3 * Long.BYTES;

    private static final int INITIAL_WORD_COUNT = 256;

    /** Written for each record, so it must not share a cache line with the fields that the consumer polls. */
    private final PaddedInt wordCount = new PaddedInt(0);

    private long[] words = new long[0];

    void addTime(int recordOffset, long timeNs) {
        int count = wordCount.get();
        if (count + 3 > words.length) {
            words = Arrays.copyOf(words, Math.max(INITIAL_WORD_COUNT, 2 * words.length));
        }
        words[0] = count == 0 || timeNs - words[0] < 0 ? timeNs : words[0];
        count = Math.max(1, count);
        words[count] = recordOffset;
        words[count + 1] = timeNs;
        wordCount.set(count + 2);
    }

    int getLength() {
        return wordCount.get() * Long.BYTES;
    }

    /** Writes the trailer and starts that of the next chunk. Returns its length. */
    int moveTo(MutableDirectBuffer chunk, int offset) {
        int length = getLength();
        for (int index = 0; index < wordCount.get(); index++) {
            chunk.putLong(offset + index * Long.BYTES, words[index]);
        }
        wordCount.set(0);
        return length;
    }

    /** Returns {@code defaultTimeNs} if the trailer from {@code offset} to {@code endOffset} lacks the record. */
    static long findTime(DirectBuffer buffer, int offset, int endOffset, int recordOffset, long defaultTimeNs) {
        int low = 0;
        int high = (endOffset - offset) / (2 * Long.BYTES) - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            int entryOffset = offset + Long.BYTES + middle * 2 * Long.BYTES;
            long difference = buffer.getLong(entryOffset) - recordOffset;
            if (difference == 0) {
                return buffer.getLong(entryOffset + Long.BYTES);
            }
            low = difference < 0 ? middle + 1 : low;
            high = difference < 0 ? high : middle - 1;
        }
        return defaultTimeNs;
    }
}
