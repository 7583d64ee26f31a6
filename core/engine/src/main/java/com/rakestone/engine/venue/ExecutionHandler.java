package com.rakestone.engine.venue;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.ExecutionLookup;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.FormerAccounts;
import com.rakestone.engine.order.PositionCutoffs;
import com.rakestone.engine.risk.Amounts;
import com.rakestone.engine.state.CounterTable;
import com.rakestone.engine.state.DetachedOutcomeTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.RestoreStatus;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.engine.table.SlotTable;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.BreakCause;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;

/** Books fills and busts. They are booked from the report's own fields, so their order may have finished. */
public final class ExecutionHandler {
    private final EngineServices services;
    private final State state;
    private final CarriedExposure carriedExposure;
    private final RecoveredFills recoveredFills;
    private final DetachedOutcomes detachedOutcomes;
    private final PositionCutoffs cutoffs;
    private final OrderTable orders;

    public ExecutionHandler(EngineServices services) {
        this.services = services;

        state = services.state();
        orders = state.orders;
        cutoffs = new PositionCutoffs(services);
        carriedExposure = new CarriedExposure(services);
        recoveredFills = new RecoveredFills(services);
        detachedOutcomes = new DetachedOutcomes(services);
    }

    public void applyReport(VenueReport report) {
        if (!bookExecution(report)) {
            services.alarms().raiseBreak(report.sessionId, BreakCause.CONTRADICTORY_REPORT, report.sequence);
        }
    }

    /** Returns false if the report contradicts the journal. It is booked all the same if its fields are valid. */
    private boolean bookExecution(VenueReport report) {
        if (!hasKnownNames(report) || !hasValidFields(report)) {
            reportUnbookedExecution(report);
            return false;
        }
        int position = state.positions.findOrAddPosition(report.accountId, report.symbolId);
        boolean isFill = report.getType() == EventType.FILLED;
        boolean isCurrentDay = report.tradingDay == state.group.getTradingDay();
        long sign = isFill ? 1 : -1;
        long quantity = report.getSide() == Side.BUY ? report.quantity : -report.quantity;
        boolean isInLoadedPosition = cutoffs.recordExecution(report, sign * quantity);
        // A fill that ends its order can leave carried exposure, of which it is no part.
        boolean isCarried = isFill && !report.isCorrection && hasCarriedExposure(report);
        // The reservation is released first, so that the fill is never counted twice in the over-limit review.
        boolean isConsistent = !isFill || !isCurrentDay || report.isCorrection || fillOrder(report, position);
        if (isCarried) {
            carriedExposure.releaseFill(report, position);
        }
        if (!report.isImported || (isFill && !report.isCorrection)) {
            countTowardOrder(report);
        }
        long unitValue = state.symbols.convertPrice(
                report.symbolId, isFill ? SymbolTable.FACTOR : SymbolTable.BUST_FACTOR, Math.abs(report.price));
        boolean isPartOfCurrentDay = state.dates.isPartOfCurrentDay(report.tradingDay);
        long notional =
                isPartOfCurrentDay ? state.symbols.computeNotional(report.symbolId, report.quantity, unitValue) : 0;
        recoveredFills.recordExecution(report, sign, notional);
        boolean isTransferred = tryKeepForTransfer(report, sign * quantity);
        long positionChange = isTransferred ? 0 : sign * quantity;
        // The opening quantity has every execution that is not the current day's, so that a load replaces them.
        long openingChange = !isPartOfCurrentDay && state.isEndedDay(report.tradingDay) ? positionChange : 0;
        long loadedChange = isInLoadedPosition ? revertLoadedExecution(report, sign * quantity, isTransferred) : 0;
        long notionalChange = recoveredFills.offsetExcessBusts(report.accountId, sign * notional);
        services.exposure().bookExecution(position, positionChange - loadedChange, notionalChange);
        if (openingChange != loadedChange) {
            state.positions.add(position, PositionTable.OPENING_QUANTITY, openingChange - loadedChange);
        }
        if (report.isImported && !isFill && report.executionId != 0) {
            reserveImportedBust(report);
        }
        services.allocations().reviewPosition(position);
        state.counters.incrementCounter(isFill ? CounterTable.FILLS : CounterTable.BUSTS);
        Reason currentDayReason = report.isCorrection ? Reason.CORRECTION : Reason.NONE;
        publishExecution(report, isCurrentDay ? currentDayReason : Reason.PREVIOUS_DAY);
        if (!isCurrentDay) {
            services.alarms()
                    .raiseOnce(
                            Alarm.Kind.PREVIOUS_DAY_EXECUTION,
                            report.getType() + " with executionId " + report.executionId + " for tradingDay "
                                    + report.tradingDay);
        }
        // A route cannot be removed while its orders can fill, so today's fills skip the search.
        if ((!isFill || !isCurrentDay || isTransferred) && !state.hasRoute(report.accountId)) {
            services.alarms()
                    .raiseMovedAccountExecution(report.accountId, report.symbolId, sign * quantity, isTransferred);
        }
        return isConsistent && isKnownDay(report);
    }

