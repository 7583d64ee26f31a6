package com.rakestone.engine.strategy;

import static com.rakestone.engine.state.GroupTable.BULK_CANCEL_STRATEGY_ID;

import com.rakestone.engine.order.BulkCancels;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.HeldRequestTable;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.sbe.CancelAllEntryDecoder;
import com.rakestone.protocol.sbe.DeadlineOrderEntryDecoder;
import com.rakestone.protocol.sbe.NewOrderEntryDecoder;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Continues the unfinished bulk cancels, and keeps a strategy's later requests in order behind its own: those
 * from the first order that could trade with an order that is still to be canceled.
 */
public final class HeldRequests {
    private static final int MAX_RELEASES_PER_STEP = 512;

    /** More than one, so that a queue empties at any request rate. */
    private static final int RELEASES_PER_ARRIVAL = 2;

    private final GroupTable group;
    private final StrategyTable strategies;
    private final PositionTable positions;
    private final HeldRequestTable queues;
    private final BulkCancels bulkCancels;
    private final Consumer<DirectBuffer> requestProcessor;
    private final UnsafeBuffer frame = new UnsafeBuffer(new byte[HeldRequestTable.FRAME_LENGTH]);

    /** Every request starts with the fields of a cancel-all. */
    private final CancelAllEntryDecoder fields = new CancelAllEntryDecoder();

    private final RequestEntry order = new RequestEntry();

    /** {@code requestProcessor} applies the released entry at the start of its buffer. */
    public HeldRequests(
            GroupTable group,
            StrategyTable strategies,
            PositionTable positions,
            HeldRequestTable queues,
            BulkCancels bulkCancels,
            Consumer<DirectBuffer> requestProcessor) {
        this.requestProcessor = requestProcessor;
        this.group = group;
        this.strategies = strategies;
        this.positions = positions;
        this.queues = queues;
        this.bulkCancels = bulkCancels;
    }

    public boolean hasPendingWork() {
        return group.isSet(GroupTable.BULK_CANCEL_COUNT) || queues.size() > 0;
    }

    public boolean mayHoldRequests() {
        return queues.size() > 0 || group.isSet(GroupTable.BULK_CANCEL_COUNT);
    }

    /** Returns false, with no effect, if the caller must apply the request. */
    public boolean tryHoldRequest(DirectBuffer buffer, int frameOffset) {
        if (!mayHoldRequests()) {
            return false;
        }
        fields.wrap(buffer, frameOffset + Frame.HEADER_LENGTH, CancelAllEntryDecoder.BLOCK_LENGTH, 0);
        int strategyId = fields.strategyId();
        if (!strategies.isCurrentLogon(strategyId, fields.logonNumber()) || !isHeld(strategyId)) {
            return false;
        }
        frame.setMemory(0, frame.capacity(), (byte) 0);
        frame.putBytes(0, buffer, frameOffset, Frame.getFrameLength(buffer, frameOffset));
        if (!queues.hasRequests(strategyId) && !mayCrossWorkingOrder()) {
            return false;
        }
        queues.appendRequest(strategyId, frame);
        releaseRequests(strategyId, RELEASES_PER_ARRIVAL);
        if (queues.size() > HeldRequestTable.MAX_ROW_COUNT) {
            takeStep();
        }
        return true;
    }

    /** Serves one strategy, round-robin. */
    public void takeStep() {
        if (!hasPendingWork()) {
            return;
        }
        int strategyId = group.getInt(BULK_CANCEL_STRATEGY_ID);
        do {
            strategyId = (strategyId + 1) % strategies.getRowLimit();
        } while (!bulkCancels.isPending(strategyId) && !queues.hasRequests(strategyId));
        group.set(BULK_CANCEL_STRATEGY_ID, strategyId);
        bulkCancels.continueCancel(strategyId);
        releaseRequests(strategyId, MAX_RELEASES_PER_STEP);
    }

    private boolean isHeld(int strategyId) {
        return isBlocked(strategyId) || queues.hasRequests(strategyId);
    }

    private boolean isBlocked(int strategyId) {
        return bulkCancels.isPending(strategyId);
    }

    /** Returns whether {@link #frame} is a new order whose account has working quantity on the other side of its symbol. */
    private boolean mayCrossWorkingOrder() {
        int type = Frame.getType(frame, 0);
        if (type != NewOrderEntryDecoder.TEMPLATE_ID && type != DeadlineOrderEntryDecoder.TEMPLATE_ID) {
            return false;
        }
        order.decodeNewOrder(frame.byteArray(), Frame.HEADER_LENGTH);
        return order.accountId >= 0
                && positions.isSet(
                        positions.findRow(order.accountId, OrderTerms.getSymbolId(order.attributes)),
                        OrderTerms.isSell(order.attributes) ? PositionTable.WORKING_BUYS : PositionTable.WORKING_SELLS);
    }

    private void releaseRequests(int strategyId, int maxCount) {
        for (int count = 0; count < maxCount && queues.hasRequests(strategyId) && !isBlocked(strategyId); count++) {
            queues.removeOldestRequest(strategyId, frame.byteArray());
            requestProcessor.accept(frame);
        }
    }
}
