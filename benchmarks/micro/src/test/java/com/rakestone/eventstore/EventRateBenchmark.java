package com.rakestone.eventstore;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventHistory;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.FileSystemDisk;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/**
 * Appends event records at a fixed rate on a real disk, while other threads look IDs up as a primary does. Arguments: an
 * empty directory, {@code increasing} or {@code random}, requests per second, the percentage of retries, and seconds.
 * A new request has two events; a retry repeats a uniformly chosen earlier request. The floor is a copy of each record.
 */
public final class EventRateBenchmark {
    private static final int DAY = 2027_01_08;
    private static final int STRATEGY_COUNT = 60;
    private static final int BATCH_REQUEST_COUNT = 512;
    private static final int LOOKUP_THREAD_COUNT = 8;
    private static final int INTERVAL_COUNT = 3;
    private static final long NANOS_PER_SECOND = 1_000_000_000;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final EventStore store;
    private final boolean hasRandomIds;
    private final int retryPercent;
    private final long[] lastSequences = new long[STRATEGY_COUNT + 1];
    private final long[] words = new long[2 * BATCH_REQUEST_COUNT * EventRecord.WORD_COUNT];
    private final long[][] floorPages = new long[STRATEGY_COUNT + 1][64 * EventRecord.WORD_COUNT];
    private final Event event = new Event();
    private final LongAdder checkedCount = new LongAdder();
    private final LongAdder retryTimeNs = new LongAdder();
    private final LongAdder newIdTimeNs = new LongAdder();
    private final LongAdder readCount = new LongAdder();
    private volatile long requestCount;

    private EventRateBenchmark(Disk disk, boolean hasRandomIds, int retryPercent) {
        this.hasRandomIds = hasRandomIds;
        this.retryPercent = retryPercent;
        store = EventStore.openEmpty(
                new EventStoreContext(disk, disk::delete, System::nanoTime, EventStoreOptions.defaults()));
        store.startDay(DAY);
    }

