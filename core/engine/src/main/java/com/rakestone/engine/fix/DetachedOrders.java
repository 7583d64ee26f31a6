package com.rakestone.engine.fix;

import static com.rakestone.engine.fix.SequencedSessionTable.STATUS_FAILURE_COUNT;
import static com.rakestone.engine.state.DetachedOrderTable.HAS_END_PROOF;
import static com.rakestone.engine.state.DetachedOrderTable.IS_REFUSED_ON_OWN_DAY;
import static com.rakestone.engine.state.DetachedOrderTable.IS_REPORTED;
import static com.rakestone.engine.state.DetachedOrderTable.REFUSED_SLOT;
import static com.rakestone.engine.state.DetachedOrderTable.REPLACE_NUMBER;
import static com.rakestone.engine.state.DetachedOrderTable.REPLACE_PRICE;
import static com.rakestone.engine.state.DetachedOrderTable.REPLACE_QUANTITY;
import static com.rakestone.engine.state.DetachedOrderTable.REQUESTS_STATUS;
import static com.rakestone.engine.state.DetachedOrderTable.SLOT;
import static com.rakestone.engine.state.DetachedOrderTable.TRADING_DAY;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.DetachedOrderTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.ReplaceChainTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.venue.CarriedExposure;
import com.rakestone.engine.venue.DetachedOutcomes;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.sbe.BreakCause;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;

/**
 * Cancels the deleted orders of a detached sequenced session when its venue returns. The venue does not learn that the
 * gateway's trading day has ended, so they could still fill. See journal/fix-sessions.md.
 */
final class DetachedOrders {
    /** The OrdRejReason "Unknown order". */
    private static final int UNKNOWN_ORDER = 5;

    /** A venue that ends this many connections at a status request gets no further one. */
    private static final int MAX_STATUS_FAILURE_COUNT = 3;

    private final FixServices fix;
    private final EngineServices services;
    private final State state;
    private final DetachedOrderTable rows;
    private final Slots slots;
    private final DetachedOutcomes outcomes;

    DetachedOrders(FixServices fix) {
        this.fix = fix;
        services = fix.services;
        state = fix.state;
        rows = state.detachedOrders;
        slots = fix.slots;
        outcomes = new DetachedOutcomes(services);
    }

    /**
     * Adds a row for each ID that an open order may have at the venue.
     *
     * @param hasEnded whether the venue has proven the order's end, so that only its status is requested
     */
    void recordOrder(int order, boolean hasEnded) {
        IntConsumer marker = row -> {
            rows.set(row, DetachedOrderTable.OUTCOME_ID, state.orders.get(order, OrderTable.ORDER_ID));
            rows.copyInstructions(row, state.orders, order);
            fix.venueOrderIds.recordDetachedVersion(order, row);
            rows.setFlag(row, REQUESTS_STATUS, hasEnded);
            rows.setFlag(row, HAS_END_PROOF, hasEnded);
        };
        marker.accept(recordVersion(order, state.orders.getCurrentId(order)));
        if (state.orders.getPendingReplaceCount(order) > 0) {
            state.replaceChainIndex.pending.forEachAlias(order, alias -> {
                long replaceId = state.replaceChains.get(alias, ReplaceChainTable.CLIENT_ORDER_ID);
                int replace = fix.sentRequests.findReplace(order, replaceId);
                if (replace != NO_ROW) {
                    int row = recordVersion(order, replaceId);
                    marker.accept(row);
                    if (!hasEnded) {
                        rows.set(row, REPLACE_NUMBER, fix.sentRequests.getNumber(replace));
                        rows.set(row, REPLACE_QUANTITY, state.replaceChains.get(alias, ReplaceChainTable.QUANTITY));
                        rows.set(row, REPLACE_PRICE, state.replaceChains.get(alias, ReplaceChainTable.PRICE));
                    }
                }
            });
        }
    }

