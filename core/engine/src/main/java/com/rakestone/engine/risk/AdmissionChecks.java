package com.rakestone.engine.risk;

import static com.rakestone.engine.state.Strides.SESSIONS;
import static com.rakestone.engine.state.Strides.STRATEGIES;
import static com.rakestone.engine.state.Strides.SYMBOLS;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.Candidate;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.PositionCapacity;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.protocol.InvalidOrders;
import com.rakestone.protocol.sbe.Reason;

/**
 * The checks of a new order or replace that do not depend on risk limits. Each returns false after a denial. A denial
 * returns at once, because the JIT compiler reloads every table after a branch that contains a call.
 */
public final class AdmissionChecks {
    private static final long MILLISECONDS_PER_SECOND = 1000;

    private final State state;
    private final GroupTable group;
    private final Outcome outcome;

    public AdmissionChecks(State state, Outcome outcome) {
        this.state = state;
        this.outcome = outcome;
        group = state.group;
    }

    public boolean checkCandidate(Candidate candidate) {
        return checkTerms(candidate) && checkSession(candidate) && checkCapacities(candidate);
    }

    private boolean checkTerms(Candidate candidate) {
        if (!state.permissions.isPermitted(candidate.strategyId, candidate.accountId)) {
            return outcome.deny(Reason.NOT_PERMITTED);
        }
        long[] words = state.symbols.getWords();
        long symbol = SYMBOLS.getOffset(candidate.symbolId);
        long scaleCode = SymbolTable.SCALE.get(words, symbol);
        if (candidate.scaleCode != scaleCode) {
            return outcome.deny(Reason.INVALID_ORDER, 0, InvalidOrders.WRONG_SCALE, scaleCode);
        }
        long lotSize = SymbolTable.LOT_SIZE.get(words, symbol);
        if (candidate.quantity <= candidate.filledQuantity || candidate.quantity % lotSize != 0) {
            return denyQuantity(lotSize, candidate.filledQuantity, candidate.quantity);
        }
        if (candidate.isReducing) {
            return true;
        }
        long price = candidate.price;
        long minPrice = SymbolTable.MIN_PRICE.get(words, symbol);
        long maxPrice = SymbolTable.MAX_PRICE.get(words, symbol);
        if (price < minPrice || price > maxPrice) {
            return denyPrice(price < minPrice ? minPrice : maxPrice, 0, price);
        }
        long tickSize = state.symbols.findTickSize(candidate.symbolId, price);
        return price % tickSize == 0 || denyPrice(tickSize, price % tickSize, price);
    }

    private boolean denyQuantity(long lotSize, long filledQuantity, long quantity) {
        boolean isOffLot = quantity > filledQuantity;
        return outcome.deny(Reason.INVALID_ORDER, lotSize, isOffLot ? InvalidOrders.OFF_LOT : filledQuantity, quantity);
    }

    private boolean denyPrice(long limit, long tickRemainder, long price) {
        outcome.deny(Reason.INVALID_ORDER, limit, tickRemainder, price);
        return outcome.markNotional();
    }

    private boolean checkSession(Candidate candidate) {
        long[] words = state.sessions.getWords();
        long session = SESSIONS.getOffset(candidate.sessionId);
        if (SessionTable.HAS_TERM_LIMITS.isSet(words, session) && !checkProtocol(candidate)) {
            return false;
        }
        // In a reopened day, the venue's answer to the close would end an order that was admitted before it.
        if (!group.isSet(GroupTable.IS_DAY_OPEN) || SessionTable.IS_CLOSING.isSet(words, session)) {
            return outcome.deny(Reason.DAY_CLOSED);
        }
        if (group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)
                || (state.halts.size() > 0
                        && state.halts.isOrderHalted(candidate.accountId, candidate.strategyId, candidate.attributes)
                        && !isTreatedAsCancel(candidate))) {
            return outcome.deny(Reason.HALTED);
        }

