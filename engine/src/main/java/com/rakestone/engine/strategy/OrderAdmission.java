package com.rakestone.engine.strategy;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.order.Components;
import com.rakestone.engine.order.OrderLifecycle;
import com.rakestone.engine.order.StateImages;
import com.rakestone.engine.risk.AdmissionChecks;
import com.rakestone.engine.risk.Candidate;
import com.rakestone.engine.risk.Exposure;
import com.rakestone.engine.risk.LimitChecks;
import com.rakestone.engine.risk.Outcome;
import com.rakestone.engine.state.AliasTable;
import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;

/** Checks a new order or replace and, unless the outcome is a denial, reserves its exposure and queues it. */
final class OrderAdmission {
    private final State state;
    private final OrderTable orders;
    private final EntryContext context;
    private final Exposure exposure;
    private final OrderLifecycle lifecycle;
    private final StateImages images;
    private final Outcome outcome;
    private final AdmissionChecks admissionChecks;
    private final LimitChecks limitChecks;
    private final Candidate candidate = new Candidate();

    OrderAdmission(Components components, Outcome outcome) {
        this.outcome = outcome;
        state = components.state();
        orders = state.orders;
        context = components.context();
        exposure = components.exposure();
        lifecycle = components.lifecycle();
        images = components.images();
        admissionChecks = new AdmissionChecks(state, outcome);
        limitChecks = new LimitChecks(state, exposure, components.allocations().getLimitChecks(), outcome);
    }

    void admitNewOrder(RequestEntry entry) {
        if (resolveNewOrder(entry) && checkDeadline(entry.sendDeadlineNs) && admitCandidate()) {
            int order = insertOrder(entry);
            exposure.setReservation(order, candidate.quantity, limitChecks.getValuationPrice(candidate));
            lifecycle.queueRequest(order, RequestTable.NEW, entry.sendDeadlineNs);
        }
    }

    /** Returns false after a denial. */
    boolean admitReplace(RequestEntry entry, int order) {
        candidate.order = order;
        candidate.strategyId = entry.strategyId;
        candidate.accountId = orders.getInt(order, OrderTable.ACCOUNT_ID);
        candidate.position = orders.getInt(order, OrderTable.POSITION);
        candidate.symbolId = state.positions.getInt(candidate.position, PositionTable.SYMBOL_ID);
        candidate.sessionId = orders.getInt(order, OrderTable.SESSION_ID);
        candidate.isSell = orders.isSet(order, OrderTable.IS_SELL);
        candidate.quantity = entry.quantity;
        candidate.price = entry.price;
        candidate.isReducing = isReducing(entry, order);
        if (!admitCandidate()) {
            return false;
        }
        int alias =
                state.replaceChains.addPendingAlias(order, entry.clientOrderId, candidate.quantity, candidate.price);
        exposure.updateReservation(order);
        lifecycle.queueRequest(order, RequestTable.REPLACE, alias);
        return true;
    }

    private boolean isReducing(RequestEntry replace, int order) {
        int alias = state.replaceChains.pending.findNewestAlias(order);
        long quantity = alias == NO_ROW
                ? orders.get(order, OrderTable.QUANTITY)
                : state.aliases.get(alias, AliasTable.QUANTITY);
        long price = alias == NO_ROW ? orders.get(order, OrderTable.PRICE) : state.aliases.get(alias, AliasTable.PRICE);
        return replace.price == price && replace.quantity < quantity && state.group.isVersionActive(Versions.V2);
    }

    private boolean resolveNewOrder(RequestEntry entry) {
        Side side = Side.get(entry.sideCode);
        TimeInForce timeInForce = TimeInForce.get(entry.timeInForceCode);
        boolean hasValidEnums = (side == Side.BUY || side == Side.SELL)
                && (timeInForce == TimeInForce.DAY || timeInForce == TimeInForce.IOC);
        if (!hasValidEnums || entry.accountId < 0 || entry.symbolId < 0) {
            return outcome.deny(Reason.INVALID_ORDER);
        }
        candidate.order = NO_ROW;
        candidate.isReducing = false;
        candidate.strategyId = entry.strategyId;
        candidate.accountId = entry.accountId;
        candidate.symbolId = entry.symbolId;
        candidate.position = state.positions.findRow(candidate.accountId, candidate.symbolId);
        candidate.sessionId = state.routes.findSessionId(candidate.accountId, entry.venueId);
        candidate.isSell = side == Side.SELL;
        candidate.quantity = entry.quantity;
        candidate.price = entry.price;
        return candidate.sessionId != 0 || outcome.deny(Reason.INVALID_ORDER);
    }

    private boolean checkDeadline(long sendDeadlineNs) {
        return !RequestTable.isExpired(sendDeadlineNs, context.wallClockNs)
                || outcome.deny(Reason.SEND_DEADLINE, sendDeadlineNs, context.wallClockNs, 0);
    }

    private boolean admitCandidate() {
        if (!admissionChecks.checkCandidate(candidate) || !limitChecks.checkCandidate(candidate)) {
            return false;
        }
        state.rateWindow.recordAdmission(candidate.accountId, context.journalTimeNs);
        return true;
    }

    private int insertOrder(RequestEntry entry) {
        int position = candidate.position != NO_ROW ? candidate.position : addPosition();
        int order = orders.insertRow(candidate.strategyId, entry.clientOrderId);
        orders.editRow(order)
                .set(OrderTable.CURRENT_ID, entry.clientOrderId)
                .setFlag(OrderTable.IS_OPEN, true)
                .set(OrderTable.SESSION_ID, candidate.sessionId)
                .setFlag(OrderTable.IS_SELL, candidate.isSell)
                .setFlag(OrderTable.IS_IOC, entry.timeInForceCode == TimeInForce.IOC.value())
                .set(OrderTable.QUANTITY, candidate.quantity)
                .set(OrderTable.PRICE, candidate.price)
                .set(OrderTable.POSITION, position)
                .set(OrderTable.ACCOUNT_ID, candidate.accountId);
        state.indexOpenOrder(order, entry.venueId, candidate.symbolId);
        images.excludeOrder(order);
        state.strategies.add(candidate.strategyId, StrategyTable.OPEN_ORDER_COUNT, 1);
        state.group.add(GroupTable.OPEN_ORDER_COUNT, 1);
        return order;
    }

    private int addPosition() {
        if (state.group.isVersionActive(Versions.V2)) {
            state.strategies.add(candidate.strategyId, StrategyTable.ADDED_POSITION_COUNT, 1);
        }
        return state.positions.findOrAddPosition(candidate.accountId, candidate.symbolId);
    }
}