    public static void main(String[] arguments) throws IOException {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            failure.printStackTrace();
            System.exit(1);
        });
        int retryPercent = Integer.parseInt(arguments[3]);
        EventRateBenchmark benchmark = new EventRateBenchmark(
                FileSystemDisk.create(Path.of(arguments[0])), arguments[1].equals("random"), retryPercent);
        Thread writer = startThread(benchmark::runAgent);
        for (int index = 0; index < LOOKUP_THREAD_COUNT; index++) {
            startThread(benchmark::runLookups);
        }
        long newRequestRate = Long.parseLong(arguments[2]) * (100 - retryPercent) / 100;
        for (int interval = 0; interval < INTERVAL_COUNT; interval++) {
            benchmark.measureInterval(
                    newRequestRate, newRequestRate * Long.parseLong(arguments[4]) / INTERVAL_COUNT, writer);
        }
    }

    private static Thread startThread(Runnable task) {
        Thread thread = new Thread(task);
        thread.setDaemon(true);
        thread.start();
        return thread;
    }

    @SuppressWarnings("deprecation") // JDK 17 has no Thread.threadId.
    private void measureInterval(long rate, long count, Thread writer) throws IOException {
        long startNs = System.nanoTime();
        long writerStartNs = THREADS.getThreadCpuTime(writer.getId());
        long appendNs = 0;
        long floorNs = 0;
        for (long index = 0; index < count; index += BATCH_REQUEST_COUNT) {
            // The lookups may be 100 ms behind.
            while (!store.hasCapacity()
                    || requestCount - checkedCount.sum() > rate / 10 + LOOKUP_THREAD_COUNT * BATCH_REQUEST_COUNT
                    || System.nanoTime() - startNs < index * NANOS_PER_SECOND / rate) {
                Thread.onSpinWait();
            }
            generateBatch();
            long floorStartNs = System.nanoTime();
            copyRecords();
            long appendStartNs = System.nanoTime();
            store.appendRecords(words, 0, words.length);
            appendNs += System.nanoTime() - appendStartNs;
            floorNs += appendStartNs - floorStartNs;
            long nextCount = requestCount + BATCH_REQUEST_COUNT;
            requestCount = nextCount;
        }
        long retryCount = Math.max(1, count * retryPercent / (100 - retryPercent));
        long writtenBytes = Long.parseLong(
                Files.readAllLines(Path.of("/proc/self/io")).get(1).replace("wchar: ", ""));
        System.out.printf(
                "requests_per_s=%d append_ns_per_event=%d floor_ns=%d writer_ns_per_request=%d new_id_ns=%d retry_ns=%d"
                        + " reads_per_retry=%.2f written_bytes_per_request=%.1f%n",
                (count + retryCount) * NANOS_PER_SECOND / (System.nanoTime() - startNs),
                appendNs / (2 * count),
                floorNs / (2 * count),
                (THREADS.getThreadCpuTime(writer.getId()) - writerStartNs) / count,
                newIdTimeNs.sumThenReset() / count,
                retryPercent == 0 ? 0 : retryTimeNs.sumThenReset() / retryCount,
                (double) readCount.sumThenReset() / (double) retryCount,
                (double) writtenBytes / (double) requestCount);
    }

    /** The reports belong to the previous batch's requests, and a cancel's target is older. */
    private void generateBatch() {
        for (int index = 0; index < BATCH_REQUEST_COUNT; index++) {
            long number = requestCount + index;
            encodeEvent(index, number, event.reset(EventType.ACKED, getClientOrderId(number)));
        }
        for (int index = 0; index < BATCH_REQUEST_COUNT; index++) {
            int percentile = Math.floorMod(IdHash.mixBits(~(requestCount + index)), 100);
            long number = Math.max(0, requestCount + index - (percentile < 43 ? 20_000 : BATCH_REQUEST_COUNT));
            event.reset(EventType.ACCEPTED, getClientOrderId(number));
            if (percentile < 43) {
                event.reset(EventType.CANCELED, event.clientOrderId, Reason.CANCEL_REQUESTED).quantity = 300;
            } else if (percentile < 53) {
                event.reset(EventType.FILLED, event.clientOrderId).quantity = 300;
                event.price = 1_234_500;
                event.executionId = number;
            }
            encodeEvent(BATCH_REQUEST_COUNT + index, number, event);
        }
    }

    private void encodeEvent(int recordIndex, long requestNumber, Event next) {
        int strategyId = getStrategyId(requestNumber);
        next.sequence = ++lastSequences[strategyId];
        next.journalIndex = 2 * requestCount + recordIndex;
        next.journalTimeNs = next.journalIndex / 128 * 30_000;
        EventRecord.encodeEvent(strategyId, next, ~next.clientOrderId, words, recordIndex * EventRecord.WORD_COUNT);
    }

    private void copyRecords() {
        for (int offset = 0; offset < words.length; offset += EventRecord.WORD_COUNT) {
            int pageOffset = (int) (words[offset + EventRecord.SEQUENCE] & 63) * EventRecord.WORD_COUNT;
            System.arraycopy(
                    words,
                    offset,
                    floorPages[EventRecord.getStrategyId(words[offset])],
                    pageOffset,
                    EventRecord.WORD_COUNT);
        }
    }

    private void runAgent() {
        while (!Thread.interrupted()) {
            if (store.getAgent().doWork() == 0) {
                LockSupport.parkNanos(2_000_000);
            }
        }
    }

    private void runLookups() {
        OutcomeLookup lookup = store.createLookup();
        RandomGenerator random = new SplittableRandom();
        Event outcome = new Event();
        for (long round = 1; !Thread.interrupted(); round++) {
            while (requestCount < round * BATCH_REQUEST_COUNT * LOOKUP_THREAD_COUNT) {
                LockSupport.parkNanos(1_000_000);
            }
            long startNs = THREADS.getCurrentThreadCpuTime();
            for (int index = 0; hasRandomIds && index < BATCH_REQUEST_COUNT; index++) {
                checkLookup(lookup, random.nextLong() | Long.MIN_VALUE, outcome);
            }
            long retryStartNs = THREADS.getCurrentThreadCpuTime();
            long startReadCount = lookup.getDiskReadCount();
            for (int index = 0; index < BATCH_REQUEST_COUNT * retryPercent / (100 - retryPercent); index++) {
                checkLookup(lookup, random.nextLong(requestCount), outcome);
            }
            retryTimeNs.add(THREADS.getCurrentThreadCpuTime() - retryStartNs);
            newIdTimeNs.add(retryStartNs - startNs);
            readCount.add(lookup.getDiskReadCount() - startReadCount);
            checkedCount.add(BATCH_REQUEST_COUNT);
        }
    }

    /** A negative {@code requestNumber} has an unused ID. */
    private void checkLookup(OutcomeLookup lookup, long requestNumber, Event outcome) {
        long clientOrderId = getClientOrderId(requestNumber);
        long expectedFingerprint = requestNumber < 0 ? EventHistory.NOT_FOUND : ~clientOrderId;
        if (lookup.findOutcome(DAY, getStrategyId(requestNumber), clientOrderId, outcome) != expectedFingerprint) {
            throw new IllegalStateException("Wrong fingerprint for clientOrderId=" + clientOrderId);
        }
    }

    private long getClientOrderId(long requestNumber) {
        return hasRandomIds ? IdHash.mixBits(requestNumber + 1) >>> 1 : requestNumber + 1;
    }

    /** The strategies are skewed, and each sends four consecutive requests. */
    private static int getStrategyId(long requestNumber) {
        double uniform = (double) (IdHash.mixBits(requestNumber / 4) & 0xFFFF) / 0x10000;
        return 1 + (int) (STRATEGY_COUNT * uniform * uniform);
    }
}
