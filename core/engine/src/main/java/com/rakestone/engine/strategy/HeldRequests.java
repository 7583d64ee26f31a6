package com.rakestone.engine.strategy;

import static com.rakestone.engine.state.GroupTable.BULK_CANCEL_STRATEGY_ID;

import com.rakestone.engine.order.BulkCancels;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.HeldRequestTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.CancelAllEntryDecoder;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Continues the unfinished bulk cancels, and keeps a strategy's later requests in order behind its own: those from the first
 * order or replace that could trade with an order that is still to be canceled, until {@link CrossingOrders} has canceled it.
 */
public final class HeldRequests {
    private static final int MAX_RELEASES_PER_STEP = 512;

    /** A strategy without orders takes none of a step's budget of cancels. */
    private static final int MAX_STRATEGIES_PER_STEP = 256;

    /** More than one, so that a queue empties at any request rate. */
    private static final int RELEASES_PER_ARRIVAL = 2;

    private final GroupTable group;
    private final StrategyTable strategies;
    private final CrossingOrders crossingOrders;
    private final HeldRequestTable queues;
    private final BulkCancels bulkCancels;
    private final Consumer<DirectBuffer> requestProcessor;
    private final UnsafeBuffer frame = new UnsafeBuffer(new byte[HeldRequestTable.FRAME_LENGTH]);

    /** Every request starts with the fields of a cancel-all. */
    private final CancelAllEntryDecoder fields = new CancelAllEntryDecoder();

    /** {@code requestProcessor} applies the released entry at the start of its buffer. */
    public HeldRequests(
            State state, BulkCancels bulkCancels, RequestHandler requests, Consumer<DirectBuffer> requestProcessor) {
        this.requestProcessor = requestProcessor;
        this.bulkCancels = bulkCancels;
        group = state.group;
        strategies = state.strategies;
        queues = state.heldRequests;
        crossingOrders = new CrossingOrders(state, bulkCancels, requests);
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
        if (!strategies.isCurrentLogon(strategyId, fields.logonNumber()) || !hasWork(strategyId)) {
            return false;
        }
        frame.setMemory(0, frame.capacity(), (byte) 0);
        frame.putBytes(0, buffer, frameOffset, Frame.getFrameLength(buffer, frameOffset));
        if (!queues.hasRequests(strategyId) && !crossingOrders.mayCrossWorkingOrder(frame)) {
            return false;
        }
        queues.appendRequest(strategyId, frame);
        releaseRequests(strategyId, RELEASES_PER_ARRIVAL);
        if (queues.isOverfull()) {
            takeStep();
        }
        return true;
    }

    /** Serves the strategies round-robin, until one needs a further step. */
    public void takeStep() {
        int releaseCount = 0;
        for (int count = 0; count < MAX_STRATEGIES_PER_STEP && hasPendingWork(); count++) {
            int strategyId = selectNextStrategy();
            bulkCancels.continueCancel(strategyId);
            if (bulkCancels.isPending(strategyId) && queues.hasRequests(strategyId)) {
                crossingOrders.continueSearch(strategyId);
            }
            releaseCount += releaseRequests(strategyId, MAX_RELEASES_PER_STEP - releaseCount);
            if (hasWork(strategyId)) {
                return;
            }
        }
    }

    private int selectNextStrategy() {
        int strategyId = group.getInt(BULK_CANCEL_STRATEGY_ID);
        do {
            strategyId = (strategyId + 1) % strategies.getRowLimit();
        } while (!hasWork(strategyId));
        group.set(BULK_CANCEL_STRATEGY_ID, strategyId);
        return strategyId;
    }

    private boolean hasWork(int strategyId) {
        return bulkCancels.isPending(strategyId) || queues.hasRequests(strategyId);
    }

    /** Returns the number of released requests. */
    private int releaseRequests(int strategyId, int maxCount) {
        int count = 0;
        for (; count < maxCount && queues.hasRequests(strategyId) && !isBlocked(strategyId); count++) {
            crossingOrders.onOldestRequestReleased(strategyId);
            queues.removeOldestRequest(strategyId, frame.byteArray());
            requestProcessor.accept(frame);
        }
        return count;
    }

    private boolean isBlocked(int strategyId) {
        return bulkCancels.isPending(strategyId) && !crossingOrders.isOldestRequestSearched(strategyId);
    }
}
