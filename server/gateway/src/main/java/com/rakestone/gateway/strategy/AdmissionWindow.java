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

    /** Shedding in fewer consecutive ticks only shows that a burst has exceeded the send window. */
    private static final int MIN_SHED_TICK_COUNT = 4;

    /** Denials delay every answer, so a logon that causes none gets one more request in flight for this many of them. */
    private static final int DENIALS_PER_EXTRA_REQUEST = 16;

    private static final int TRADE = 0;
    private static final int DENIAL = 1;

    private final StageState stage;
    private final LogonScope scope;

    /** The kind of each unanswered request. An answer removes the oldest, which keeps both counts bounded. */
    private final IntArrayQueue inFlightKinds = new IntArrayQueue();

    private final SendWindow sendWindow = new SendWindow();

    private int tradeCount;
    private int answerCountSinceTick;
    private boolean hasShedRunSinceTick;
    private long shedTickCount;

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
        int extraCount = isDenying ? 0 : stage.inFlightDenialCount / DENIALS_PER_EXTRA_REQUEST;
        return isDenial(request)
                ? stage.inFlightDenialCount < stage.maxInFlightDenials
                : tradeCount < stage.inFlightLimit.getLimit() + extraCount;
    }

    void appendRequest(Request request) {
        boolean isDenial = isDenial(request);
        if (isDenial && request.canExpire()) {
            appendExpiredRequest(request);
        } else {
            stage.journal.appendRequest(scope, request);
        }
        hasShedRunSinceTick |= request.isShedRun();
        inFlightKinds.addInt(isDenial ? DENIAL : TRADE);
        tradeCount += isDenial ? 0 : 1;
        stage.inFlightDenialCount += isDenial ? 1 : 0;
    }

    void onAnswer() {
        answerCountSinceTick++;
        int kind = inFlightKinds.pollInt();
        tradeCount -= kind == TRADE ? 1 : 0;
        stage.inFlightDenialCount -= kind == DENIAL ? 1 : 0;
    }

    /**
     * A backlog that has lasted for the maximum age and loses orders will not drain. Keeping it would make every admitted
     * order as old as the limit allows.
     *
     * @return the send window for the client: 0 for none
     */
    int updateOverload(boolean hasBacklog, boolean isSocketDrained) {
        shedTickCount = hasShedRunSinceTick ? shedTickCount + 1 : 0;
        if (shedTickCount >= MIN_SHED_TICK_COUNT) {
            lastDenialTimeNs = stage.cycleTimeNs;
        }
        if (!hasBacklog && lastDenialTimeNs - lastTickTimeNs <= 0) {
            lastNormalTickTimeNs = stage.cycleTimeNs;
        }
        lastTickTimeNs = stage.cycleTimeNs;
        isDenying &= stage.cycleTimeNs - lastDenialTimeNs <= stage.maxOrderAgeNs;
        isOverloaded = isDenying && (isOverloaded || stage.cycleTimeNs - lastNormalTickTimeNs > stage.maxOrderAgeNs);
        int requestCount = 0;
        if (isOverloaded && stage.supportsShedRuns()) {
            requestCount = sendWindow.updateRequestCount(
                    answerCountSinceTick, hasBacklog || !isSocketDrained, hasShedRunSinceTick);
        } else {
            sendWindow.reset();
        }
        answerCountSinceTick = 0;
        hasShedRunSinceTick = false;
        return requestCount;
    }

    /** The stage then holds more requests than it can journal within the maximum age. */
    void onBacklogFull() {
        if (stage.cycleTimeNs - lastNormalTickTimeNs > stage.maxOrderAgeNs / FULL_BACKLOG_AGE_DIVISOR) {
            isDenying = true;
            isOverloaded = true;
            lastDenialTimeNs = stage.cycleTimeNs;
        }
    }

    void close() {
        stage.inFlightDenialCount -= inFlightKinds.size() - tradeCount;
        inFlightKinds.clear();
        tradeCount = 0;
    }

    /** While orders are denied, most cancels name a denied order. No cancel is refused here. */
    private boolean isDenial(Request request) {
        return request.canExpire()
                ? isTooOld(request)
                        || (isOverloaded
                                && stage.cycleTimeNs - request.readTimeNs > stage.maxOrderAgeNs / OVERLOAD_WAIT_DIVISOR)
                : isDenying && request.isCancel();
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
