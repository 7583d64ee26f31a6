package com.rakestone.gateway.strategy;

import org.agrona.collections.IntArrayQueue;

/**
 * Gives one logon an equal share of the pipeline, and denies what exceeds it. Requests that may trade count against the
 * {@link InFlightLimit}. Denials cost a fraction of that, and count against one limit for the whole stage, so they
 * neither take a strategy's share nor enlarge it. See journal/overload.md.
 */
final class AdmissionWindow {
    /** A logon whose backlog is younger than this fraction of the maximum age has not filled the stage's memory. */
    private static final int FULL_BACKLOG_AGE_DIVISOR = 5;

    /** An overloaded logon's orders wait for at most this fraction of the maximum age: 40 ms by default. */
    private static final int OVERLOAD_WAIT_DIVISOR = 25;

    /** Shedding in fewer ticks only shows that a burst has exceeded the send window. */
    private static final int MIN_SHED_TICK_COUNT = 4;

    /** Covers the network round trip and the client's delay between the answer to one run and the next run. */
    private static final int MAX_IDLE_TICK_COUNT = 2;

    /**
     * Denials delay every answer, so a logon that causes none gets one more request in flight for this many of them. Only
     * their excess over the stage's other requests counts, which bounds the extra requests of all logons together.
     */
    private static final int DENIALS_PER_EXTRA_REQUEST = 16;

    private static final int TRADE = 0;
    private static final int DENIAL = 1;

    private final StageState stage;
    private final LogonScope scope;

    /** The kind of each unanswered request. An answer removes the oldest, which keeps both counts bounded. */
    private final IntArrayQueue inFlightKinds = new IntArrayQueue();

    private final SendWindow sendWindow = new SendWindow();
    private final DrainRate drainRate = new DrainRate();

    private int tradeCount;
    private int answerCountSinceTick;
    private boolean hasShedRunSinceTick;
    private long shedTickCount;

    /** The answers until that of the newest shed run. A client sends its next run only after that one. */
    private int answerCountUntilRun;

    /** The consecutive ticks in which no run can have been unanswered. */
    private long idleTickCount;

    /** Set from the denial of an order until none has been denied for the maximum age. */
    private boolean isDenying;

    /** Set once the backlog is known not to drain. It ends with {@link #isDenying}. */
    private boolean isOverloaded;

    private long lastDenialTimeNs;

    /** The last tick that followed neither a backlog nor a denial. A backlog in the client shows only as denials. */
    private long lastNormalTickTimeNs;

    private long lastTickTimeNs;

    AdmissionWindow(StageState stage, LogonScope scope) {
        this.stage = stage;
        this.scope = scope;
        lastDenialTimeNs = stage.cycleTimeNs;
        lastNormalTickTimeNs = stage.cycleTimeNs;
        lastTickTimeNs = stage.cycleTimeNs;
    }

    boolean hasCapacity(Request request) {
        int excessDenialCount = Math.max(0, stage.inFlightDenialCount - stage.inFlightTradeCount);
        int extraCount = isDenying ? 0 : excessDenialCount / DENIALS_PER_EXTRA_REQUEST;
        return isDenial(request)
                ? hasDenialCapacity()
                : tradeCount < stage.inFlightLimit.getLimit(stage.inFlightTradeCount) + extraCount;
    }

    void appendRequest(Request request) {
        stage.maxAdmittedAgeNs = Math.max(stage.maxAdmittedAgeNs, stage.cycleTimeNs - request.creationTimeNs);
        boolean isDenial = isDenial(request);
        if (isDenial && request.canExpire()) {
            appendExpiredRequest(request);
        } else {
            stage.journal.appendRequest(scope, request);
        }
        inFlightKinds.addInt(isDenial ? DENIAL : TRADE);
        if (request.isShedRun()) {
            hasShedRunSinceTick = true;
            answerCountUntilRun = inFlightKinds.size();
        }
        tradeCount += isDenial ? 0 : 1;
        stage.inFlightTradeCount += isDenial ? 0 : 1;
        stage.inFlightDenialCount += isDenial ? 1 : 0;
    }

    void onAnswer() {
        answerCountSinceTick++;
        answerCountUntilRun = Math.max(0, answerCountUntilRun - 1);
        int kind = inFlightKinds.pollInt();
        tradeCount -= kind == TRADE ? 1 : 0;
        stage.inFlightTradeCount -= kind == TRADE ? 1 : 0;
        stage.inFlightDenialCount -= kind == DENIAL ? 1 : 0;
    }

