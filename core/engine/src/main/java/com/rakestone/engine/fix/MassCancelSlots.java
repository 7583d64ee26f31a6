package com.rakestone.engine.fix;

import static com.rakestone.engine.fix.SequencedSessionTable.MASS_CANCEL_SLOT;

import com.rakestone.engine.api.OutboundQueue.Phase;
import com.rakestone.engine.order.MassCancels;
import com.rakestone.protocol.OutboundMessage;

/** Gives slots to the {@link MassCancels} of FIX sessions. A resend gap-fills such a slot, like a session message. */
final class MassCancelSlots {
    private final MassCancels massCancels;
    private final SequencedSessionTable layers;
    private final Slots slots;

    MassCancelSlots(FixServices fix, Slots slots) {
        this.slots = slots;
        massCancels = fix.services.massCancels();
        layers = fix.sequencedSessions;
    }

    /** Drops the session's first request without a slot if the venue has already canceled its order. */
    boolean tryDropCancel(int sessionId, int request) {
        boolean isObsolete = isWaitingBulkCancel(sessionId, request) && massCancels.isObsoleteCancel(request);
        if (isObsolete) {
            massCancels.dropCancel(sessionId, request);
        }
        return isObsolete;
    }

    /** Returns whether the session's first request without a slot must wait for a mass cancel, which it may start. */
    boolean pollMassCancel(int sessionId, int request) {
        if (!isWaitingBulkCancel(sessionId, request) || layers.getPhase(sessionId) != Phase.OPEN) {
            return false;
        }
        checkConfirmation(sessionId);
        if (massCancels.isAwaitingVenue(sessionId)) {
            return true;
        }
        int target = massCancels.pollMassCancel(sessionId, request);
        if (target != MassCancels.NONE) {
            sendMassCancel(sessionId, target);
        }
        return target != MassCancels.NONE;
    }

    /** Applies the timer of an open session. */
    void applyTimer(int sessionId) {
        checkConfirmation(sessionId);
        if (massCancels.pollFirmCancel(sessionId)) {
            sendMassCancel(sessionId, MassCancels.WHOLE_SESSION);
        }
    }

    private void checkConfirmation(int sessionId) {
        if (layers.get(sessionId, SequencedSessionTable.CONFIRMED_SLOT) >= layers.get(sessionId, MASS_CANCEL_SLOT)) {
            massCancels.recordProcessing(sessionId);
        }
    }

    private void sendMassCancel(int sessionId, int target) {
        assignMassCancel(sessionId, target);
        // An OrderMassCancelReport is optional, and precedes the orders' reports at some venues.
        slots.sendTestRequest(sessionId);
    }

    /** Also ends the orders that a restore has lost. No answer proves that, so the operator still confirms it. */
    void cancelRestoredSession(int sessionId) {
        if (massCancels.canCancelSession(sessionId)) {
            assignMassCancel(sessionId, MassCancels.WHOLE_SESSION);
        }
    }

    private void assignMassCancel(int sessionId, int target) {
        layers.set(sessionId, MASS_CANCEL_SLOT, layers.get(sessionId, SequencedSessionTable.NEXT_SLOT));
        slots.assignSlot(
                sessionId, OutboundMessage.Type.MASS_CANCEL, target == MassCancels.WHOLE_SESSION ? 0 : target + 1L);
    }

    /** Returns whether the venue has rejected the latest mass cancel. */
    boolean tryApplyReject(int sessionId, long slot) {
        boolean isMassCancel = slot != 0 && slot == layers.get(sessionId, MASS_CANCEL_SLOT);
        if (isMassCancel) {
            massCancels.recordRefusal(sessionId);
        }
        return isMassCancel;
    }

    /** After a cold start or a break, a request without a slot may have been sent. */
    private boolean isWaitingBulkCancel(int sessionId, int request) {
        return massCancels.isBulkCancel(request)
                && massCancels.isEnabled(sessionId)
                && slots.isSlotHistoryComplete(sessionId);
    }
}
