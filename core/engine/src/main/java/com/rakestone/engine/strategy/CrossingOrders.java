package com.rakestone.engine.strategy;

import static com.rakestone.engine.state.StrategyTable.NEXT_SEARCHED_ORDER;
import static com.rakestone.engine.state.StrategyTable.SEARCHED_BULK_CANCEL_NUMBER;
import static com.rakestone.engine.state.StrategyTable.SEARCHED_REQUEST_COUNT;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.order.BulkCancels;
import com.rakestone.engine.state.HeldRequestTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.sbe.DeadlineOrderEntryDecoder;
import com.rakestone.protocol.sbe.HaltScope;
import com.rakestone.protocol.sbe.NewOrderEntryDecoder;
import com.rakestone.protocol.sbe.ReplaceEntryDecoder;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Cancels first those orders of an unfinished bulk cancel that the strategy's held requests could trade with. One search of
 * the strategy's orders, in bounded steps, serves all requests that are held at its start. See journal/bulk-commands.md.
 */
final class CrossingOrders {
    private static final int MAX_REQUESTS_PER_SEARCH = 4096;

    /** Work is counted in orders and in blocks of 64 order rows. */
    private static final int MAX_WORK_PER_STEP = 65_536;

    /** A step then cancels at most as many orders as one of the bulk cancel. */
    private static final int WORK_PER_CANCEL = 16;

    private static final long NO_SIDE = 0;
    private static final long NO_PRIORITY = Long.MIN_VALUE;

    private final State state;
    private final StrategyTable strategies;
    private final OrderTable orders;
    private final BulkCancels bulkCancels;
    private final RequestHandler requests;
    private final RequestEntry request = new RequestEntry();
    private final UnsafeBuffer heldFrame = new UnsafeBuffer(new byte[HeldRequestTable.FRAME_LENGTH]);

    // Each step fills both maps from the held requests. A side is a result of toSide, and a priority is as in OwnBooks.
    private final Long2LongHashMap prioritiesBySide = new Long2LongHashMap(NO_PRIORITY);
    private final Long2LongHashMap sidesByHeldId = new Long2LongHashMap(NO_SIDE);

    CrossingOrders(State state, BulkCancels bulkCancels, RequestHandler requests) {
        this.state = state;
        this.bulkCancels = bulkCancels;
        this.requests = requests;
        strategies = state.strategies;
        orders = state.orders;
    }

    /** Returns whether {@code frame} is an order or a replace whose account has working quantity on the other side. */
    boolean mayCrossWorkingOrder(UnsafeBuffer frame) {
        return isOpposed(decodeSide(frame));
    }

    /** Returns whether a finished search covers the oldest held request. A later bulk cancel covers more orders. */
    boolean isOldestRequestSearched(int strategyId) {
        return hasSearch(strategyId) && !strategies.isSet(strategyId, NEXT_SEARCHED_ORDER);
    }

    void onOldestRequestReleased(int strategyId) {
        strategies.add(strategyId, SEARCHED_REQUEST_COUNT, hasSearch(strategyId) ? -1 : 0);
    }

    /** Starts or continues a search. The strategy must have a bulk cancel and a held request. */
    void continueSearch(int strategyId) {
        if (isOldestRequestSearched(strategyId)) {
            return;
        }
        boolean isStarted = hasSearch(strategyId);
        int requestCount = collectPriorities(
                strategyId,
                isStarted ? strategies.getInt(strategyId, SEARCHED_REQUEST_COUNT) : MAX_REQUESTS_PER_SEARCH);
        int firstOrder = isStarted ? strategies.getInt(strategyId, NEXT_SEARCHED_ORDER) : NO_ROW;
        strategies.set(strategyId, SEARCHED_REQUEST_COUNT, requestCount);
        strategies.set(
                strategyId, SEARCHED_BULK_CANCEL_NUMBER, strategies.get(strategyId, StrategyTable.BULK_CANCEL_NUMBER));
        strategies.set(
                strategyId,
                NEXT_SEARCHED_ORDER,
                prioritiesBySide.isEmpty() ? NO_ROW : cancelCrossedOrders(strategyId, firstOrder));
        prioritiesBySide.clear();
        sidesByHeldId.clear();
    }

    private boolean hasSearch(int strategyId) {
        return strategies.isSet(strategyId, SEARCHED_REQUEST_COUNT)
                && strategies.get(strategyId, SEARCHED_BULK_CANCEL_NUMBER)
                        == strategies.get(strategyId, StrategyTable.BULK_CANCEL_NUMBER);
    }