    /** Updates the sums that the venue's CumQty is compared with, apart from the fills of a live order. */
    void countTowardOrder(VenueReport report) {
        detachedOutcomes.countExecution(report);
        boolean isFill = report.getType() == EventType.FILLED;
        if (report.tradingDay == state.group.getTradingDay() && (!isFill || report.isCorrection)) {
            state.layers
                    .getSessionLayer(report.sessionId)
                    .addFillAdjustment(report.strategyId, report.orderId, isFill ? report.quantity : -report.quantity);
        }
    }

    /** A statement does not say whether a bust has restored its quantity to an order that still works. */
    private void reserveImportedBust(VenueReport report) {
        int order = report.tradingDay == state.group.getTradingDay()
                ? orders.findRow(report.strategyId, report.orderId)
                : NO_ROW;
        int outcome = detachedOutcomes.findOrder(report);
        if (orders.isSet(order, OrderTable.IS_OPEN)) {
            state.layers.getOrderLayer(order).recordImportedBust(order, report.quantity);
        } else if (outcome != NO_ROW) {
            carriedExposure.addOrder(
                    report.sessionId,
                    report.accountId,
                    OrderTerms.createAttributes(
                            report.symbolId,
                            state.sessions.getInt(report.sessionId, SessionTable.VENUE_ID),
                            report.getSide(),
                            TimeInForce.DAY),
                    report.quantity,
                    state.detachedOutcomes.get(outcome, DetachedOutcomeTable.PRICE));
        }
    }

    /** A FIX venue may also report a late fill of a finished order, which must not release that of the detached ones. */
    private boolean hasCarriedExposure(VenueReport report) {
        if (state.sessions.isSet(report.sessionId, SessionTable.IS_DETACHING)) {
            return detachedOutcomes.findOrder(report) != SlotTable.NO_ROW;
        }
        return report.message != null
                ? state.detachedOrders.findOrder(report.strategyId, report.tradingDay, report.clientOrderId) != NO_ROW
                : state.sessions.isSet(report.sessionId, SessionTable.IS_DETACHED);
    }

    private boolean tryKeepForTransfer(VenueReport report, long positionChange) {
        // An order of a lost day shows that the account had returned, so its next move has copied the execution.
        boolean hasLeft = state.accounts.hasLeftGroup(report.accountId) && !state.dates.isLostDay(report.tradingDay);
        return (hasLeft || isBeingImported(report.accountId))
                && state.movedExecutions.tryAddExecution(
                        report, positionChange, state.strategies.isConfigured(report.strategyId));
    }

