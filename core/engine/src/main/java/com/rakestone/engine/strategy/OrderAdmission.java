package com.rakestone.engine.strategy;

import static com.rakestone.engine.state.Strides.SESSIONS;
import static com.rakestone.engine.state.Strides.STRATEGIES;
import static com.rakestone.engine.state.Strides.SYMBOLS;
import static com.rakestone.engine.table.SlotTable.NO_ROW;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.rakestone.engine.api.Topology;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.OrderLifecycle;
import com.rakestone.engine.risk.AdmissionChecks;
import com.rakestone.engine.risk.LimitChecks;
import com.rakestone.engine.risk.OrderTypeChecks;
import com.rakestone.engine.risk.Outcome;
import com.rakestone.engine.risk.ScopeLimitChecks;
import com.rakestone.engine.state.Candidate;
import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.ReplaceChainTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.protocol.InvalidOrders;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OrderTypeFields;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.sbe.Reason;

/** Checks a new order or replace and, unless the outcome is a denial, reserves its exposure and queues it. */
final class OrderAdmission {
    /** Three times the limit of a failover, which leaves two seconds for an unmeasured offset between two primaries' clocks. */
    private static final long DEFAULT_SEND_TIMEOUT_NS = MILLISECONDS.toNanos(3000);

    private final State state;
    private final OrderTable orders;
    private final EntryContext context;
    private final OrderLifecycle lifecycle;
    private final Outcome outcome;
    private final AdmissionChecks admissionChecks;
    private final OrderTypeChecks typeChecks;
    private final LimitChecks limitChecks;
    private final ScopeLimitChecks scopeChecks;
    private final Breaker breaker;
    private final PositionRows positionRows;
    private final Candidate candidate = new Candidate();

    OrderAdmission(EngineServices services, Breaker breaker, Outcome outcome) {
        this.outcome = outcome;
        this.breaker = breaker;
        state = services.state();
        orders = state.orders;
        context = services.context();
        lifecycle = services.lifecycle();
        positionRows = new PositionRows(state, services.images());
        admissionChecks = new AdmissionChecks(state, outcome);
        typeChecks = new OrderTypeChecks(state, outcome);
        scopeChecks = new ScopeLimitChecks(state, services.exposure(), outcome);
        limitChecks = new LimitChecks(
                state, services.exposure(), services.allocations().getLimitChecks(), outcome);
    }

    void admitNewOrder(RequestEntry entry) {
        long sendDeadlineNs = entry.sendDeadlineNs != 0 ? entry.sendDeadlineNs : computeDeadline(entry.strategyId);
        if (checkAge(entry) && resolveNewOrder(entry) && checkDeadline(sendDeadlineNs) && admitCandidate()) {
            if (candidate.position == NO_ROW) {
                candidate.position = positionRows.addPosition(candidate);
            }
            lifecycle.openOrder(entry.clientOrderId, candidate, state.group.toStoredDeadline(sendDeadlineNs));
        }
    }

    /** Returns false after a denial. */
    boolean admitReplace(RequestEntry entry, int order) {
        candidate.order = order;
        candidate.filledQuantity = orders.getFilledQuantity(order);
        candidate.reservedQuantity = orders.get(order, OrderTable.RESERVED_QUANTITY);
        candidate.reservedPrice = orders.get(order, OrderTable.VALUATION_PRICE);
        candidate.strategyId = entry.strategyId;
        candidate.accountId = orders.getInt(order, OrderTable.ACCOUNT_ID);
        candidate.position = orders.getInt(order, OrderTable.POSITION);
        candidate.sessionId = orders.getInt(order, OrderTable.SESSION_ID);
        setTerms(entry, orders.getAttributes(order));
        if (OrderTerms.hasInstructions(candidate.attributes) && !resolveReplacedType(entry, order)) {
            return false;
        }
        candidate.isReducing = isReducing(entry, order);
        long sendDeadlineNs = computeDeadline(entry.strategyId);
        if (!(candidate.isReducing || checkDeadline(sendDeadlineNs)) || !admitCandidate()) {
            return false;
        }
        queueReplace(entry, order, sendDeadlineNs);
        return true;
    }

    /** Returns false after a denial. */
    boolean checkReplaceAge(RequestEntry entry, int order) {
        return (entry.isExpired && isReducing(entry, order)) || checkAge(entry);
    }

