package com.rakestone.engine.risk;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.Candidate;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.HaltTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.engine.table.Column;
import com.rakestone.protocol.sbe.HaltScope;
import com.rakestone.protocol.sbe.Reason;

/** The checks of a new order or replace that do not depend on risk limits. Each returns false after a denial. */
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
        return checkPermission(candidate)
                && checkQuantity(candidate)
                && (candidate.isReducing || checkPrice(candidate))
                && checkTradingState(candidate)
                && checkSession(candidate.sessionId, candidate.strategyId)
                && checkCapacities(candidate);
    }

    private boolean checkPermission(Candidate candidate) {
        return state.permissions.isPermitted(candidate.strategyId, candidate.accountId)
                || outcome.deny(Reason.NOT_PERMITTED);
    }

    private boolean checkQuantity(Candidate candidate) {
        long lotSize = state.symbols.get(candidate.symbolId, SymbolTable.LOT_SIZE);
        long filledQuantity = state.orders.getFilledQuantity(candidate.order);
        return (candidate.quantity > filledQuantity && candidate.quantity % lotSize == 0)
                || outcome.deny(Reason.INVALID_ORDER, lotSize, filledQuantity, candidate.quantity);
    }

    private boolean checkPrice(Candidate candidate) {
        long price = candidate.price;
        long minPrice = state.symbols.get(candidate.symbolId, SymbolTable.MIN_PRICE);
        long maxPrice = state.symbols.get(candidate.symbolId, SymbolTable.MAX_PRICE);
        if (price < minPrice || price > maxPrice) {
            return outcome.deny(Reason.INVALID_ORDER, price < minPrice ? minPrice : maxPrice, 0, price);
        }
        long tickSize = state.symbols.get(candidate.symbolId, SymbolTable.TICK_SIZE);
        return price % tickSize == 0 || outcome.deny(Reason.INVALID_ORDER, tickSize, 0, price);
    }

    private boolean checkTradingState(Candidate candidate) {
        // In a reopened day, the venue's answer to the close would end an order that was admitted before it.
        boolean isOpen = group.isSet(GroupTable.IS_DAY_OPEN)
                && !state.sessions.isSet(candidate.sessionId, SessionTable.IS_CLOSING);
        return (isOpen || outcome.deny(Reason.DAY_CLOSED))
                && (!isHalted(candidate) || outcome.deny(Reason.HALTED))
                && (!hasBreak(candidate.sessionId) || outcome.deny(Reason.VENUE_BREAK));
    }

    /** Only version 1 sets the group's flag. */
    private boolean hasBreak(int sessionId) {
        return state.sessions.isSet(sessionId, SessionTable.HAS_BREAK) || group.isSet(GroupTable.HAS_BREAK);
    }

    private boolean isHalted(Candidate candidate) {
        HaltTable halts = state.halts;
        return halts.size() > 0
                && (halts.isHalted(HaltScope.FIRM, 0)
                        || halts.isHalted(HaltScope.ACCOUNT, candidate.accountId)
                        || halts.isHalted(HaltScope.STRATEGY, candidate.strategyId)
                        || halts.isHalted(HaltScope.SYMBOL, candidate.symbolId)
                        || halts.isHalted(
                                HaltScope.VENUE, state.sessions.getInt(candidate.sessionId, SessionTable.VENUE_ID)));
    }

    private boolean checkSession(int sessionId, int strategyId) {
        SessionTable sessions = state.sessions;
        if (sessions.isSet(sessionId, SessionTable.IS_DOWN)) {
            return outcome.deny(Reason.SESSION_DOWN);
        }
        long unansweredCount = sessions.get(sessionId, SessionTable.UNANSWERED_COUNT);
        long requestsPerSecond = sessions.get(sessionId, SessionTable.MAX_REQUESTS_PER_SECOND);
        long ownCount = state.strategies.get(strategyId, StrategyTable.UNANSWERED_ADMISSION_COUNT);
        long cancelCount = sessions.get(sessionId, SessionTable.UNANSWERED_CANCEL_COUNT);
        return (requestsPerSecond == 0 || checkThrottle(requestsPerSecond, unansweredCount, ownCount))
                && checkCapacity(GroupTable.MAX_UNANSWERED_REQUESTS, unansweredCount - cancelCount, ownCount);
    }

    /** A request waits for those ahead of it, so the bound on its wait is a bound on the length of the queue. */
    private boolean checkThrottle(long requestsPerSecond, long unansweredCount, long ownCount) {
        long maxQueueLength =
                1 + requestsPerSecond * group.get(GroupTable.MAX_THROTTLE_WAIT_MS) / MILLISECONDS_PER_SECOND;
        return outcome.checkLimit(
                Reason.VENUE_THROTTLE,
                CapacityShares.computeLimit(group, maxQueueLength, ownCount),
                unansweredCount,
                1);
    }

    private boolean checkCapacities(Candidate candidate) {
        return (!group.isSet(GroupTable.IS_DISK_LOW) || outcome.deny(Reason.CAPACITY))
                && (candidate.order != NO_ROW
                        || checkCapacity(
                                GroupTable.MAX_OPEN_ORDERS,
                                state.orders.size(),
                                state.strategies.get(candidate.strategyId, StrategyTable.OPEN_ORDER_COUNT)))
                && (candidate.position != NO_ROW
                        || checkCapacity(
                                GroupTable.MAX_POSITIONS,
                                state.positions.size(),
                                state.strategies.get(candidate.strategyId, StrategyTable.ADDED_POSITION_COUNT)))
                && checkCapacity(
                        GroupTable.MAX_ORDERS_PER_SECOND,
                        state.rateWindow.getAdmissionCount(),
                        state.accounts.get(candidate.accountId, AccountTable.ORDERS_IN_WINDOW));
    }

    private boolean checkCapacity(Column capacity, long used, long ownUsage) {
        long limit = CapacityShares.computeLimit(group, group.get(capacity), ownUsage);
        return used < limit || outcome.deny(Reason.CAPACITY, limit, used, 1);
    }
}
