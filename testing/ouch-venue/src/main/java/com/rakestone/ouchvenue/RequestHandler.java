package com.rakestone.ouchvenue;

import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.venue.book.OrderTable;
import com.rakestone.venue.ledger.LedgerField;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import com.rakestone.venue.market.Market;
import com.rakestone.venue.market.VenueState;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rules of the inbound messages: which are repetitions, which get an answer, and which consume their UserRefNum. */
final class RequestHandler {
    private static final long ANY_SYMBOL = 0x2020202020202020L;

    private final VenueState state;
    private final OrderTable orders;
    private final Market market;
    private final OrderDirectory directory;
    private final TradingSchedule schedule;
    private final Listings listings;
    private final ArrivalRows arrivals;
    private final ReportWriter writer;
    private final OrderEditor editor;
    private final DelayedEvents events;
    private final MatchReporter matchReporter;

    RequestHandler(
            VenueState state,
            Market market,
            OrderDirectory directory,
            TradingSchedule schedule,
            Listings listings,
            ArrivalRows arrivals,
            ReportWriter writer,
            OrderEditor editor,
            DelayedEvents events,
            MatchReporter matchReporter) {
        this.state = state;
        this.market = market;
        this.directory = directory;
        this.schedule = schedule;
        this.listings = listings;
        this.arrivals = arrivals;
        this.writer = writer;
        this.editor = editor;
        this.events = events;
        this.matchReporter = matchReporter;
        orders = state.getBook().getOrders();
    }

    void processRequest(OuchAccount account, Request request, long nowNs) {
        if (request.type == Request.ACCOUNT_QUERY) {
            writer.writeQueryResponse(account);
            return;
        }
        boolean hasTarget = request.type != Request.ENTER && request.type != Request.MASS_CANCEL;
        OuchOrder target = hasTarget ? directory.findOrder(account.sessionId, request.targetUserRefNum) : null;
        boolean isRepeated = isRepeated(account, request, target);
        if (isRepeated || (hasTarget && isIgnored(request, target))) {
            arrivals.recordDiscarded(account, request, target, isRepeated ? Reason.NONE : Reason.TOO_LATE);
            return;
        }
        // Every request uses the allowance, but only an Enter Order or a Replace Order is rejected for exceeding it.
        int rejectCode = account.throttle.tryAcquire(nowNs) ? RejectCodes.NONE : RejectCodes.PORT_MESSAGE_RATE;
        switch (request.type) {
            case Request.ENTER -> enterOrder(account, request, rejectCode);
            case Request.REPLACE -> replaceOrder(account, request, Objects.requireNonNull(target), rejectCode);
            case Request.CANCEL -> cancelOrder(account, request, Objects.requireNonNull(target));
            case Request.MODIFY -> modifyOrder(account, request, Objects.requireNonNull(target));
            default -> cancelMatchingOrders(account, request);
        }
    }

    /** Completes the pending cancels, whose timers a restart has lost. */
    void completePendingCancels() {
        forEachLiveOrder(order -> {
            if (order.isCancelPending) {
                editor.reduceOrder(order, order.openQuantity, Reason.CANCEL_REQUESTED);
            }
        });
    }

    private static boolean isRepeated(OuchAccount account, Request request, @Nullable OuchOrder target) {
        return switch (request.type) {
            case Request.CANCEL -> target != null && target.hasCancelArrived;
            case Request.MODIFY -> false;
            default -> request.userRefNum < account.getNextUserRefNum();
        };
    }

    private boolean isIgnored(Request request, @Nullable OuchOrder target) {
        if (target == null) {
            return true;
        }
        return switch (request.type) {
            case Request.CANCEL -> computeOpenQuantity(request, target) >= target.openQuantity;
            case Request.MODIFY -> !isValidModify(request, target);
            default -> false;
        };
    }

    private void enterOrder(OuchAccount account, Request request, int throttleCode) {
        if (request.quantity == 0 && request.clOrdId.strategyId == 0) {
            // It only consumes its number, and is no strategy's order.
            arrivals.recordDiscarded(account, request, null, Reason.VENUE_REJECTED);
            writer.writeRejected(
                    account.sessionId,
                    request,
                    RejectCodes.checkEnter(request, listings.findDefinition(listings.internSymbol(request.symbol))));
            return;
        }
        LedgerRow row = arrivals.beginEnterRow(account, request);
        int rejectCode =
                schedule.getPhase() == TradingSchedule.Phase.OPEN ? throttleCode : RejectCodes.DESTINATION_CLOSED;
        if (rejectCode == RejectCodes.NONE) {
            rejectCode = RejectCodes.checkEnter(request, listings.findDefinition(row.getSymbolId()));
        }
        boolean isFillOrKill = request.options.getValue(Appendage.MIN_QUANTITY, 0) > 0;
        matchReporter.beginRequest(account.sessionId, request, null);
        // The reporter ends an IOC order, as it must after a replace.
        market.submitOrder(row, isFillOrKill ? TimeInForce.FOK : TimeInForce.DAY, RejectCodes.toReason(rejectCode));
        Reason rejection = matchReporter.endRequest();
        if (rejection != Reason.NONE) {
            writer.writeRejected(
                    account.sessionId,
                    request,
                    rejectCode == RejectCodes.NONE ? RejectCodes.fromReason(rejection) : rejectCode);
        }
    }