    /**
     * If the pending replace before a reducing one is withheld, the reducing one can raise the quantity or move the price
     * at the venue. So it has a deadline too, which is that of its predecessor if it is already too old.
     */
    private void queueReplace(RequestEntry entry, int order, long sendDeadlineNs) {
        ReplaceChainTable aliases = state.replaceChains;
        int previous = candidate.isReducing ? state.replaceChainIndex.pending.findNewestAlias(order) : NO_ROW;
        boolean reducesEveryVersion = candidate.isReducing
                && (orders.getPendingReplaceCount(order) <= 1
                        || aliases.isSet(previous, ReplaceChainTable.IS_REDUCING));
        long aliasDeadlineNs = entry.isExpired && previous != NO_ROW
                ? aliases.get(previous, ReplaceChainTable.SEND_DEADLINE_NS)
                : state.group.toStoredDeadline(sendDeadlineNs);
        int alias = lifecycle.queueReplace(order, entry.clientOrderId, entry.quantity, entry.price);
        aliases.setSendCondition(alias, aliasDeadlineNs, reducesEveryVersion);
    }

    private boolean checkAge(RequestEntry entry) {
        return !entry.isExpired || outcome.deny(Reason.ORDER_TOO_OLD, entry.maxAgeMs, entry.ageMs, 0);
    }

    /** Returns the send deadline of a request that brings none, or 0. */
    private long computeDeadline(int strategyId) {
        long deadlineMs =
                StrategyTable.SEND_DEADLINE_MS.get(state.strategies.getWords(), STRATEGIES.getOffset(strategyId));
        long timeoutNs = deadlineMs == 0 ? DEFAULT_SEND_TIMEOUT_NS : MILLISECONDS.toNanos(deadlineMs);
        return deadlineMs == Topology.Strategy.NO_SEND_DEADLINE
                ? 0
                : context.wallClockNs - context.requestDelayNs + timeoutNs;
    }

    private boolean isReducing(RequestEntry replace, int order) {
        int alias = state.replaceChainIndex.pending.findNewestAlias(order);
        long quantity = alias == NO_ROW
                ? orders.get(order, OrderTable.QUANTITY)
                : state.replaceChains.get(alias, ReplaceChainTable.QUANTITY);
        long price = alias == NO_ROW
                ? orders.get(order, OrderTable.PRICE)
                : state.replaceChains.get(alias, ReplaceChainTable.PRICE);
        return replace.quantity < quantity
                && (replace.price == price || !orders.getOrderType(order).hasLimitPrice());
    }

    private boolean resolveNewOrder(RequestEntry entry) {
        if (!hasValidCodes(entry) || entry.accountId < 0 || OrderTerms.getSymbolId(entry.attributes) < 0) {
            return denyUnresolvedOrder(entry);
        }
        candidate.order = NO_ROW;
        candidate.filledQuantity = 0;
        candidate.reservedQuantity = 0;
        candidate.reservedPrice = 0;
        candidate.isReducing = false;
        candidate.strategyId = entry.strategyId;
        candidate.accountId = entry.accountId;
        setTerms(entry, entry.attributes);
        if (entry.hasInstructions) {
            System.arraycopy(entry.instructions, 0, candidate.instructions, 0, OrderInstructions.LENGTH);
            candidate.extraFields.copyFrom(entry.extraFields);
        }
        candidate.position = state.positions.findRow(candidate.accountId, candidate.symbolId);
        if (candidate.position == NO_ROW) {
            positionRows.reclaimRows();
        }
        candidate.sessionId = state.routes.findSessionId(candidate.accountId, OrderTerms.getVenueId(entry.attributes));

        if (SessionTable.POOL_ID.isSet(state.sessions.getWords(), SESSIONS.getOffset(candidate.sessionId))) {
            candidate.sessionId = state.pools.selectSession(candidate.sessionId);
        }
        if (candidate.sessionId == 0) {
            return denyUnresolvedOrder(entry);
        }
        return OrderTerms.hasVersion2Codes(entry.attributes) || resolveOrderType(entry);
    }

    /** The ack of a market or stop order has its protection price, so that replaces the price of {@code entry}. */
    private boolean resolveOrderType(RequestEntry entry) {
        if (!typeChecks.checkNewOrder(candidate)) {
            return false;
        }
        adoptPrice(entry, entry.hasInstructions && OrderTypeFields.isUnprotected(entry.instructions));
        return true;
    }