    private int recordVersion(int order, long clientOrderId) {
        int row = rows.addOrder(state.orders, order, state.group.getTradingDay(), clientOrderId);
        rows.set(row, DetachedOrderTable.QUANTITY, fix.fillAdjustments.getVenueQuantity(order));
        rows.set(row, DetachedOrderTable.LEAVES_QUANTITY, state.orders.get(order, OrderTable.RESERVED_QUANTITY));
        if (state.orders.getPendingReplaceCount(order) > 0) {
            rows.set(row, DetachedOrderTable.ORDER_ID, state.orders.get(order, OrderTable.ORDER_ID));
        }
        return row;
    }

    boolean hasOrders(int sessionId) {
        return rows.streamSessionRows(sessionId).findAny().isPresent();
    }

    /** Sends the due cancels and status requests that fit the window of the open session. */
    void sendCancels(int sessionId) {
        deleteEndedOrders(sessionId);
        int[] dueRows = rows.streamSessionRows(sessionId)
                .filter(row -> !rows.isSet(row, SLOT))
                .limit(slots.countFreeSlots(sessionId))
                .toArray();
        for (int row : dueRows) {
            rows.set(row, SLOT, fix.sequencedSessions.get(sessionId, SequencedSessionTable.NEXT_SLOT));
            if (!rows.isSet(row, REQUESTS_STATUS)) {
                rows.setFlag(row, IS_REFUSED_ON_OWN_DAY, false);
            }
            if (rows.isSet(row, REQUESTS_STATUS)
                    && fix.sequencedSessions.get(sessionId, STATUS_FAILURE_COUNT) == MAX_STATUS_FAILURE_COUNT) {
                // The row expires as if the venue had ignored the request.
                slots.assignSlot(sessionId, OutboundMessage.Type.HEARTBEAT, 0);
                continue;
            }
            int slotRow = slots.assignSlot(
                    sessionId,
                    rows.isSet(row, REQUESTS_STATUS)
                            ? OutboundMessage.Type.STATUS_REQUEST
                            : OutboundMessage.Type.CANCEL,
                    rows.getClientOrderId(row));
            fix.outboundSlots.set(slotRow, OutboundSlotTable.DETACHED_ORDER, row);
            fix.orderIdentities.recordDetachedCancel(row);
        }
        if (dueRows.length > 0) {
            slots.sendTestRequest(sessionId);
        }
    }

    /** Cancels the {@link ReopenedOrders} of an open session that is not detached, and then releases their exposure. */
    void releaseReopenedOrders(int sessionId) {
        sendCancels(sessionId);
        if (!hasOrders(sessionId)) {
            new CarriedExposure(services).releaseSession(sessionId, Integer.MAX_VALUE);
            fix.sequencedSessions.setFlag(sessionId, SequencedSessionTable.HAS_REOPENED_ORDERS, false);
        }
    }

    /** Returns whether {@code message} names a row. If it has the ID of that row's cancel, it gets the row's own. */
    boolean tryResolveId(InboundMessage message) {
        OrderIdentityTable identities = fix.orderIdentities;
        int idRow = message.strategyId == FixOrderId.GATEWAY_STRATEGY_ID
                ? identities.findId(message.strategyId, message.tradingDay, message.clientOrderId)
                : NO_ROW;
        int strategyId =
                idRow == NO_ROW ? message.strategyId : identities.getInt(idRow, OrderIdentityTable.STRATEGY_ID);
        long clientOrderId =
                idRow == NO_ROW ? message.clientOrderId : identities.get(idRow, OrderIdentityTable.ORDER_ID);
        if (rows.findOrder(strategyId, message.tradingDay, clientOrderId) == NO_ROW) {
            return false;
        }
        message.strategyId = strategyId;
        message.clientOrderId = clientOrderId;
        return true;
    }

