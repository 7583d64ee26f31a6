package com.rakestone.engine;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.EngineOutput;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.RecordBuffer;
import com.rakestone.storage.journal.Batch;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Prints the thread CPU time that prefetching and applying take per entry, over the second half of a file that {@link
 * SyntheticJournal} wrote. Arguments: the file and the number of passes. {@link StateMachineFloor} is its lower bound.
 */
final class StateMachineBenchmark {
    /** What one sync commits at the peak rate: about 130 entries. */
    private static final int WINDOW_LENGTH = 7 << 10;

    private final RecordBuffer events = new DiscardingOutput().getEventRecords();

    /** Ignores every other call, none of which is on the order path. */
    private final EngineOutput output = (EngineOutput) Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {EngineOutput.class}, (proxy, method, arguments) -> events);

    private final Engine engine = new Engine(Capacities.DEFAULTS, new DiscardingOutput(), output);
    private final UnsafeBuffer window = new UnsafeBuffer(new byte[WINDOW_LENGTH]);
    private final Batch batch = new Batch();

    /** Each request and each report of a run counts as one entry, and has one event. */
    private long eventCount;

    private StateMachineBenchmark() {}

    public static void main(String[] arguments) {
        UnsafeBuffer journal = new UnsafeBuffer(
                IoUtil.mapExistingFile(new File(arguments[0]), "batches").load());
        for (int pass = 0; pass < Integer.parseInt(arguments[1]); pass++) {
            new StateMachineBenchmark().measureReplay(journal);
        }
    }

    private void measureReplay(UnsafeBuffer journal) {
        // Write barriers cost more on old objects, and a gateway's objects are old.
        System.gc();
        int offset = 0;
        while (offset < journal.capacity() / 2) {
            offset += applyWindow(journal, offset);
        }
        eventCount = 0;
        long timeNs = -ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        while (offset < journal.capacity()) {
            offset += applyWindow(journal, offset);
        }
        timeNs += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        System.out.printf("ns_per_entry=%d digest=%016x%n", timeNs / eventCount, engine.getDigest());
    }

    /** Returns the length of the batches applied. */
    private int applyWindow(UnsafeBuffer journal, int journalOffset) {
        byte[] bytes = window.byteArray();
        int copiedLength = Math.min(WINDOW_LENGTH, journal.capacity() - journalOffset);
        journal.getBytes(journalOffset, bytes, 0, copiedLength);
        int length = 0;
        while (length + Batch.HEADER_LENGTH <= copiedLength
                && batch.wrap(window, length).getEndOffset() <= copiedLength) {
            engine.getPrefetcher().addEntries(bytes, batch.getEntriesOffset(), batch.getLength() - Batch.HEADER_LENGTH);
            length = batch.getEndOffset();
        }
        engine.getPrefetcher().loadRows();
        for (int offset = 0; offset < length; offset = batch.getEndOffset()) {
            batch.wrap(window, offset);
            engine.beginBatch(batch.getEpoch(), batch.getJournalTimeNs(), batch.getWallClockTimeNs());
            engine.applyEntries(
                    batch.getFirstIndex(), bytes, batch.getEntriesOffset(), batch.getLength() - Batch.HEADER_LENGTH);
        }
        eventCount += events.getWordCount() / EventRecord.WORD_COUNT;
        events.removeWords(events.getWordCount());
        return length;
    }
}