    private boolean resolveReplacedType(RequestEntry entry, int order) {
        if (!typeChecks.checkReplace(candidate)) {
            return false;
        }
        adoptPrice(entry, orders.isUnprotected(order));
        return orders.getOrderType(order).hasLimitPrice()
                || isReducing(entry, order)
                || typeChecks.checkOrderNotional(candidate);
    }

    private void adoptPrice(RequestEntry entry, boolean isUnprotected) {
        entry.price = candidate.price;
        setTerms(entry, candidate.attributes);
        if (isUnprotected) {
            candidate.valuationPrice = state.symbols.get(candidate.symbolId, SymbolTable.SELL_VALUATION_PRICE);
        }
    }

    private boolean hasValidCodes(RequestEntry entry) {
        return (OrderTerms.hasVersion2Codes(entry.attributes) && !entry.hasInstructions) || hasExtendedCodes(entry);
    }

    private boolean hasExtendedCodes(RequestEntry entry) {
        return OrderTerms.hasDefinedCodes(entry.attributes)
                && OrderTerms.hasInstructions(entry.attributes) == entry.hasInstructions
                && (!entry.hasInstructions || OrderInstructions.hasOnlyDefinedBits(entry.instructions));
    }

    private boolean denyUnresolvedOrder(RequestEntry entry) {
        int cause = InvalidOrders.NO_ROUTE;
        if (entry.accountId < 0) {
            cause = InvalidOrders.UNKNOWN_ACCOUNT;
        } else if (OrderTerms.getSymbolId(entry.attributes) < 0) {
            cause = InvalidOrders.UNKNOWN_SYMBOL;
        } else if (!hasValidCodes(entry)) {
            cause = InvalidOrders.UNDEFINED_CODE;
        }
        return outcome.deny(Reason.INVALID_ORDER, 0, cause, 0);
    }

    private boolean checkDeadline(long sendDeadlineNs) {
        return !RequestRecord.isExpired(sendDeadlineNs, context.wallClockNs)
                || outcome.deny(Reason.SEND_DEADLINE, sendDeadlineNs, context.wallClockNs, 0);
    }

    private boolean admitCandidate() {
        if (!admissionChecks.checkCandidate(candidate)) {
            return false;
        }
        boolean hasScopeLimits = state.group.isSet(GroupTable.HAS_FIRM_LIMITS)
                || StrategyTable.HAS_LIMITS.isSet(
                        state.strategies.getWords(), STRATEGIES.getOffset(candidate.strategyId));
        return hasScopeLimits ? admitWithinScopeLimits() : admitWithinAccountLimits();
    }

    /** These checks come first, so that an order that they deny requests no allocation. */
    private boolean admitWithinScopeLimits() {
        int strategyRow = state.scopeLimits.findStrategyRow(candidate.strategyId);
        if (breaker.haltIfRepeated(candidate, strategyRow)) {
            return outcome.deny(Reason.HALTED);
        }
        if (!scopeChecks.checkCandidate(candidate, strategyRow) || !admitWithinAccountLimits()) {
            return false;
        }
        scopeChecks.recordAdmission(candidate.strategyId, strategyRow, context.journalTimeNs);
        breaker.recordAdmission(candidate, strategyRow);
        return true;
    }

    private boolean admitWithinAccountLimits() {
        if (!limitChecks.checkCandidate(candidate)) {
            return false;
        }
        state.rateWindow.recordAdmission(candidate.accountId, context.journalTimeNs);
        return true;
    }

    private void setTerms(RequestEntry entry, long attributes) {
        candidate.quantity = entry.quantity;
        candidate.price = entry.price;
        candidate.attributes = attributes;
        candidate.symbolId = OrderTerms.getSymbolId(attributes);
        candidate.scaleCode = entry.scaleCode;
        long bandTopValue =
                SymbolTable.SELL_VALUATION_PRICE.get(state.symbols.getWords(), SYMBOLS.getOffset(candidate.symbolId));
        candidate.valuationPrice = state.symbols.allowsNegativePrices(candidate.symbolId)
                ? bandTopValue
                : candidate.selectBySide(
                        state.symbols.convertPrice(
                                candidate.symbolId, SymbolTable.BUY_FACTOR, Math.max(0, entry.price)),
                        bandTopValue);
    }
}
