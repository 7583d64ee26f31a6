package com.rakestone.engine.fix;

import static com.rakestone.engine.fix.SentRequestTable.HAS_END_CLAIM;
import static com.rakestone.engine.fix.SentRequestTable.IS_REFUSED;
import static com.rakestone.engine.fix.SentRequestTable.LAST_SLOT;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.VenueOrderStatus;

/**
 * Applies a sequenced session's answers to a cancel that has not succeeded. The gateway's own cancel
 * stays unanswered until its order ends, and {@link CancelRetries} repeats it.
 */
final class CancelRejects {
    /** The CxlRejReason "Order already in Pending Cancel or Pending Replace status". */
    private static final int ALREADY_PENDING = 3;

    private final EngineServices services;
    private final State state;
    private final OrderTable orders;
    private final SentRequestTable sentRequests;
    private final InboundMessage message;
    private final ReportBooking booking;
    private final LostRequests lostRequests;
    private final CancelRetries retries;
    private final HeldOrderTable heldOrders;
    private final Slots slots;

    CancelRejects(FixServices fix, InboundMessage message, ReportBooking booking) {
        services = fix.services;
        this.message = message;
        this.booking = booking;
        slots = fix.slots;
        state = fix.state;
        orders = state.orders;
        sentRequests = fix.sentRequests;
        lostRequests = new LostRequests(fix);
        retries = new CancelRetries(fix);
        heldOrders = fix.heldExecutions.orders;
    }

    void applyReject(int order) {
        int cancel = sentRequests.findCancel(order);
        // Some venues put the order's ID in both fields.
        boolean lacksCancelId =
                message.requestId.isStrategyId() && isVersionId(order, message.requestId.getClientOrderId());
        if (cancel == NO_ROW || !(lacksCancelId || booking.namesCancel(cancel))) {
            return;
        }
        boolean answersLastSlot =
                (lacksCancelId || booking.findNamedSlot(cancel) == sentRequests.get(cancel, LAST_SLOT))
                        && !sentRequests.isSet(cancel, IS_REFUSED);
        boolean isRepeatedClaim = answersLastSlot && sentRequests.isSet(cancel, HAS_END_CLAIM);
        // An unknown replace ID says nothing about the order. Only the last slot's version is recorded.
        boolean namesOrder =
                !orders.hasExtension(order) || (answersLastSlot && !booking.mayNameWrongVersion(cancel, order));
        if (!orders.isSet(order, OrderTable.IS_OPEN)) {
            rejectLateCancel(cancel);
        } else if (namesOrder && isUnreported(order) && showsAbsence(isRepeatedClaim)) {
            if (!booking.tryAwaitFills(order, cancel)) {
                booking.endAbsentOrder(order, cancel, true);
            }
        } else if (answersLastSlot) {
            applyLastReject(order, cancel, isRepeatedClaim);
        }
    }

    /** A session or business reject says nothing about the order. */
    void applyMessageReject(int cancel) {
        if (message.argument == sentRequests.get(cancel, LAST_SLOT)) {
            recordRefusal(cancel);
            applyRefusal(sentRequests.getOrder(cancel), cancel);
        }
    }

    void applyPendingCancel(int order) {
        int cancel = sentRequests.findCancel(order);
        if (cancel != NO_ROW && booking.namesCancel(cancel)) {
            booking.confirmRequest(cancel);
            // Such a report may have been made before a refusal.
            if (!message.isPossibleResend && !sentRequests.isSet(cancel, IS_REFUSED)) {
                retries.postponeCancel(booking.getSessionId(), cancel);
            }
        }
    }

    /** The venue has answered the cancel without ending the order, so the cancel is no longer pending. */
    void applyIneffectiveAnswer(int order) {
        int cancel = sentRequests.findCancel(order);
        if (cancel != NO_ROW) {
            retries.endPostponement(cancel);
        }
    }

    /** Repeats a refused cancel at once if the venue has answered every replace, since it may have named the wrong version. */
    void repeatAfterReplaces(int cancel) {
        int order = sentRequests.getOrder(cancel);
        if (sentRequests.isSet(cancel, IS_REFUSED)
                && orders.isSet(order, OrderTable.IS_OPEN)
                && sentRequests.findLatestId(order) == orders.getCurrentId(order)) {
            sentRequests.setFlag(cancel, HAS_END_CLAIM, false);
            retries.repeatCancel(booking.getSessionId(), cancel);
        }
    }

    private void applyLastReject(int order, int cancel, boolean isRepeatedClaim) {
        recordRefusal(cancel);
        sentRequests.setFlag(
                cancel, HAS_END_CLAIM, message.claimsOrderEnd() || message.orderStatus == VenueOrderStatus.REJECTED);
        if (slots.mayLackReports(booking.getSessionId()) && hasOtherVersion(order, cancel)) {
            tryNextVersion(order, cancel);
        } else if (booking.mayNameWrongVersion(cancel, order)) {
            repeatAfterReplaces(cancel);
        } else if (isEndProven(order, isRepeatedClaim)) {
            applyEndAtVenue(order, cancel, isRepeatedClaim);
        } else if (!isEarlierSlotPending(cancel)) {
            applyRefusal(order, cancel);
        }
    }

    private void recordRefusal(int cancel) {
        booking.confirmRequest(cancel);
        sentRequests.setFlag(cancel, IS_REFUSED, true);
        if (!isEarlierSlotPending(cancel)) {
            retries.endPostponement(cancel);
        }
    }

