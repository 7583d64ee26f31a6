package com.rakestone.engine;

import static com.rakestone.engine.FloorJournal.ORDER_ID;
import static com.rakestone.engine.FloorJournal.PRICE;
import static com.rakestone.engine.FloorJournal.QUANTITY;
import static com.rakestone.engine.FloorJournal.getAccount;
import static com.rakestone.engine.FloorJournal.getSymbol;
import static com.rakestone.engine.FloorJournal.getType;

import java.util.stream.LongStream;

/**
 * A lower bound for {@link StateMachineBenchmark}: new orders, cancels and their answers on plain arrays, with the same
 * lookups and limit checks. It has no replaces, fills, request queues, capacities, digest or snapshots.
 */
final class StateMachineFloor {
    static final int OUTPUT_WORDS = 8;
    static final int OUTPUT_COUNT = 4096;
    static final int WINDOW_WORDS = 128 * FloorJournal.ENTRY_WORDS;

    private static final int ORDER_BITS = 21;
    private static final int ROW_WORDS = 8;
    private static final int RATE_WINDOW_LENGTH = 1 << 17;
    private static final long LIMIT = 1L << 60;

    // An order's row starts with the words of its entry.
    private static final int NEXT_ORDER = FloorJournal.ENTRY_WORDS;
    private static final int CANCEL_ID = NEXT_ORDER + 1;

    private static final int HIGHEST_ID = 0;
    private static final int NOTIONAL = 1;
    private static final int RATE = 2;
    private static final int SEQUENCE = 3;

    final long[] output = new long[OUTPUT_COUNT * OUTPUT_WORDS];
    long outputCount;

    private final long[] orders = new long[ROW_WORDS << ORDER_BITS];
    private final int[] buckets = new int[1 << ORDER_BITS];
    private final long[] workingQuantities = new long[FloorJournal.ACCOUNT_COUNT * FloorJournal.SYMBOL_COUNT * 4];
    private final long[] tickSizes =
            LongStream.generate(() -> 100).limit(FloorJournal.SYMBOL_COUNT).toArray();
    private final long[] accounts = new long[FloorJournal.ACCOUNT_COUNT * ROW_WORDS];
    private final int[] admittedAccounts = new int[RATE_WINDOW_LENGTH];
    private int admissionCount;
    private int freeOrder;
    private int lastOrder;
    /** Keeps the prefetching loads from being eliminated. */
    long loadedSum;

    void applyEntries(long[] entries, int startOffset, int endOffset) {
        long sum = 0;
        for (int entry = startOffset; entry < endOffset; entry += FloorJournal.ENTRY_WORDS) {
            if (getType(entries[entry]) == FloorJournal.NEW) {
                sum += buckets[getBucket(entries, entry)] + workingQuantities[getPosition(entries[entry])];
            } else if (getType(entries[entry]) == FloorJournal.CANCEL) {
                sum += orders[buckets[getBucket(entries, entry)]];
            }
        }
        loadedSum += sum;
        for (int entry = startOffset; entry < endOffset; entry += FloorJournal.ENTRY_WORDS) {
            int type = getType(entries[entry]);
            int order = type == FloorJournal.NEW ? admitOrder(entries, entry) : findOrder(entries, entry);
            appendOutput(entries[entry], order);
            if (type == FloorJournal.CANCEL) {
                orders[order + CANCEL_ID] = outputCount;
            } else if (type == FloorJournal.CANCELED) {
                deleteOrder(order);
            }
        }
    }

    private int admitOrder(long[] entries, int entry) {
        long header = entries[entry];
        long quantity = entries[entry + QUANTITY];
        long price = entries[entry + PRICE];
        int account = getAccount(header) * ROW_WORDS;
        int slot = admissionCount++ & (RATE_WINDOW_LENGTH - 1);
        accounts[admittedAccounts[slot] + RATE]--;
        admittedAccounts[slot] = account;
        accounts[account + NOTIONAL] += Math.multiplyExact(quantity, price);
        workingQuantities[getPosition(header)] += quantity;
        if (entries[entry + ORDER_ID] <= accounts[account + HIGHEST_ID]
                || price % tickSizes[getSymbol(header)] != 0
                || workingQuantities[getPosition(header)] > LIMIT
                || accounts[account + NOTIONAL] > LIMIT
                || ++accounts[account + RATE] > LIMIT) {
            throw new IllegalStateException("unexpected denial at offset " + entry);
        }
        accounts[account + HIGHEST_ID] = entries[entry + ORDER_ID];
        if (freeOrder == 0) {
            lastOrder += ROW_WORDS;
            freeOrder = lastOrder;
        }
        int order = freeOrder;
        freeOrder = (int) orders[order + NEXT_ORDER];
        System.arraycopy(entries, entry, orders, order, FloorJournal.ENTRY_WORDS);
        int bucket = getBucket(entries, entry);
        orders[order + NEXT_ORDER] = buckets[bucket];
        buckets[bucket] = order;
        return order;
    }

    private int findOrder(long[] entries, int entry) {
        int order = buckets[getBucket(entries, entry)];
        while (orders[order + ORDER_ID] != entries[entry + ORDER_ID]
                || getAccount(orders[order]) != getAccount(entries[entry])) {
            order = (int) orders[order + NEXT_ORDER];
        }
        return order;
    }

    private void deleteOrder(int order) {
        workingQuantities[getPosition(orders[order])] -= orders[order + QUANTITY];
        accounts[getAccount(orders[order]) * ROW_WORDS + NOTIONAL] -= orders[order + QUANTITY] * orders[order + PRICE];
        int bucket = getBucket(orders, order);
        int previous = buckets[bucket];
        if (previous == order) {
            buckets[bucket] = (int) orders[order + NEXT_ORDER];
        } else {
            while (orders[previous + NEXT_ORDER] != order) {
                previous = (int) orders[previous + NEXT_ORDER];
            }
            orders[previous + NEXT_ORDER] = orders[order + NEXT_ORDER];
        }
        orders[order + NEXT_ORDER] = freeOrder;
        freeOrder = order;
    }

    private void appendOutput(long header, int order) {
        int offset = (int) (outputCount++ & (OUTPUT_COUNT - 1)) * OUTPUT_WORDS;
        System.arraycopy(orders, order, output, offset, FloorJournal.ENTRY_WORDS);
        output[offset] = header;
        output[offset + FloorJournal.ENTRY_WORDS] = ++accounts[getAccount(header) * ROW_WORDS + SEQUENCE];
    }

    private static int getPosition(long header) {
        return (getAccount(header) * FloorJournal.SYMBOL_COUNT + getSymbol(header)) * 4;
    }

    /** Sixteen consecutive IDs share a cache line. */
    private static int getBucket(long[] words, int offset) {
        long orderId = words[offset + ORDER_ID];
        long runHash = ((orderId >>> 4) * FloorJournal.ACCOUNT_COUNT + getAccount(words[offset])) * 0x9E3779B97F4A7C15L;
        return (int) ((runHash >>> (Long.SIZE - ORDER_BITS)) ^ (orderId & 15));
    }
}