        if (SessionTable.HAS_BREAK.isSet(words, session)) {
            return outcome.deny(Reason.VENUE_BREAK);
        }
        if (SessionTable.IS_DOWN.isSet(words, session) && !isTreatedAsCancel(candidate)) {
            return outcome.deny(Reason.SESSION_DOWN);
        }
        return checkQueue(candidate, words, session);
    }

    private boolean checkProtocol(Candidate candidate) {
        int cause = state.layers.getSessionLayer(candidate.sessionId).findInexpressibleTerm(candidate);
        return cause == 0 || outcome.deny(Reason.INVALID_ORDER, 0, cause, 0);
    }

    private boolean checkQueue(Candidate candidate, long[] words, long session) {
        long unansweredCount = SessionTable.UNANSWERED_COUNT.get(words, session);
        long requestsPerSecond = SessionTable.MAX_REQUESTS_PER_SECOND.get(words, session);
        long ownCount = StrategyTable.UNANSWERED_ADMISSION_COUNT.get(
                state.strategies.getWords(), STRATEGIES.getOffset(candidate.strategyId));
        long admissionCount = unansweredCount
                + SessionTable.BACKLOG_COUNT.get(words, session)
                - SessionTable.UNANSWERED_CANCEL_COUNT.get(words, session);
        long capacity = group.get(GroupTable.MAX_UNANSWERED_REQUESTS);
        return (requestsPerSecond == 0
                        || checkThrottle(
                                requestsPerSecond,
                                state.layers.countQueuedRequests(candidate.sessionId)
                                        + state.backlog.countPrecedingRequests(
                                                candidate.sessionId, candidate.strategyId),
                                ownCount))
                && (!CapacityShares.isScarce(capacity, admissionCount)
                        || checkShare(capacity, admissionCount, ownCount));
    }

    /** If it is no reduction of the version at the venue, a halt still withholds it at the send. */
    private boolean isTreatedAsCancel(Candidate candidate) {
        return candidate.isReducing;
    }

    private boolean checkCapacities(Candidate candidate) {
        if (group.isSet(GroupTable.IS_DISK_LOW)) {
            return outcome.deny(Reason.CAPACITY);
        }
        long maxOrderCount = group.get(GroupTable.MAX_OPEN_ORDERS);
        long maxRate = group.get(GroupTable.MAX_ORDERS_PER_SECOND);
        long rate = state.rateWindow.getAdmissionCount();
        int orderCount = state.orders.size();
        return (!CapacityShares.isScarce(maxOrderCount, orderCount)
                        || candidate.order != NO_ROW
                        || checkShare(
                                maxOrderCount,
                                orderCount,
                                state.strategies.get(candidate.strategyId, StrategyTable.OPEN_ORDER_COUNT)))
                && (candidate.position != NO_ROW
                        || checkShare(
                                PositionCapacity.getCapacity(state, candidate.accountId),
                                state.positions.size(),
                                state.strategies.get(candidate.strategyId, StrategyTable.ADDED_POSITION_COUNT)))
                && (!CapacityShares.isScarce(maxRate, rate)
                        || checkShare(
                                maxRate, rate, state.accounts.get(candidate.accountId, AccountTable.ORDERS_IN_WINDOW)));
    }

    private boolean checkShare(long capacity, long used, long ownUsage) {
        long limit = CapacityShares.computeLimit(group, capacity, ownUsage);
        return used < limit || outcome.deny(Reason.CAPACITY, limit, used, 1);
    }

    /** A request waits for those ahead of it, so the bound on its wait is a bound on the length of the queue. */
    private boolean checkThrottle(long requestsPerSecond, long queueLength, long ownCount) {
        long maxQueueLength =
                1 + requestsPerSecond * group.get(GroupTable.MAX_THROTTLE_WAIT_MS) / MILLISECONDS_PER_SECOND;
        return outcome.checkLimit(
                Reason.VENUE_THROTTLE, CapacityShares.computeLimit(group, maxQueueLength, ownCount), queueLength, 1);
    }
}