    private void replaceOrder(OuchAccount account, Request request, OuchOrder target, int throttleCode) {
        LedgerRow row = arrivals.beginTargetRow(account, request, target);
        state.recordRow(LedgerRowType.REPLACE, Reason.NONE);
        int rejectCode = throttleCode;
        if (events.drawUncancelable(target)) {
            rejectCode = target.isCancelPending ? RejectCodes.CANCEL_PENDING : RejectCodes.REPLACE_NOT_ALLOWED;
        }
        if (rejectCode != RejectCodes.NONE) {
            state.recordRow(LedgerRowType.REPLACE_REJECTED, RejectCodes.toReason(rejectCode));
            writer.writeRejected(account.sessionId, request, rejectCode);
        } else if (RejectCodes.checkTerms(request, listings.findDefinition(row.getSymbolId())) != RejectCodes.NONE) {
            state.recordRow(LedgerRowType.REPLACE_REJECTED, Reason.VENUE_REJECTED);
            editor.reduceOrder(target, target.openQuantity, Reason.VENUE_REJECTED);
        } else {
            applyReplace(account, request, target, row);
        }
    }

    private void applyReplace(OuchAccount account, Request request, OuchOrder target, LedgerRow row) {
        int bookIndex = target.bookIndex;
        long filledQuantity = orders.getFilledQuantity(bookIndex);
        long quantity = Math.max(filledQuantity, request.quantity - target.preventedQuantity);
        row.setField(LedgerField.QUANTITY, quantity);
        matchReporter.beginRequest(account.sessionId, request, target);
        if (quantity == filledQuantity) {
            row.setField(LedgerField.QUANTITY, Math.max(filledQuantity, request.quantity))
                    .setField(LedgerField.PREVIOUS_CLIENT_ORDER_ID, orders.getClientOrderId(bookIndex));
            state.recordRow(LedgerRowType.REPLACED, Reason.NONE);
            state.recordCancel(bookIndex, 0, Reason.TOO_LATE);
        } else {
            market.answerReplace(row, bookIndex, Reason.NONE);
        }
        Reason rejection = matchReporter.endRequest();
        if (rejection == Reason.VENUE_REJECTED) {
            // The terms are valid, so this is reject_probability.
            writer.writeRejected(account.sessionId, request, RejectCodes.fromReason(rejection));
        } else if (rejection != Reason.NONE) {
            editor.reduceOrder(target, target.openQuantity, rejection);
        }
    }

    private void cancelOrder(OuchAccount account, Request request, OuchOrder target) {
        arrivals.beginTargetRow(account, request, target);
        state.recordRow(LedgerRowType.CANCEL, Reason.NONE);
        target.hasCancelArrived = request.quantity == 0;
        if (request.quantity == 0) {
            cancelRemainder(target);
        } else if (events.drawUncancelable(target)) {
            rejectPartialCancel(target);
        } else {
            editor.reduceOrder(
                    target, target.openQuantity - computeOpenQuantity(request, target), Reason.CANCEL_REQUESTED);
        }
    }

    private void cancelRemainder(OuchOrder order) {
        if (!events.drawUncancelable(order)) {
            editor.reduceOrder(order, order.openQuantity, Reason.CANCEL_REQUESTED);
        } else if (!order.isCancelPending) {
            writer.writeCancelPending(order);
        }
    }

    private void rejectPartialCancel(OuchOrder order) {
        state.recordRow(LedgerRowType.CANCEL_REJECTED, Reason.VENUE_REJECTED);
        if (!order.hasCancelReject) {
            writer.writeCancelReject(order);
        }
    }

    private void modifyOrder(OuchAccount account, Request request, OuchOrder target) {
        arrivals.beginTargetRow(account, request, target)
                .setField(LedgerField.PRICE, orders.getPrice(target.bookIndex));
        state.recordRow(LedgerRowType.REPLACE, Reason.NONE);
        editor.modifyOrder(target, request.side, computeOpenQuantity(request, target));
    }

    private void cancelMatchingOrders(OuchAccount account, Request request) {
        writer.writeMassCancelResponse(account.sessionId, request);
        forEachLiveOrder(order -> {
            if (order.sessionId == account.sessionId
                    && order.firm == request.firm
                    && (request.symbol == ANY_SYMBOL || request.symbol == order.symbol)
                    && request.options.getValue(Appendage.GROUP_ID, order.groupId) == order.groupId) {
                cancelRemainder(order);
            }
        });
    }

    /** The intended order size of a cancel or modify includes the chain's executions. */
    private long computeOpenQuantity(Request request, OuchOrder target) {
        return Math.max(0, request.quantity - orders.getFilledQuantity(target.bookIndex));
    }

    private static boolean isValidModify(Request request, OuchOrder target) {
        return request.quantity <= RejectCodes.MAX_QUANTITY
                && !target.isUncancelable
                && RejectCodes.isOneOf(request.side, target.side == 'B' ? "B" : "STE");
    }

    private void forEachLiveOrder(Consumer<OuchOrder> action) {
        for (int bookIndex = 0; bookIndex < orders.getIndexLimit(); bookIndex++) {
            OuchOrder order = directory.findLiveOrder(bookIndex);
            if (order != null) {
                action.accept(order);
            }
        }
    }
}
