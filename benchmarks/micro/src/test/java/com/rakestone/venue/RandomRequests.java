package com.rakestone.venue;

import com.rakestone.protocol.NameTable;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Requests with random IDs, symbols and cancel targets: about 48% new orders, 45% cancels and 7% replaces. */
public final class RandomRequests {
    public final NameTable accounts = new NameTable();
    public final NameTable symbols = new NameTable();

    private static final int STRATEGY_COUNT = 60;
    private static final int SYMBOL_COUNT = 3000;
    private static final long REFERENCE_PRICE = 1_000_000;
    private static final long TICK_SIZE = 100;

    private final SplittableRandom random = new SplittableRandom(1);
    private final long[] restingIds;
    private int restingCount;

    public RandomRequests(int restingOrderCount) {
        restingIds = new long[restingOrderCount];
        IntStream.range(0, STRATEGY_COUNT).forEach(index -> accounts.intern("A" + index));
        IntStream.range(0, SYMBOL_COUNT).forEach(index -> symbols.intern("S" + index));
    }

    List<SymbolDefinition> listSymbols() {
        return IntStream.range(0, SYMBOL_COUNT)
                .mapToObj(id -> new SymbolDefinition(symbols.getName(id), REFERENCE_PRICE, TICK_SIZE, 1, 1000))
                .toList();
    }

    /** Writes a {@link RequestRecord}. One new order in 20 crosses, and one in 10 rests where it can be hit. */
    public void generateRequest(long number, long[] words, int offset) {
        int kind = RequestRecord.NEW;
        long orderId = random.nextLong() >>> 1;
        int tickCount = 1 + random.nextInt(50);
        if (restingCount == restingIds.length) {
            int index = random.nextInt(restingCount);
            orderId = restingIds[index];
            kind = random.nextInt(15) < 2 ? RequestRecord.REPLACE : RequestRecord.CANCEL;
            if (kind == RequestRecord.CANCEL) {
                restingIds[index] = restingIds[--restingCount];
            }
        } else if (random.nextInt(20) == 0) {
            tickCount = -1;
        } else {
            restingIds[restingCount++] = orderId;
        }
        int accountId = (int) (orderId % STRATEGY_COUNT);
        boolean isBuy = (orderId >>> 62) == 0;
        long attributes = OrderTerms.createAttributes(
                (int) ((orderId >>> 20) % SYMBOL_COUNT), 1, isBuy ? Side.BUY : Side.SELL, TimeInForce.DAY);
        RequestRecord.putHeader(words, offset, number, kind, 1 + accountId, 1);
        RequestRecord.putIds(
                words,
                offset,
                orderId,
                kind == RequestRecord.NEW ? orderId : random.nextLong() >>> 1,
                accountId,
                20270108);
        RequestRecord.putTerms(
                words, offset, 100, REFERENCE_PRICE + (isBuy ? -tickCount : tickCount) * TICK_SIZE, attributes);
    }
}