    /** Returns the number of held requests that it has read. */
    private int collectPriorities(int strategyId, int maxRequestCount) {
        int requestCount = 0;
        for (int row = state.heldRequests.getOldestRow(strategyId);
                row != NO_ROW && requestCount < maxRequestCount;
                requestCount++) {
            row = state.heldRequests.copyRequest(row, heldFrame.byteArray());
            collectPriority();
        }
        return requestCount;
    }

    private void collectPriority() {
        long side = decodeSide(heldFrame);
        if (Frame.getType(heldFrame, 0) == ReplaceEntryDecoder.TEMPLATE_ID && findTarget() != NO_ROW) {
            // The search would judge a covered order by its price before the replace.
            bulkCancels.cancelIfCovered(findTarget());
        }
        if (isOpposed(side)) {
            sidesByHeldId.putIfAbsent(request.clientOrderId, side);
            // A market or stop order states no price.
            long price = request.price
                    + state.ownBooks.getPriceOffset(state.positions.getInt((int) (side / 2), PositionTable.SYMBOL_ID));
            long priority = request.price == 0 || price <= 0 ? Long.MAX_VALUE : isSell(side) ? -price : price;
            prioritiesBySide.put(side, Math.max(priority, prioritiesBySide.get(side)));
        }
    }

    /** Returns the row at which the next step continues, or {@code NO_ROW} after the last one. */
    private int cancelCrossedOrders(int strategyId, int firstOrder) {
        int work = 0;
        for (int block = firstOrder; block < orders.getRowLimit(); block += Long.SIZE) {
            if (work++ >= MAX_WORK_PER_STEP) {
                return block;
            }
            for (long bits = state.orderScopes.matchOrders(HaltScope.STRATEGY, strategyId, block);
                    bits != 0;
                    bits &= bits - 1) {
                int order = block + Long.numberOfTrailingZeros(bits);
                work += 1 + (isCrossed(order) ? WORK_PER_CANCEL * bulkCancels.cancelIfCovered(order) : 0);
            }
        }
        return NO_ROW;
    }

    private boolean isCrossed(int order) {
        long heldPriority =
                prioritiesBySide.get(toSide(orders.getInt(order, OrderTable.POSITION), !orders.isSell(order)));
        if (heldPriority == NO_PRIORITY) {
            return false;
        }
        // An order that cannot rest has a priority of 0.
        long priority = state.ownBooks.computePriority(order);
        return priority == 0 || heldPriority >= -priority;
    }

    /** Decodes {@code frame} into {@link #request}. Returns {@link #NO_SIDE} unless it is an order or a replace. */
    private long decodeSide(UnsafeBuffer frame) {
        int type = Frame.getType(frame, 0);
        if (type == NewOrderEntryDecoder.TEMPLATE_ID || type == DeadlineOrderEntryDecoder.TEMPLATE_ID) {
            request.decodeNewOrder(frame.byteArray(), Frame.HEADER_LENGTH);
            return request.accountId < 0
                    ? NO_SIDE
                    : toSide(
                            state.positions.findRow(request.accountId, OrderTerms.getSymbolId(request.attributes)),
                            OrderTerms.isSell(request.attributes));
        }
        if (type != ReplaceEntryDecoder.TEMPLATE_ID) {
            return NO_SIDE;
        }
        request.decodeReplace(frame.byteArray(), Frame.HEADER_LENGTH);
        int order = findTarget();
        return order == NO_ROW
                ? sidesByHeldId.get(request.origClientOrderId)
                : toSide(orders.getInt(order, OrderTable.POSITION), orders.isSell(order));
    }

    /** Returns the open order that the replace in {@link #request} names, or {@code NO_ROW}. */
    private int findTarget() {
        int order = orders.findRow(
                request.strategyId, requests.resolveOrderId(request.strategyId, request.origClientOrderId));
        return orders.isSet(order, OrderTable.IS_OPEN) ? order : NO_ROW;
    }

    private boolean isOpposed(long side) {
        return state.positions.isSet(
                (int) (side / 2), isSell(side) ? PositionTable.WORKING_BUYS : PositionTable.WORKING_SELLS);
    }

    private static long toSide(int position, boolean isSell) {
        return 2L * position + (isSell ? 1 : 0);
    }

    private static boolean isSell(long side) {
        return side % 2 == 1;
    }
}