    /**
     * A backlog that has lasted for the maximum age and loses orders will not drain. Keeping it would make every admitted
     * order as old as the limit allows.
     *
     * @return the send window for the client: 0 for none
     */
    int updateOverload(boolean hasBacklog, boolean isSocketDrained) {
        boolean mayAwaitRun = hasShedRunSinceTick || answerCountUntilRun > 0 || hasBacklog;
        idleTickCount = mayAwaitRun ? 0 : idleTickCount + 1;
        shedTickCount = idleTickCount > MAX_IDLE_TICK_COUNT ? 0 : shedTickCount + (hasShedRunSinceTick ? 1 : 0);
        if (hasShedRunSinceTick && shedTickCount >= MIN_SHED_TICK_COUNT) {
            lastDenialTimeNs = stage.cycleTimeNs;
        }
        if (!hasBacklog && lastDenialTimeNs - lastTickTimeNs <= 0) {
            lastNormalTickTimeNs = stage.cycleTimeNs;
        }
        lastTickTimeNs = stage.cycleTimeNs;
        isDenying &= stage.cycleTimeNs - lastDenialTimeNs <= stage.maxOrderAgeNs;
        isOverloaded = isDenying && (isOverloaded || stage.cycleTimeNs - lastNormalTickTimeNs > stage.maxOrderAgeNs);
        // A new primary starts slowly, so its first ticks do not predict how fast the takeover's backlog drains.
        drainRate.addTick(answerCountSinceTick, hasBacklog && !stage.isEpochYoungerThanMaxOrderAge());
        int requestCount = updateSendWindow(hasBacklog || !isSocketDrained);
        answerCountSinceTick = 0;
        hasShedRunSinceTick = false;
        return requestCount;
    }

    /** The stage then holds more requests than it can journal within the maximum age. */
    void onBacklogFull() {
        if (stage.cycleTimeNs - lastNormalTickTimeNs > stage.maxOrderAgeNs / FULL_BACKLOG_AGE_DIVISOR) {
            beginOverload();
        }
    }

    /** The client has exceeded what can be answered within the maximum age, and is still sending. */
    void onShedRunRead() {
        if (!isOverloaded && drainRate.isMeasured()) {
            beginOverload();
        }
    }

    void close() {
        stage.inFlightDenialCount -= inFlightKinds.size() - tradeCount;
        stage.inFlightTradeCount -= tradeCount;
        inFlightKinds.clear();
        tradeCount = 0;
    }

    private void beginOverload() {
        isDenying = true;
        isOverloaded = true;
        lastDenialTimeNs = stage.cycleTimeNs;
    }

    /**
     * A logon that only has a backlog gets what can be answered within the maximum age. Further orders would be denied one
     * by one, and would keep its cancels in the socket.
     */
    private int updateSendWindow(boolean hasQueuedRequests) {
        if (isOverloaded) {
            return sendWindow.updateRequestCount(answerCountSinceTick, hasQueuedRequests, hasShedRunSinceTick);
        }
        sendWindow.reset();
        return drainRate.isMeasured() && stage.maxOrderAgeNs != Long.MAX_VALUE
                ? (int) (SendWindow.MIN_REQUEST_COUNT + drainRate.estimateAnswerCount(stage.maxOrderAgeNs))
                : 0;
    }

    private boolean hasDenialCapacity() {
        return stage.inFlightDenialCount < stage.maxInFlightDenials;
    }

    /** While orders are denied, most cancels name a denied order. One may not, so it can use either window. */
    private boolean isDenial(Request request) {
        return request.canExpire()
                ? isTooOld(request)
                        || (isOverloaded
                                && stage.cycleTimeNs - request.readTimeNs > stage.maxOrderAgeNs / OVERLOAD_WAIT_DIVISOR)
                : isDenying && request.isCancel() && hasDenialCapacity();
    }

    private boolean isTooOld(Request request) {
        return stage.cycleTimeNs - request.creationTimeNs > stage.maxOrderAgeNs;
    }

    private void appendExpiredRequest(Request request) {
        long maxAgeNs = isTooOld(request) ? stage.maxOrderAgeNs : stage.maxOrderAgeNs / OVERLOAD_WAIT_DIVISOR;
        long ageNs = stage.cycleTimeNs - Math.min(request.creationTimeNs, request.readTimeNs);
        stage.journal.appendExpiredRequest(scope, request, ageNs, maxAgeNs);
        isDenying = true;
        lastDenialTimeNs = stage.cycleTimeNs;
    }
}