    private boolean hasOtherVersion(int order, int cancel) {
        long namedId = sentRequests.get(cancel, SentRequestTable.PREVIOUS_ID);
        return sentRequests.findNextPossibleId(order, namedId) != namedId;
    }

    /** After a mere refusal, the timer's repetition names the next version. */
    private void tryNextVersion(int order, int cancel) {
        sentRequests.setFlag(cancel, HAS_END_CLAIM, false);
        if (message.claimsOrderEnd()) {
            int replace = sentRequests.findReplace(order, sentRequests.get(cancel, SentRequestTable.PREVIOUS_ID));
            if (replace != NO_ROW) {
                sentRequests.setFlag(replace, IS_REFUSED, true);
            }
            retries.repeatCancel(booking.getSessionId(), cancel);
        }
    }

    /** The venue lacks the open order, although no report has ended it. */
    private void applyEndAtVenue(int order, int cancel, boolean isRepeatedClaim) {
        if (heldOrders.getFillQuantity(state, order) > 0) {
            // That fill may end the order. If it does not, the answer to the next cancel decides.
            services.lifecycle().tryCancelOrder(order, Reason.UNANSWERED_REQUEST);
            applyRefusal(order, cancel);
            return;
        }
        if (booking.tryAwaitFills(order, cancel)) {
            return;
        }
        lostRequests.rejectReplaces(booking.getSessionId(), cancel);
        // A dispute can be about fills that no report has stated, and a reject has no CumQty to end it.
        boolean mayLackFills = message.orderStatus == VenueOrderStatus.FILLED || orders.isDisputed(order);
        boolean isEndExpected = booking.isEndingOrders() || orders.getCancelReason(order) == Reason.VENUE_UNSOLICITED;
        if (!orders.isSet(order, OrderTable.IS_OPEN)) {
            // Without its replaces, the order is filled.
            applyRefusal(order, cancel);
        } else if (booking.isResynchronizing() || (isEndExpected && !mayLackFills)) {
            if (mayLackFills) {
                booking.keepUnsettledOrder(order);
            }
            booking.endAbsentOrder(order, cancel, false);
        } else {
            // The report may follow the first reject. A strategy need not send a second cancel, so the gateway does.
            services.lifecycle().tryCancelOrder(order, Reason.UNANSWERED_REQUEST);
            if (isRepeatedClaim) {
                booking.disputeOrder(order, 0, 0, "has ended at the venue without a report");
            }
            applyRefusal(order, cancel);
        }
    }

    /** A venue may not know an order that it has reported as pending, so that takes a second reject, as does a mere claim. */
    private boolean isEndProven(int order, boolean isRepeatedClaim) {
        boolean isPendingNew = sentRequests.findNewOrder(order) != NO_ROW && !message.hasFinishedStatus();
        if (message.provesOrderEnd() && !isPendingNew) {
            return true;
        }
        return isRepeatedClaim
                && message.claimsOrderEnd()
                && (booking.isResynchronizing()
                        || orders.getOpenQuantity(order) == 0
                        || (booking.isEndingOrders() && message.provesOrderEnd()));
    }

    /** The reason is optional, and some venues put the status Rejected in every reject, so it must come twice. */
    private boolean showsAbsence(boolean isRepeatedClaim) {
        return (message.reason == Reason.UNKNOWN_ORDER && !message.hasOpenStatus())
                || (isRepeatedClaim && message.orderStatus == VenueOrderStatus.REJECTED);
    }

    private boolean isEarlierSlotPending(int cancel) {
        return sentRequests.get(cancel, LAST_SLOT) != sentRequests.get(cancel, SentRequestTable.FIRST_SLOT)
                && (message.orderStatus == VenueOrderStatus.PENDING_CANCEL || message.rejectCode == ALREADY_PENDING);
    }

    private void rejectLateCancel(int cancel) {
        if (message.claimsOrderEnd()) {
            lostRequests.rejectReplaces(booking.getSessionId(), cancel);
        }
        booking.bookAnswer(cancel, EventType.CANCEL_REJECTED, booking.getReason(Reason.VENUE_REJECTED));
    }

    private void applyRefusal(int order, int cancel) {
        boolean isOpen = orders.isSet(order, OrderTable.IS_OPEN);
        if (isOpen && state.getRequestId(sentRequests.getRequest(cancel)) == 0) {
            return;
        }
        Reason intent = isOpen ? services.lifecycle().getCancelIntent(order) : Reason.NONE;
        booking.bookAnswer(cancel, EventType.CANCEL_REJECTED, booking.getReason(Reason.VENUE_REJECTED));
        if (intent != Reason.NONE) {
            services.lifecycle().tryCancelOrder(order, intent);
        } else if (isOpen) {
            // A kill that preceded version 4 has left no intent.
            services.kills().cancelIfKilled(order);
        }
    }

    private boolean isUnreported(int order) {
        int newOrder = sentRequests.findNewOrder(order);
        return newOrder != NO_ROW && !sentRequests.isSet(newOrder, SentRequestTable.HAS_REPORT);
    }

    private boolean isVersionId(int order, long clientOrderId) {
        return clientOrderId == orders.get(order, OrderTable.ORDER_ID)
                || state.replaceChainIndex.findOrder(message.strategyId, clientOrderId) == order;
    }
}
