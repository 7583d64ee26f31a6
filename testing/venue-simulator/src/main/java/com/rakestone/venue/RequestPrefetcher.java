package com.rakestone.venue;

import com.rakestone.protocol.NameTable;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.VenueCancelOrderDecoder;
import com.rakestone.protocol.sbe.VenueNewOrderDecoder;
import com.rakestone.protocol.sbe.VenueReplaceOrderDecoder;
import com.rakestone.transport.Connection;
import com.rakestone.transport.FrameHandler;
import com.rakestone.venue.book.OrderBook;
import com.rakestone.venue.book.OrderTable;
import com.rakestone.venue.book.TradableRange;
import com.rakestone.venue.market.Market;
import com.rakestone.venue.market.VenueState;
import org.agrona.DirectBuffer;

/**
 * Loads the table entries that the next requests will need. Requests are processed one at a time, so their cache misses
 * would be serial; in the short loops here the processor overlaps them (journal/simulated-venue.md).
 */
final class RequestPrefetcher implements FrameHandler {
    private static final int BATCH_SIZE = 64;

    private final VenueNewOrderDecoder newOrder = new VenueNewOrderDecoder();
    private final VenueCancelOrderDecoder cancel = new VenueCancelOrderDecoder();
    private final VenueReplaceOrderDecoder replace = new VenueReplaceOrderDecoder();
    private final int[] orderBuckets = new int[BATCH_SIZE];
    private final int[] symbolOffsets = new int[BATCH_SIZE];
    private final int[] symbolIds = new int[BATCH_SIZE];
    private final long[] prices = new long[BATCH_SIZE];
    private final boolean[] areBuys = new boolean[BATCH_SIZE];
    private final OrderBook book;
    private final OrderTable orders;
    private final NameTable symbols;
    private final TradableRange tradableRange;
    private int sessionId;
    private int remainingFrameCount;
    private int orderCount;
    private int symbolCount;

    /** Never read. Storing the loaded values keeps the compiler from removing the loads. */
    long loadSink;

    RequestPrefetcher(VenueState state, Market market) {
        book = state.getBook();
        orders = book.getOrders();
        symbols = state.getLedger().getNames().symbols();
        tradableRange = market.getTradableRange();
    }

    /** Called before each frame is handled. At the first frame of a batch, it prefetches for the whole batch. */
    void prefetchBatch(Connection connection, int connectionSessionId) {
        if (--remainingFrameCount > 0) {
            return;
        }
        sessionId = connectionSessionId;
        orderCount = 0;
        symbolCount = 0;
        remainingFrameCount = connection.peekFrames(this, BATCH_SIZE);
        loadSink += orders.prefetchBuckets(orderBuckets, orderCount);
        for (int index = 0; index < symbolCount; index++) {
            symbolIds[index] = Math.max(0, symbols.findId(newOrder.buffer(), symbolOffsets[index]));
        }
        int tradableCount = 0;
        for (int index = 0; index < symbolCount; index++) {
            symbolIds[tradableCount] = symbolIds[index];
            tradableCount += tradableRange.containsPrice(symbolIds[index], areBuys[index], prices[index]) ? 1 : 0;
        }
        for (int index = 0; index < tradableCount; index++) {
            loadSink += book.prefetchLevels(symbolIds[index]);
        }
    }

    @Override
    public boolean onFrame(int type, DirectBuffer buffer, int offset, int length) {
        if (type == VenueNewOrderDecoder.TEMPLATE_ID && length >= VenueNewOrderDecoder.BLOCK_LENGTH) {
            newOrder.wrap(buffer, offset, length, VenueNewOrderDecoder.SCHEMA_VERSION);
            prices[symbolCount] = newOrder.price();
            areBuys[symbolCount] = newOrder.sideRaw() == Side.BUY.value();
            symbolOffsets[symbolCount++] = offset + VenueNewOrderDecoder.symbolEncodingOffset();
            addOrder(newOrder.tradingDay(), newOrder.strategyId(), newOrder.clientOrderId());
        } else if (type == VenueCancelOrderDecoder.TEMPLATE_ID && length >= VenueCancelOrderDecoder.BLOCK_LENGTH) {
            cancel.wrap(buffer, offset, length, VenueCancelOrderDecoder.SCHEMA_VERSION);
            addOrder(cancel.tradingDay(), cancel.strategyId(), cancel.orderId());
        } else if (type == VenueReplaceOrderDecoder.TEMPLATE_ID && length >= VenueReplaceOrderDecoder.BLOCK_LENGTH) {
            replace.wrap(buffer, offset, length, VenueReplaceOrderDecoder.SCHEMA_VERSION);
            addOrder(replace.tradingDay(), replace.strategyId(), replace.orderId());
        }
        return true;
    }

    private void addOrder(int tradingDay, int strategyId, long orderId) {
        orderBuckets[orderCount++] = orders.getBucket(OrderTable.packOwner(tradingDay, strategyId, sessionId), orderId);
    }
}
