package com.rakestone.engine;

import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.BatchHeaderEncoder;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/**
 * Writes the entries of a {@link SyntheticLoad} as consecutive batches, for the gateway's EngineStageBenchmark.
 * Arguments: the file, the entry count, the working order count, and {@code INCREASING} or {@code RANDOM} IDs.
 */
final class SyntheticJournal implements SyntheticLoad.BatchListener {
    /** The mean in a cluster at the peak rate. */
    private static final int ENTRIES_PER_BATCH = 7;

    private static final int OLD_ORDER_PERCENT = 90;

    private final ExpandableArrayBuffer batches = new ExpandableArrayBuffer();
    private final BatchHeaderEncoder header = new BatchHeaderEncoder();
    private int batchesLength;
    private long lastIndex;

    private enum IdPattern {
        INCREASING,
        RANDOM
    }

    private SyntheticJournal() {}

    public static void main(String[] arguments) throws IOException {
        SyntheticJournal journal = new SyntheticJournal();
        boolean hasRandomIds = IdPattern.valueOf(arguments[3]) == IdPattern.RANDOM;
        SyntheticLoad load = new SyntheticLoad(Integer.parseInt(arguments[2]), hasRandomIds, journal);
        while (journal.lastIndex < Long.parseLong(arguments[1])) {
            load.runBatches(1, OLD_ORDER_PERCENT);
        }
        try (OutputStream output = Files.newOutputStream(Path.of(arguments[0]))) {
            output.write(journal.batches.byteArray(), 0, journal.batchesLength);
        }
    }

    @Override
    public void onBatch(long journalTimeNs, DirectBuffer entries, int length) {
        int offset = 0;
        while (offset < length) {
            int firstOffset = offset;
            int entryCount = 0;
            for (; entryCount < ENTRIES_PER_BATCH && offset < length; entryCount++) {
                offset += Frame.getFrameLength(entries, offset);
            }
            int batchLength = BatchHeaderEncoder.BLOCK_LENGTH + offset - firstOffset;
            header.wrap(batches, batchesLength)
                    .batchLength(batchLength)
                    .epoch(1)
                    .firstIndex(lastIndex + 1)
                    .journalTimeNs(journalTimeNs)
                    .wallClockTimeNs(journalTimeNs)
                    .entryCount(entryCount);
            batches.putBytes(header.limit(), entries, firstOffset, offset - firstOffset);
            batchesLength += batchLength;
            lastIndex += entryCount;
        }
    }
}
