package com.rakestone.ouchvenue;

import com.rakestone.config.OuchSwitches;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.venue.book.OrderTable;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.market.BernoulliSampler;
import com.rakestone.venue.market.VenueState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reports what the market does, from its ledger rows. The answer to an Enter Order or a Replace Order waits for the
 * order's first execution or for the end of matching, because only then is its Order State known.
 */
final class MatchReporter {
    private final OuchSwitches switches;
    private final double bustProbability;
    private final BernoulliSampler sampler;
    private final VenueState state;
    private final OrderTable orders;
    private final OrderDirectory directory;
    private final ReportWriter writer;
    private final OrderEditor editor;
    private final DelayedEvents events;

    /** The request that is being matched. */
    private @Nullable Request request;

    private @Nullable OuchOrder replacedOrder;
    private int sessionId;
    private boolean isAnswerDue;
    private int bookIndex = OrderTable.NO_ORDER;
    private Reason rejection = Reason.NONE;

    private long lastMatchNumber;
    private boolean isTradeBusted;

    MatchReporter(
            OuchVenueOptions options,
            BernoulliSampler sampler,
            VenueState state,
            OrderDirectory directory,
            ReportWriter writer,
            OrderEditor editor,
            DelayedEvents events) {
        this.sampler = sampler;
        this.state = state;
        this.directory = directory;
        this.writer = writer;
        this.editor = editor;
        this.events = events;
        switches = options.ouchSwitches();
        bustProbability = options.venueSwitches().bustProbability();
        orders = state.getBook().getOrders();
        state.setSharesExecutionIds(switches.sharedMatchNumbers());
    }

    /** Precedes the market's processing of a request. {@code target} is null for an Enter Order. */
    void beginRequest(int requestSessionId, Request matchedRequest, @Nullable OuchOrder target) {
        sessionId = requestSessionId;
        request = matchedRequest;
        replacedOrder = target;
        isAnswerDue = true;
        rejection = Reason.NONE;
    }

    /** Sends the answer unless the market has rejected the request. Returns the reason of that rejection, or NONE. */
    Reason endRequest() {
        Request matchedRequest = Objects.requireNonNull(request);
        if (rejection == Reason.NONE) {
            if (isAnswerDue && matchedRequest.timeInForce != Request.IOC) {
                varyAnswer(matchedRequest);
            }
            if (matchedRequest.timeInForce == Request.IOC && orders.isOpen(bookIndex)) {
                state.recordCancel(bookIndex, 0, Reason.IOC_EXPIRED);
            }
            sendDueAnswer(ReportWriter.ORDER_LIVE);
            if (orders.isOpen(bookIndex)) {
                events.drawChanges(getLiveOrder(bookIndex));
            }
        }
        request = null;
        return rejection;
    }

    /** The book does not include {@code row} yet. */
    void observeRow(LedgerRow row) {
        switch (row.getType()) {
            case ACCEPTED, REPLACED -> bookIndex = row.getOrderIndex();
            case REJECTED, REPLACE_REJECTED -> {
                isAnswerDue = false;
                rejection = row.getReason();
            }
            case FILLED -> reportFill(row);
            case CANCELED -> reportCancel(row);
            default -> {}
        }
    }

    private void reportFill(LedgerRow fill) {
        sendDueAnswer(ReportWriter.ORDER_LIVE);
        OuchOrder order = getLiveOrder(fill.getOrderIndex());
        boolean isIncoming = request != null && fill.getOrderIndex() == bookIndex;
        long matchNumber = fill.getExecutionId();
        if (matchNumber != lastMatchNumber) {
            lastMatchNumber = matchNumber;
            isTradeBusted = events.canBustTrade() && sampler.drawEvent(bustProbability);
        }
        if (isTradeBusted) {
            events.scheduleBust(order, fill);
        }
        writer.writeExecuted(order, fill.getQuantity(), fill.getPrice(), isIncoming ? 'R' : 'A', matchNumber);
    }

    private void reportCancel(LedgerRow cancel) {
        if (isAnswerDue) {
            boolean isDead =
                    cancel.getReason() != Reason.IOC_EXPIRED || sampler.drawEvent(switches.iocDeadStateProbability());
            sendDueAnswer(isDead ? ReportWriter.ORDER_DEAD : ReportWriter.ORDER_LIVE);
        }
        // An order is no longer live if another message has reported its end.
        OuchOrder order = directory.findLiveOrder(cancel.getOrderIndex());
        if (order != null) {
            writer.writeCanceled(order, cancel.getQuantity(), OrderEditor.toCancelCode(cancel.getReason()));
        }
    }

    /** May end or change an order that rests without an execution. */
    private void varyAnswer(Request accepted) {
        if (sampler.drawEvent(switches.deadStateProbability())) {
            state.recordCancel(bookIndex, 0, Reason.VENUE_UNSOLICITED);
        } else if (sampler.drawEvent(switches.changedTermsProbability())) {
            switch (sampler.random().nextInt(4)) {
                case 0 -> accepted.price = editor.improvePrice(bookIndex);
                case 1 -> lowerQuantity();
                case 2 -> accepted.timeInForce = Request.IOC;
                default -> {
                    accepted.display = 'Z';
                    accepted.options.setValue(Appendage.BBO_WEIGHT, '1');
                }
            }
        }
    }

    /** Prevented shares have already lowered a replace. Its one answer could not report both quantities that the ledger would have. */
    private void lowerQuantity() {
        if (replacedOrder == null || replacedOrder.preventedQuantity == 0) {
            editor.setOpenQuantity(
                    bookIndex, editor.drawPartialQuantity(bookIndex, sampler.random()), Reason.VENUE_UNSOLICITED);
        }
    }

    private void sendDueAnswer(byte orderState) {
        if (!isAnswerDue) {
            return;
        }
        isAnswerDue = false;
        Request answered = Objects.requireNonNull(request);
        if (replacedOrder == null) {
            writer.writeAccepted(sessionId, answered, bookIndex, orders.getOpenQuantity(bookIndex), orderState);
        } else {
            writer.writeReplaced(replacedOrder, answered, orders.getOpenQuantity(bookIndex), orderState);
        }
    }

    private OuchOrder getLiveOrder(int index) {
        return Objects.requireNonNull(directory.findLiveOrder(index));
    }
}