    /** The import's position load would replace the execution. A restore books those of accounts that it lacks. */
    private boolean isBeingImported(int accountId) {
        return state.group.isSet(GroupTable.HAS_IMPORTED_ACCOUNT)
                && !state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)
                && !state.hasRoute(accountId);
    }

    /**
     * Returns what this group must subtract from its position. A move has copied the loaded position, so the reversal of a
     * transferred execution follows the account too.
     */
    private long revertLoadedExecution(VenueReport report, long positionChange, boolean isTransferred) {
        return isTransferred && state.movedExecutions.tryAddExecution(report, -positionChange, true)
                ? 0
                : positionChange;
    }

    private boolean hasKnownNames(VenueReport report) {
        return report.accountId >= 0
                && report.accountId < state.accounts.size()
                && report.symbolId >= 0
                && report.symbolId < state.symbols.size();
    }

    private boolean hasValidFields(VenueReport report) {
        return (report.getType() == EventType.FILLED || report.getType() == EventType.BUSTED)
                && hasValidSide(report)
                && report.quantity > 0
                && report.price != VenueReport.NO_PRICE
                && report.tradingDay > 0
                && !precedesScaleChange(report)
                && state.group.getTradingDay() > 0;
    }

    /** The stored terms of such an execution's order are in the former scale. */
    private boolean precedesScaleChange(VenueReport report) {
        return report.symbolId >= 0 && state.symbols.hasFormerScale(report.symbolId, report.tradingDay);
    }

    /** A FIX execution of an unknown symbol keeps the scale of its message. */
    private Scale getScale(VenueReport report) {
        return report.symbolId < 0 && report.message != null
                ? Scale.ofCode(report.message.scaleCode)
                : state.symbols.getScale(report.symbolId);
    }

    private boolean hasValidSide(VenueReport report) {
        Side side = report.getSide();
        return side == Side.BUY || side == Side.SELL || side == Side.SELL_SHORT;
    }

    private boolean isKnownDay(VenueReport report) {
        return report.tradingDay <= state.group.getTradingDay() || state.usedDays.containsId(report.tradingDay);
    }

    /** No position can take the execution, so the operator and the strategy must learn of it. */
    private void reportUnbookedExecution(VenueReport report) {
        String account = report.accountId < 0 ? report.unknownAccount : state.accounts.getNameOrEmpty(report.accountId);
        String symbol = report.symbolId < 0 ? report.unknownSymbol : state.symbols.getNameOrEmpty(report.symbolId);
        // The text is replicated state, and a build of version 2 has no name for the code of SELL_SHORT.
        Side side = report.getSide() == Side.SELL_SHORT && !hasValidSide(report) ? Side.SBE_UNKNOWN : report.getSide();
        String execution = report.getType() + " with executionId " + report.executionId + ": " + side + " "
                + getScale(report).formatQuantity(report.quantity) + " of symbol '" + symbol + "' for account '"
                + account + "'";
        if (report.message != null) {
            execution += ", in order " + report.clientOrderId + " of strategy " + report.strategyId;
        }
        services.alarms().raiseUnbookedExecution(report.sessionId, execution.replaceAll("\\P{Print}", "?"));
        // The venue's statement will book the execution, and must not repeat its event.
        if (hasValidFields(report) && !RestoreStatus.awaitsStatement(state, report.sessionId)) {
            publishExecution(
                    report, report.tradingDay == state.group.getTradingDay() ? Reason.NONE : Reason.PREVIOUS_DAY);
        }
    }

    /** Returns false if the fill does not match its order or exceeds it. A fill of a finished order is merely late. */
    private boolean fillOrder(VenueReport report, int position) {
        int order = orders.findRow(report.strategyId, report.orderId);
        if (!orders.isSet(order, OrderTable.IS_OPEN)) {
            if (order != NO_ROW && report.message != null) {
                // The order awaits the answer to a request. The sum tells a repetition of this fill from a new one.
                orders.setFilledQuantity(order, Amounts.addSaturated(orders.getFilledQuantity(order), report.quantity));
            }
            return state.strategies.isUsedId(report.strategyId, report.orderId);
        }
        if (orders.getInt(order, OrderTable.POSITION) != position
                || orders.getSide(order) != report.getSide()
                || orders.getInt(order, OrderTable.SESSION_ID) != report.sessionId) {
            return false;
        }
        boolean isWithinOrder = report.quantity <= orders.get(order, OrderTable.RESERVED_QUANTITY);
        services.lifecycle().fillOrder(order, report.quantity);
        return isWithinOrder;
    }

    /** The repeated 'config apply' adds such a strategy, whose events and audit trail must then have its executions. */
    private boolean isOfLostStrategy(VenueReport report) {
        return report.strategyId > 0 && state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED);
    }

    /** The account's drop copy and audit trail need the event. That of a moved account is in its new group. */
    private boolean isOfRemovedStrategy(VenueReport report) {
        return report.strategyId > 0
                && (state.isEndedDay(report.tradingDay) || state.strategies.isUsedId(report.strategyId, report.orderId))
                && state.hasRoute(report.accountId);
    }

    private void publishExecution(VenueReport report, Reason reason) {
        if (state.strategies.isConfigured(report.strategyId)
                || isOfLostStrategy(report)
                || isOfRemovedStrategy(report)) {
            state.strategies.ensureRow(report.strategyId);
            if (reason == Reason.PREVIOUS_DAY
                    || report.tradingDay <= state.group.getInt(GroupTable.LAST_RESTORED_DAY)) {
                int venueId = state.sessions.getInt(report.sessionId, SessionTable.VENUE_ID);
                services.events().publishOrigin(report.strategyId, venueId, report.tradingDay, report.orderId);
            }
            // Client order IDs restart each day and are positive, so no order of the current day has the negated one.
            boolean isNegated = reason != Reason.NONE;
            Event event = services.events()
                    .prepareEvent(report.getType(), isNegated ? -report.clientOrderId : report.clientOrderId, reason);
            event.setOrderKey(OrderKeys.packKey(report.accountId, report.symbolId, report.getSide()));
            if (reason == Reason.PREVIOUS_DAY && report.message != null) {
                event.setOrderDayCode(EventRecord.computeOrderDayCode(report.tradingDay));
            }
            event.executionId = report.executionId;
            event.quantity = report.quantity;
            event.price = report.price;
            event.scaleCode = getScale(report).getCode();
            if (report.message != null) {
                indexExecution(report);
            }
            services.events().publishEvent(report.strategyId, event);
            if (isNegated) {
                FormerAccounts.recordExecution(services, report.strategyId, report.accountId);
            }
        }
    }

    /** After a restore, no ack may link the IDs of the execution's order, so a lookup can also find it by its own ID. */
    private void indexExecution(VenueReport report) {
        services.events().indexNextEvent(report.strategyId, report.tradingDay, report.orderId);
        if (report.tradingDay <= state.group.getInt(GroupTable.LAST_RESTORED_DAY)) {
            int venueId = state.sessions.getInt(report.sessionId, SessionTable.VENUE_ID);
            services.events()
                    .indexNextEvent(
                            report.strategyId,
                            report.tradingDay,
                            ExecutionLookup.computeIndexKey(venueId, report.executionId));
        }
    }
}