    /** Applies a replace that {@code message} confirms, and deletes its row if it shows that the venue has no open order with that ID. */
    void applyReport(int sessionId, InboundMessage message) {
        int row = rows.findOrder(message.strategyId, message.tradingDay, message.clientOrderId);
        if (rows.get(row, DetachedOrderTable.SESSION_ID) != sessionId) {
            return;
        }
        long replaceQuantity = rows.get(row, REPLACE_QUANTITY);
        if (replaceQuantity > 0 && outcomes.isReplaceConfirmed(findOutcome(row), message, replaceQuantity)) {
            outcomes.confirmReplace(
                    findOutcome(row),
                    rows.get(row, REPLACE_NUMBER),
                    message.clientOrderId,
                    replaceQuantity,
                    rows.get(row, REPLACE_PRICE));
        }
        if (replaceQuantity > 0 && message.type == InboundType.REPLACE_REJECTED) {
            outcomes.rejectReplace(
                    findOutcome(row),
                    message.clientOrderId,
                    message.reason == Reason.NONE ? Reason.VENUE_REJECTED : message.reason);
            rows.set(row, REPLACE_QUANTITY, 0);
        }
        boolean isStatusRequested = rows.isSet(row, REQUESTS_STATUS);
        if (message.type == InboundType.CANCEL_REJECTED) {
            if (rows.isSet(row, SLOT) && !isStatusRequested) {
                applyCancelReject(row, message);
            }
        } else if (message.type == InboundType.CANCELED && !message.hasWorkingQuantity()) {
            if (isStatusRequested || !tryRequestFills(row, message)) {
                endVersion(row, message);
            }
        } else if (isStatusRequested && (message.type == InboundType.STATUS || message.type == InboundType.REJECTED)) {
            fix.sequencedSessions.set(sessionId, STATUS_FAILURE_COUNT, 0);
            applyStatus(row, message);
        }
    }

    /** Returns whether {@code slotRow}, which the venue has rejected, has a status request. */
    boolean tryApplyMessageReject(int sessionId, int slotRow, long slot) {
        if (fix.outboundSlots.getType(slotRow) != OutboundMessage.Type.STATUS_REQUEST) {
            return false;
        }
        int row = fix.outboundSlots.getInt(slotRow, OutboundSlotTable.DETACHED_ORDER);
        if (!fix.outboundSlots.isSet(slotRow, OutboundSlotTable.NAMES_OPEN_ORDER)
                && rows.hasSlot(row, sessionId, slot)
                && rows.isSet(row, HAS_END_PROOF)) {
            rows.deleteRow(row);
        }
        return true;
    }

    /** A venue that refuses the cancel of an earlier day's order may still report its status. */
    private void applyCancelReject(int row, InboundMessage message) {
        if (message.provesOrderEnd()) {
            if (!tryRequestFills(row, message)) {
                endVersion(row, message);
            }
        } else if (rows.get(row, TRADING_DAY) == state.group.getTradingDay()) {
            rows.setFlag(row, IS_REFUSED_ON_OWN_DAY, true);
            // The order has probably filled, so no report will follow, and each repetition would get the same reject.
            if (rows.isSet(row, DetachedOrderTable.MAY_BE_RESTORED) && message.claimsOrderEnd()) {
                requestStatusAfterRefusal(row);
            }
        } else if (!message.hasOpenStatus()) {
            requestStatusAfterRefusal(row);
        }
    }

    private void requestStatusAfterRefusal(int row) {
        rows.setFlag(row, REQUESTS_STATUS, true);
        rows.set(row, REFUSED_SLOT, rows.get(row, SLOT));
        rows.set(row, SLOT, 0);
    }

    /** An OrderCancelReject has no CumQty, so only an OrderStatusRequest shows the fills that a reset has discarded. */
    private boolean tryRequestFills(int row, InboundMessage message) {
        if (message.cumulativeQuantity != InboundMessage.ABSENT || !outcomes.mayLackFills(findOutcome(row))) {
            return false;
        }
        rows.setFlag(row, REQUESTS_STATUS, true);
        rows.setFlag(row, HAS_END_PROOF, true);
        rows.set(row, SLOT, 0);
        return true;
    }

    /** An order that is open after all is canceled again at the report timeout. */
    private void applyStatus(int row, InboundMessage message) {
        if (message.hasOpenStatus()) {
            rows.setFlag(row, REQUESTS_STATUS, false);
            rows.setFlag(row, HAS_END_PROOF, false);
        } else if (message.hasFinishedStatus()
                || message.rejectCode == UNKNOWN_ORDER
                || rows.isSet(row, HAS_END_PROOF)) {
            endVersion(row, message);
        }
    }

