package com.rakestone.engine;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.EngineOutput;
import com.rakestone.engine.api.OutboundCursor;
import com.rakestone.engine.api.OutboundQueue;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.RecordBuffer;
import com.rakestone.protocol.SlotRecord;
import com.rakestone.storage.journal.Batch;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/**
 * Prefetching and applying the second half of a {@link SyntheticJournal}, and copying out its venue requests.
 * The time per entry is {@code cpuTimeNs} divided by
 * {@code entryCount}. {@link StateMachineFloor} is its lower bound.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.SingleShotTime)
@OutputTimeUnit(TimeUnit.MILLISECONDS)
@Warmup(iterations = 1)
@Measurement(iterations = 3)
@Fork(value = 1, jvmArgsAppend = "-Xmx4g")
public class StateMachineBenchmark {
    /** What one sync commits at the peak rate: about 130 entries. */
    private static final int WINDOW_LENGTH = 7 << 10;

    private static final int MAX_RECORDS_PER_COPY = 64;

    /** A replica's data directory for a {@link RecordedJournal}, whose requests are not copied out; or empty. */
    @Param("")
    public String dataDirectory = "";

    @Param("12000000")
    public int journalEntryCount;

    @Param({"20000", "1000000"})
    public int workingOrderCount;

    @Param({"false", "true"})
    public boolean hasRandomIds;

    @Param
    public SyntheticProtocol protocol;

    private final RecordBuffer events = new DiscardingOutput().getEventRecords();

    /** Ignores every other call. Of those, only {@code onVenueDetails} is on the order path. */
    private final EngineOutput output = (EngineOutput) Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {EngineOutput.class}, (proxy, method, arguments) -> events);

    private final UnsafeBuffer window = new UnsafeBuffer(new byte[Batch.MAX_LENGTH]);
    private final Batch batch = new Batch();

    private final VenueQueue[] venueQueues = new VenueQueue[SyntheticLoad.SESSION_COUNT];
    private final OutboundQueue[] outboundQueues = new OutboundQueue[SyntheticLoad.SESSION_COUNT];
    private final OutboundCursor[] cursors = new OutboundCursor[SyntheticLoad.SESSION_COUNT];
    private final long[] lastNumbers = new long[SyntheticLoad.SESSION_COUNT];
    private final OutboundMessage message = new OutboundMessage();
    private final long[] slotRecords = new long[MAX_RECORDS_PER_COPY * SlotRecord.WORD_COUNT];
    private UnsafeBuffer journal;
    private Engine engine;
    private int secondHalfOffset;

    /** Each request and each report of a run counts as one entry, and has one event. */
    private long eventCount;

    @Setup
    public void generateJournal() {
        journal = dataDirectory.isEmpty()
                ? SyntheticJournal.generateBatches(journalEntryCount, workingOrderCount, hasRandomIds, protocol)
                : RecordedJournal.loadBatches(Path.of(dataDirectory));
    }

    @Setup(Level.Iteration)
    public void applyFirstHalf() {
        engine = new Engine(Capacities.DEFAULTS, new DiscardingOutput(), output);
        for (int index = 0; index < SyntheticLoad.SESSION_COUNT; index++) {
            venueQueues[index] = engine.getVenueQueue(index + 1);
            outboundQueues[index] = engine.getOutboundQueue(index + 1);
            cursors[index] = new OutboundCursor(1, 1);
            lastNumbers[index] = 0;
        }
        // Write barriers cost more on old objects, and a gateway's objects are old.
        System.gc();
        secondHalfOffset = 0;
        while (secondHalfOffset < journal.capacity() / 2) {
            secondHalfOffset += applyWindow(secondHalfOffset);
        }
        eventCount = 0;
    }

    @Benchmark
    public void applySecondHalf(ReplayTotals totals) {
        totals.startTimer();
        for (int offset = secondHalfOffset; offset < journal.capacity(); ) {
            offset += applyWindow(offset);
        }
        totals.stopTimer(eventCount);
    }

    private void copyRequests(int sessionIndex) {
        if (protocol == SyntheticProtocol.FIX) {
            OutboundCursor cursor = cursors[sessionIndex];
            OutboundQueue queue = outboundQueues[sessionIndex];
            for (boolean hasMessage = cursor.hasNextMessage(queue);
                    hasMessage;
                    hasMessage = cursor.hasFurtherMessage(queue)) {
                if (cursor.copyNextRecords(queue, MAX_RECORDS_PER_COPY, slotRecords) == 0) {
                    cursor.copyNextMessage(queue, message);
                }
            }
            return;
        }
        VenueQueue queue = venueQueues[sessionIndex];
        for (long number = queue.findNextRequestNumber(lastNumbers[sessionIndex]);
                number != VenueQueue.NO_REQUEST;
                number = queue.findNextRequestNumber(number)) {
            queue.copyRequest(number, message.getWords(), 0);
            lastNumbers[sessionIndex] = number;
        }
    }

    /** Returns the length of the batches applied. */
    private int applyWindow(int journalOffset) {
        byte[] bytes = window.byteArray();
        int copiedLength = Math.max(
                Math.min(WINDOW_LENGTH, journal.capacity() - journalOffset),
                batch.wrap(journal, journalOffset).getLength());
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
        for (int index = 0; dataDirectory.isEmpty() && index < SyntheticLoad.SESSION_COUNT; index++) {
            copyRequests(index);
        }
        eventCount += events.getWordCount() / EventRecord.WORD_COUNT;
        events.removeWords(events.getWordCount());
        return length;
    }
}
