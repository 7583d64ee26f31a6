package com.rakestone.engine.fix;

import static com.rakestone.engine.fix.ResendRangeTable.LIMIT_SLOT;
import static com.rakestone.engine.fix.SequencedSessionTable.DEFERRED_RESEND_SLOT;
import static com.rakestone.engine.fix.SequencedSessionTable.FIRST_RESENDABLE_SLOT;
import static com.rakestone.engine.fix.SequencedSessionTable.NEXT_SLOT;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.state.EntryContext;
import java.util.concurrent.TimeUnit;

/**
 * Answers a venue's ResendRequests. A venue that crashes after executing a request, and before storing its number,
 * requests that one again. See journal/bugs/fix-resend-after-hidden-crash.md.
 */
final class Resends {
    private static final long STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    private final FixServices fix;
    private final EntryContext context;

    private final SequencedSessionTable layers;
    private final Slots slots;

    Resends(FixServices fix) {
        this.fix = fix;
        context = fix.services.context();

        layers = fix.sequencedSessions;
        slots = fix.slots;
    }

    /**
     * An unread report may show that the venue has a requested order, so that resend follows the inbound gap.
     *
     * @param endSlot the last requested slot, or a lower number for all
     */
    void applyRequest(int sessionId, long beginSlot, long endSlot) {
        long previousLimitSlot = fix.resendRanges.getValue(sessionId, LIMIT_SLOT);
        fix.resendRanges.setValue(sessionId, LIMIT_SLOT, endSlot < beginSlot ? 0 : endSlot + 1);
        // A venue may request its next range before the previous one is written, so that resend is only extended.
        boolean isNextRange = previousLimitSlot > layers.get(sessionId, SequencedSessionTable.CONFIRMED_SLOT)
                && beginSlot >= previousLimitSlot;
        if (isNextRange && layers.isSet(sessionId, DEFERRED_RESEND_SLOT)) {
            return;
        }
        if (isNextRange && layers.isSet(sessionId, SequencedSessionTable.RESEND_COUNT)) {
            extendResend(sessionId, previousLimitSlot);
            return;
        }
        if (layers.isSet(sessionId, SequencedSessionTable.GAP_END_NUMBER) && hasOrderFrom(sessionId, beginSlot)) {
            layers.set(sessionId, DEFERRED_RESEND_SLOT, beginSlot);
        } else {
            startResend(sessionId, beginSlot, false);
        }
    }

    /** A venue may close the inbound gap only after the resend. The first requested slot is then in doubt. */
    void startDeferredResend(int sessionId) {
        if (layers.isSet(sessionId, DEFERRED_RESEND_SLOT)) {
            startResend(
                    sessionId,
                    layers.get(sessionId, DEFERRED_RESEND_SLOT),
                    layers.isSet(sessionId, SequencedSessionTable.GAP_END_NUMBER));
        }
    }

    /** Follows a Heartbeat or a new report. A venue that has ignored a resent message repeats its request only on a new connection. */
    boolean pollStall(int sessionId) {
        long confirmedSlot = layers.get(sessionId, SequencedSessionTable.CONFIRMED_SLOT);
        if (!layers.isSet(sessionId, SequencedSessionTable.RESEND_COUNT)
                || confirmedSlot >= layers.get(sessionId, SequencedSessionTable.RESEND_END_SLOT)) {
            return false;
        }
        if (confirmedSlot != layers.get(sessionId, SequencedSessionTable.RESEND_PROGRESS_SLOT)
                || !layers.isSet(sessionId, SequencedSessionTable.RESEND_PROGRESS_TIME_NS)) {
            recordProgress(sessionId);
        }
        return context.journalTimeNs - layers.get(sessionId, SequencedSessionTable.RESEND_PROGRESS_TIME_NS)
                >= STALL_TIMEOUT_NS;
    }

    private void recordProgress(int sessionId) {
        layers.set(
                sessionId,
                SequencedSessionTable.RESEND_PROGRESS_SLOT,
                layers.get(sessionId, SequencedSessionTable.CONFIRMED_SLOT));
        layers.set(sessionId, SequencedSessionTable.RESEND_PROGRESS_TIME_NS, context.journalTimeNs);
    }

    private void startResend(int sessionId, long beginSlot, boolean hasUnreadReports) {
        if ((hasUnreadReports || layers.isSet(sessionId, SequencedSessionTable.MAY_HAVE_CRASHED))
                && beginSlot >= layers.get(sessionId, FIRST_RESENDABLE_SLOT)) {
            layers.set(sessionId, FIRST_RESENDABLE_SLOT, Math.min(beginSlot + 1, layers.get(sessionId, NEXT_SLOT)));
        }
        layers.set(sessionId, DEFERRED_RESEND_SLOT, 0);
        layers.add(sessionId, SequencedSessionTable.RESEND_COUNT, 1);
        layers.set(sessionId, SequencedSessionTable.RESEND_BEGIN_SLOT, beginSlot);
        extendResend(sessionId, beginSlot);
    }

    private void extendResend(int sessionId, long beginSlot) {
        if (layers.isSet(sessionId, SequencedSessionTable.HAS_NO_RESENDS)) {
            recordGapFills(sessionId, beginSlot);
        }
        recordProgress(sessionId);
        layers.set(sessionId, SequencedSessionTable.RESEND_END_SLOT, layers.get(sessionId, NEXT_SLOT));
        slots.sendTestRequest(sessionId);
    }

    private void recordGapFills(int sessionId, long beginSlot) {
        OutboundSlotTable rows = fix.outboundSlots;
        for (long slot = Math.max(beginSlot, layers.get(sessionId, SequencedSessionTable.CONFIRMED_SLOT));
                slot < layers.get(sessionId, NEXT_SLOT);
                slot++) {
            int sentRequest = fix.sentRequests.findByNumber(
                    sessionId, rows.get(slots.findRow(sessionId, slot), OutboundSlotTable.REQUEST_NUMBER));
            if (sentRequest != NO_ROW) {
                fix.sentRequests.setFlag(sentRequest, SentRequestTable.MAY_BE_GAP_FILLED, true);
            }
        }
    }

    /** Only the slots of earlier connections count, because a venue's crash ends its connection. */
    private boolean hasOrderFrom(int sessionId, long beginSlot) {
        return slots.hasOrder(sessionId, beginSlot, layers.get(sessionId, SequencedSessionTable.LOGON_SLOT));
    }
}