    private void endVersion(int row, InboundMessage message) {
        boolean hasOtherVersions = rows.isSet(row, DetachedOrderTable.ORDER_ID);
        boolean endsEveryVersion = message.hasFinishedStatus() && message.orderStatus != VenueOrderStatus.FILLED;
        if (endsEveryVersion
                || (!hasOtherVersions && (message.type == InboundType.CANCELED || message.hasFinishedStatus()))) {
            outcomes.applyEnd(findOutcome(row), message);
        } else if (message.hasFinishedStatus()) {
            outcomes.applyFilledVersion(findOutcome(row), message);
        }
        if (hasOtherVersions && endsEveryVersion) {
            rows.setFlag(row, DetachedOrderTable.HAS_ORDER_ENDED, true);
        } else {
            rows.deleteRow(row);
        }
    }

    private int findOutcome(int row) {
        return state.detachedOutcomes.findOrder(
                rows.getInt(row, DetachedOrderTable.OWNER),
                rows.getInt(row, TRADING_DAY),
                rows.get(row, DetachedOrderTable.OUTCOME_ID));
    }

    /**
     * Follows the booking of a report. Deletes the row of a version that it shows to be filled, superseded or rejected,
     * because the reject of that version's cancel may prove nothing.
     */
    void deleteEndedVersion(int sessionId, InboundMessage message) {
        long clientOrderId = switch (message.type) {
            case FILLED -> message.hasFinishedStatus() ? message.clientOrderId : 0;
            case REPLACED -> message.originalId.getClientOrderId();
            case REPLACE_REJECTED -> message.requestId.isStrategyId() ? message.clientOrderId : 0;
            default -> 0;
        };
        if (clientOrderId == 0 || rows.size() == 0) {
            return;
        }
        int row = rows.findOrder(message.strategyId, message.tradingDay, clientOrderId);
        boolean keepsSuccessor = message.type != InboundType.REPLACED
                || (clientOrderId != message.clientOrderId
                        && rows.findOrder(message.strategyId, message.tradingDay, message.clientOrderId) != NO_ROW);
        boolean mayBeOvertaken =
                message.type == InboundType.FILLED && rows.isSet(row, DetachedOrderTable.MAY_BE_RESTORED);
        if (message.hasOrderState
                && keepsSuccessor
                && !mayBeOvertaken
                && rows.get(row, DetachedOrderTable.SESSION_ID) == sessionId) {
            rows.deleteRow(row);
        }
    }

    /** A venue may refuse the cancel of an order's other IDs without calling them unknown. */
    void deleteEndedOrders(int sessionId) {
        Set<List<Long>> endedOrders = rows.streamSessionRows(sessionId)
                .filter(row -> rows.isSet(row, DetachedOrderTable.HAS_ORDER_ENDED))
                .mapToObj(this::getOrderKey)
                .collect(Collectors.toSet());
        if (!endedOrders.isEmpty()) {
            int[] endedRows = rows.streamSessionRows(sessionId)
                    .filter(row -> endedOrders.contains(getOrderKey(row)))
                    .toArray();
            for (int row : endedRows) {
                rows.deleteRow(row);
            }
        }
    }

    private List<Long> getOrderKey(int row) {
        return List.of(
                rows.get(row, DetachedOrderTable.OWNER),
                rows.get(row, TRADING_DAY),
                rows.get(row, DetachedOrderTable.ORDER_ID));
    }

