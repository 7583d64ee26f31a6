package com.rakestone.engine.fix;

import static com.rakestone.engine.fix.SentRequestTable.BACKOFF_COUNT;
import static com.rakestone.engine.fix.SentRequestTable.IS_REFUSED;
import static com.rakestone.engine.fix.SentRequestTable.REPEAT_COUNT;

/** Decides when the refused or unanswered cancel of an open order is repeated. */
final class CancelRetries {
    private static final long MAX_INTERVAL_MS = 30_000;

    /** A slot expires this many timeouts after the one in which it was written. */
    private static final int EXPIRY_TIMEOUT_COUNT = 2;

    private static final int MAX_REPEAT_COUNT = 7;
    private static final int MAX_BACKOFF_COUNT = (1 << MAX_REPEAT_COUNT) - 1;

    private final SentRequestTable sentRequests;
    private final SequencedSessionTable layers;
    private final Slots slots;

    CancelRetries(FixServices fix) {
        slots = fix.slots;
        sentRequests = fix.sentRequests;
        layers = fix.sequencedSessions;
    }

    /**
     * Applies one report timeout to {@code cancel}. If the venue has answered neither it nor a later request, it may
     * only be slow, and a repetition would add to its backlog. Such a cancel is repeated only as a probe, whose answer
     * shows that the others were lost.
     *
     * @return whether it was repeated as a probe
     */
    boolean expireCancel(int sessionId, int cancel, boolean mayProbe) {
        if (sentRequests.isSet(cancel, BACKOFF_COUNT)) {
            sentRequests.add(cancel, BACKOFF_COUNT, -1);
            return false;
        }
        boolean isProbe = !sentRequests.isSet(cancel, IS_REFUSED)
                && sentRequests.get(cancel, SentRequestTable.LAST_SLOT)
                        > layers.get(sessionId, SequencedSessionTable.LAST_ANSWERED_SLOT);
        if ((isProbe && !mayProbe) || !slots.hasSlotForRepeat(sessionId)) {
            return false;
        }
        long repeatCount = sentRequests.get(cancel, REPEAT_COUNT);
        sentRequests.set(cancel, BACKOFF_COUNT, Math.min((1L << repeatCount) - 1, computeMaxBackoffCount(sessionId)));
        sentRequests.set(cancel, REPEAT_COUNT, Math.min(MAX_REPEAT_COUNT, repeatCount + 1));
        repeatCancel(sessionId, cancel);
        return isProbe;
    }

    /** The venue has reported {@code cancel} as pending. */
    void postponeCancel(int sessionId, int cancel) {
        sentRequests.set(cancel, BACKOFF_COUNT, computeMaxBackoffCount(sessionId));
    }

    /** The venue has answered {@code cancel}, so it is no longer pending. */
    void endPostponement(int cancel) {
        long backoffCount = ((1L << sentRequests.get(cancel, REPEAT_COUNT)) - 1) / 2;
        sentRequests.set(cancel, BACKOFF_COUNT, Math.min(backoffCount, sentRequests.get(cancel, BACKOFF_COUNT)));
    }

    void repeatCancel(int sessionId, int cancel) {
        sentRequests.setFlag(cancel, IS_REFUSED, false);
        slots.repeatCancel(sessionId, cancel);
    }

    private long computeMaxBackoffCount(int sessionId) {
        long timeoutMs = Math.max(1, layers.get(sessionId, SequencedSessionTable.REPORT_TIMEOUT_MS));
        return Math.min(MAX_BACKOFF_COUNT, Math.max(0, MAX_INTERVAL_MS / timeoutMs - EXPIRY_TIMEOUT_COUNT));
    }
}
