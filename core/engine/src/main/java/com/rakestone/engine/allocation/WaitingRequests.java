package com.rakestone.engine.allocation;

import static com.rakestone.engine.state.WaitingRequestTable.ARRIVAL_INDEX;
import static com.rakestone.engine.state.WaitingRequestTable.ARRIVAL_TIME_NS;

import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.engine.state.WaitingRequestTable;
import com.rakestone.engine.table.SlotTable;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.DisconnectEntryDecoder;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Holds the orders that do not fit this group's allocation, and the requests that depend on them, for a bounded time.
 * A retry runs every check again, so a halt during the wait denies the order. A request whose logon has ended is
 * dropped unanswered like any other of that logon, and the client resends it.
 */
public final class WaitingRequests {
    /** At this size at least a quarter of the requests stop waiting. */
    static final int MAX_WAITING_COUNT = 8192;

    /**
     * Each request that stays in the queue delays the next pass by this much journal time, several times the cost of
     * its retry. Almost any entry can make a pass due, so a backlog would otherwise cost entries times queue length.
     */
    private static final long RETRY_DELAY_PER_REQUEST_NS = TimeUnit.MICROSECONDS.toNanos(5);

    /** A queue of up to this size is retried without a delay. */
    private static final int UNDELAYED_REQUEST_COUNT = 8;

    private final Allocations allocations;
    private final AllocationChecks checks;
    private final EntryContext context;
    private final GroupTable group;
    private final StrategyTable strategies;
    private final WaitingRequestTable queue;
    private final RequestProcessor processor;
    private final RequestDependencies dependencies;
    private final UnsafeBuffer frame = new UnsafeBuffer(new byte[WaitingRequestTable.FRAME_LENGTH]);

    public WaitingRequests(Allocations allocations, RequestProcessor processor) {
        AllocationContext shared = allocations.getContext();
        this.allocations = allocations;
        this.processor = processor;
        checks = allocations.getAllocationChecks();
        context = shared.entry();
        group = shared.state().group;
        strategies = shared.state().strategies;
        queue = shared.tables().waitingRequests;
        dependencies = new RequestDependencies(shared.tables().blockedIds, processor);
    }

    /** Applies a newly journaled request, or queues it. */
    public void submitRequest(DirectBuffer buffer, int frameOffset) {
        if (queue.size() >= MAX_WAITING_COUNT) {
            shrinkQueue();
        }
        dependencies.wrapRequest(buffer, frameOffset);
        checks.beginAttempt(context.index, false);
        if (!attemptRequest(buffer, frameOffset, false)) {
            frame.setMemory(0, frame.capacity(), (byte) 0);
            frame.putBytes(0, buffer, frameOffset, Frame.getFrameLength(buffer, frameOffset));
            long shorteningNs = Math.max(0, group.get(GroupTable.SHORTENED_WAIT_END_NS) - context.journalTimeNs);
            enqueueFrame(context.index, context.journalTimeNs - shorteningNs);
        }
        checks.sendRequests();
    }

    /**
     * Follows a takeover. A resent request may already have waited once, and then for the failover, so it gets half a
     * wait. The shortening then decreases with time, which keeps the queue in order of expiry.
     */
    public void shortenWaits() {
        if (group.isSet(GroupTable.HAS_SHARED_ACCOUNTS)) {
            // Every logon has ended, so this pass empties the queue.
            retryRequests(0, strategyId -> false);
            group.set(GroupTable.SHORTENED_WAIT_END_NS, context.journalTimeNs + group.getMaxAllocationWaitNs() / 2);
        }
    }

    /** Answers a strategy's waiting requests before it disconnects, so that its last cancels take effect. */
    public void expireRequests(DisconnectEntryDecoder entry) {
        if (strategies.isCurrentLogon(entry.strategyId(), entry.logonNumber())) {
            retryRequests(0, strategyId -> strategyId == entry.strategyId());
        }
    }

    /** Follows every entry except an allocation message, so that consecutive grants cost one pass over the queue. */
    public void finishEntry() {
        if (isRetryDue()) {
            allocations.fireDueTimer();
            retryRequests(0, strategyId -> false);
        }
    }

    /** Follows the last step of a bulk cancel, for which requests may be waiting. */
    public void resumeRequests() {
        if (queue.size() > 0) {
            retryRequests(0, strategyId -> false);
        }
    }

    private boolean isRetryDue() {
        return allocations.getNextTimerNs() <= context.journalTimeNs;
    }

    /** Expires the older half of the requests of each strategy that has at least half the mean number. */
    private void shrinkQueue() {
        Int2IntCounterMap countsByStrategy = new Int2IntCounterMap(0);
        for (int row = queue.getOldest(); row != SlotTable.NO_ROW; row = queue.getNext(row)) {
            queue.copyFrame(row, frame.byteArray());
            countsByStrategy.incrementAndGet(dependencies.wrapRequest(frame, 0));
        }
        int minCount = queue.size() / countsByStrategy.size() / 2;
        Int2IntCounterMap visitsByStrategy = new Int2IntCounterMap(0);
        retryRequests(0, strategyId -> {
            int count = countsByStrategy.get(strategyId);
            return count >= minCount && visitsByStrategy.getAndIncrement(strategyId) < count / 2;
        });
    }

    /** The first {@code expiredCount} requests, those of the expired strategies and the overdue ones stop waiting. */
    private void retryRequests(int expiredCount, IntPredicate isStrategyExpired) {
        dependencies.unblockAll();
        int requestCount = queue.size();
        long callerDelayNs = context.requestDelayNs;
        for (int position = 0; position < requestCount; position++) {
            int row = queue.getOldest();
            long arrivalIndex = queue.get(row, ARRIVAL_INDEX);
            long arrivalTimeNs = queue.get(row, ARRIVAL_TIME_NS);
            boolean isDeferred = queue.isSet(row, WaitingRequestTable.IS_DEFERRED);
            queue.copyFrame(row, frame.byteArray());
            queue.removeOldest();
            int strategyId = dependencies.wrapRequest(frame, 0);
            boolean isExpired = position < expiredCount
                    || isStrategyExpired.test(strategyId)
                    || context.journalTimeNs - arrivalTimeNs >= group.getMaxAllocationWaitNs();
            checks.beginAttempt(arrivalIndex, isExpired);
            context.requestDelayNs = context.journalTimeNs - arrivalTimeNs;
            if (!attemptRequest(frame, 0, isDeferred)) {
                enqueueFrame(arrivalIndex, arrivalTimeNs);
            }
        }
        context.requestDelayNs = callerDelayNs;
        queue.setNextRetryTimeNs(context.journalTimeNs
                + Math.max(0, queue.size() - UNDELAYED_REQUEST_COUNT) * RETRY_DELAY_PER_REQUEST_NS);
        allocations.discardAnswers();
        checks.sendRequests();
    }

    /** Returns false if the request must wait. */
    private boolean attemptRequest(DirectBuffer buffer, int frameOffset, boolean isDeferred) {
        if (queue.size() > 0 && dependencies.dependsOnWaitingRequest()) {
            return false;
        }
        processor.applyValidEntry(buffer, frameOffset, isDeferred);
        return !checks.isDeferred();
    }

    private void enqueueFrame(long arrivalIndex, long arrivalTimeNs) {
        int row = queue.appendRow();
        queue.set(row, ARRIVAL_INDEX, arrivalIndex);
        queue.set(row, ARRIVAL_TIME_NS, arrivalTimeNs);
        queue.setFlag(row, WaitingRequestTable.IS_DEFERRED, checks.isDeferred());
        queue.setFrame(row, frame);
        dependencies.blockDependents();
    }
}