    /** Makes every unanswered cancel due again, because the numbering may have restarted since its slot. */
    void repeatCancels(int sessionId) {
        SequencedSessionTable layers = fix.sequencedSessions;
        if (!hasOrders(sessionId)) {
            layers.set(sessionId, STATUS_FAILURE_COUNT, 0);
        } else if (layers.get(sessionId, STATUS_FAILURE_COUNT) < MAX_STATUS_FAILURE_COUNT
                && rows.streamSessionRows(sessionId)
                        .anyMatch(row -> rows.isSet(row, REQUESTS_STATUS) && rows.isSet(row, SLOT))) {
            layers.add(sessionId, STATUS_FAILURE_COUNT, 1);
        }
        rows.streamSessionRows(sessionId).forEach(row -> {
            rows.set(row, SLOT, 0);
            rows.set(row, REFUSED_SLOT, 0);
        });
    }

    /**
     * Repeats the refused or unanswered cancels up to {@code lastSlot}. A venue may refuse those of an earlier day
     * permanently, so they also raise a break, which lets the operator release them. A refusal from before the roll does
     * not show that.
     */
    void expireCancels(int sessionId, long lastSlot) {
        deleteEndedOrders(sessionId);
        int[] expiredRows = rows.streamSessionRows(sessionId)
                .filter(row -> isExpired(row, SLOT, lastSlot) || isExpired(row, REFUSED_SLOT, lastSlot))
                .toArray();
        boolean hasNewRefusal = false;
        for (int row : expiredRows) {
            if (rows.isSet(row, HAS_END_PROOF)) {
                rows.deleteRow(row);
                continue;
            }
            rows.set(row, SLOT, 0);
            rows.setFlag(row, REQUESTS_STATUS, false);
            rows.set(row, REFUSED_SLOT, 0);
            if (rows.get(row, TRADING_DAY) != state.group.getTradingDay()
                    && !rows.isSet(row, IS_REFUSED_ON_OWN_DAY)
                    && !rows.isSet(row, IS_REPORTED)) {
                reportOrder(sessionId, row);
                hasNewRefusal = true;
            }
        }
        if (hasNewRefusal) {
            raiseBreak(sessionId, lastSlot);
        }
    }

    private boolean isExpired(int row, Column slot, long lastSlot) {
        return rows.isSet(row, slot) && rows.get(row, slot) <= lastSlot;
    }

    /** A resync stops the cancels of the reported orders. The venue has proven nothing, so their exposure stays reserved. */
    void deleteReportedOrders(int sessionId) {
        int[] reportedRows = rows.streamSessionRows(sessionId)
                .filter(row -> rows.isSet(row, IS_REPORTED))
                .toArray();
        for (int row : reportedRows) {
            long attributes = rows.get(row, DetachedOrderTable.ATTRIBUTES);
            new CarriedExposure(services)
                    .markUnknownFills(
                            sessionId,
                            state.positions.findRow(
                                    rows.getInt(row, DetachedOrderTable.ACCOUNT_ID),
                                    OrderTerms.getSymbolId(attributes)),
                            OrderTerms.getSide(attributes),
                            rows.getClientOrderId(row),
                            rows.getInt(row, DetachedOrderTable.OWNER));
            rows.deleteRow(row);
        }
    }

    /** Another break has replaced the one that reported the orders, so its resync must not release them. */
    void clearReportedFlags(int sessionId) {
        rows.streamSessionRows(sessionId).forEach(row -> rows.setFlag(row, IS_REPORTED, false));
    }

    private void reportOrder(int sessionId, int row) {
        rows.setFlag(row, IS_REPORTED, true);
        services.alarms()
                .emitBreakDetail(state.sessions.describeSession(sessionId) + " could not cancel order "
                        + rows.getClientOrderId(row) + " of strategy " + rows.get(row, DetachedOrderTable.OWNER)
                        + " from tradingDay " + rows.get(row, TRADING_DAY));
    }

    /** Replaces an earlier break and withdraws its resync, which the operator requested without knowing of these orders. */
    private void raiseBreak(int sessionId, long lastSlot) {
        state.sessions.setFlag(sessionId, SessionTable.IS_RESYNC_REQUESTED, false);
        services.alarms().endBreak(sessionId);
        services.alarms()
                .raiseBreak(
                        sessionId,
                        BreakCause.REPORTS_UNAVAILABLE,
                        lastSlot,
                        "the log lists detached orders that may be open; end them at the venue before 'session resync'");
    }
}
