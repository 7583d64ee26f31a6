package com.rakestone.engine.order;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.LimitType;
import com.rakestone.engine.risk.AdmissionChecks;
import com.rakestone.engine.risk.Amounts;
import com.rakestone.engine.risk.CapacityShares;
import com.rakestone.engine.risk.LimitChecks;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.Candidate;
import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.LimitColumn;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.engine.strategy.Fingerprints;
import com.rakestone.protocol.OrderTerms;

/** Admits a new order that passes every check, is far from every capacity, and has a position row. */
final class NewOrderPath extends FastPath {
    private static final LimitColumn MAX_ORDER_QUANTITY = LimitColumn.of(LimitType.MAX_ORDER_QUANTITY);
    private static final LimitColumn MAX_ORDER_NOTIONAL = LimitColumn.of(LimitType.MAX_ORDER_NOTIONAL);
    private static final LimitColumn MAX_GROSS_NOTIONAL = LimitColumn.of(LimitType.MAX_GROSS_NOTIONAL);
    private static final LimitColumn MAX_ORDERS_PER_SECOND = LimitColumn.of(LimitType.MAX_ORDERS_PER_SECOND);
    private static final LimitColumn MAX_LONG_POSITION = LimitColumn.of(LimitType.MAX_LONG_POSITION);
    private static final LimitColumn MAX_SHORT_POSITION = LimitColumn.of(LimitType.MAX_SHORT_POSITION);

    /** A few amounts of this many bits can be added without an overflow. */
    private static final int AMOUNT_BITS = 60;

    private final Candidate candidate = new Candidate();
    private final EntryContext context;

    NewOrderPath(State state, EventPublisher events, EntryContext context) {
        super(state, events);
        this.context = context;
    }

    /** The parameters are the words of a DeadlineOrderEntry. */
    boolean tryAdmitOrder(
            long orderId, long senderAndAccount, long quantity, long price, long attributes, long sendDeadlineNs) {
        Candidate order = candidate;
        order.strategyId = (char) senderAndAccount;
        order.accountId = (int) (senderAndAccount >>> Integer.SIZE);
        order.symbolId = OrderTerms.getSymbolId(attributes);
        order.quantity = quantity;
        order.price = price;
        order.attributes = attributes;
        if (!isNewRequest((int) senderAndAccount, orderId)
                || RequestTable.isExpired(sendDeadlineNs, context.wallClockNs)
                || !tryResolveOrder(order)
                || !isWithinLimits(order)) {
            return false;
        }
        state.rateWindow.recordAdmission(order.accountId, context.journalTimeNs);
        int row = orders.insertOrder(orderId, order);
        state.indexOpenOrder(row);
        addReservation(order.accountId, order.position, attributes, quantity, order.valuationPrice, 1);
        long[] words = strategies.getWords();
        long strategy = STRATEGIES.getOffset(order.strategyId);
        StrategyTable.OPEN_ORDER_COUNT.add(words, strategy, 1);
        StrategyTable.UNANSWERED_ADMISSION_COUNT.add(words, strategy, 1);
        group.add(GroupTable.OPEN_ORDER_COUNT, 1);
        requests.enqueueRequest(
                order.sessionId,
                RequestTable.NEW,
                row,
                strategies.resolveSendDeadline(order.strategyId, sendDeadlineNs, context.wallClockNs));
        publishAck(
                order.strategyId,
                orderId,
                Fingerprints.hashNewOrder(
                        attributes,
                        quantity,
                        price,
                        sendDeadlineNs,
                        accounts.getLongNameHash(order.accountId),
                        state.symbols.getLongNameHash(order.symbolId)));
        return true;
    }

    /** Completes {@code order}, and returns whether it passes {@link AdmissionChecks}. */
    private boolean tryResolveOrder(Candidate order) {
        if ((order.accountId | order.symbolId) < 0
                || order.symbolId >= state.symbols.size()
                || !OrderTerms.hasValidCodes(order.attributes)
                || !state.permissions.isPermitted(order.strategyId, order.accountId)) {
            return false;
        }
        order.sessionId = state.routes.findSessionId(order.accountId, OrderTerms.getVenueId(order.attributes));
        order.position = positions.findRow(order.accountId, order.symbolId);
        long[] words = state.symbols.getWords();
        long symbol = SYMBOLS.getOffset(order.symbolId);
        order.valuationPrice = selectBySide(order, order.price, SymbolTable.SELL_VALUATION_PRICE.get(words, symbol));
        return order.sessionId != 0
                && order.position != NO_ROW
                && order.quantity > 0
                && order.price >= SymbolTable.MIN_PRICE.get(words, symbol)
                && order.price <= SymbolTable.MAX_PRICE.get(words, symbol)
                && order.quantity % SymbolTable.LOT_SIZE.get(words, symbol) == 0
                && order.price % SymbolTable.TICK_SIZE.get(words, symbol) == 0
                && isUnrestricted(order.sessionId)
                && (state.halts.size() == 0
                        || !state.halts.isOrderHalted(order.accountId, order.strategyId, order.attributes));
    }

    private boolean isUnrestricted(int sessionId) {
        long[] words = sessions.getWords();
        long session = SESSIONS.getOffset(sessionId);
        long admissionCount = SessionTable.UNANSWERED_COUNT.get(words, session)
                - SessionTable.UNANSWERED_CANCEL_COUNT.get(words, session);
        return group.isSet(GroupTable.IS_DAY_OPEN)
                && !group.isSet(GroupTable.IS_DISK_LOW)
                && !SessionTable.IS_CLOSING.isSet(words, session)
                && !SessionTable.HAS_BREAK.isSet(words, session)
                && !SessionTable.IS_DOWN.isSet(words, session)
                && !SessionTable.MAX_REQUESTS_PER_SECOND.isSet(words, session)
                && !CapacityShares.isScarce(group.get(GroupTable.MAX_UNANSWERED_REQUESTS), admissionCount)
                && !CapacityShares.isScarce(group.get(GroupTable.MAX_OPEN_ORDERS), orders.size())
                && !CapacityShares.isScarce(
                        group.get(GroupTable.MAX_ORDERS_PER_SECOND), state.rateWindow.getAdmissionCount());
    }

    /** Returns whether {@code order} passes {@link LimitChecks}. A missing limit is -1, so nothing fits it. */
    private boolean isWithinLimits(Candidate order) {
        long[] accountWords = accounts.getWords();
        long account = ACCOUNTS.getOffset(order.accountId);
        long[] positionWords = positions.getWords();
        long position = POSITIONS.getOffset(order.position);
        long workingNotional = AccountTable.WORKING_NOTIONAL.get(accountWords, account);
        long filledNotional = AccountTable.FILLED_NOTIONAL.get(accountWords, account);
        long netQuantity = PositionTable.NET_QUANTITY.get(positionWords, position);
        long workingQuantity = selectBySide(
                order,
                PositionTable.WORKING_BUYS.get(positionWords, position),
                PositionTable.WORKING_SELLS.get(positionWords, position));
        long positionLimit = PositionTable.mayHaveOverride(positionWords, position)
                ? getPositionLimit(order)
                : selectBySide(
                        order,
                        MAX_LONG_POSITION.get(accountWords, account),
                        MAX_SHORT_POSITION.get(accountWords, account));
        long quantity = order.quantity;
        long notionalBound = Amounts.multiplySaturated(quantity, order.price | order.valuationPrice);
        return (notionalBound | workingNotional | filledNotional | workingQuantity | Math.abs(netQuantity))
                                >>> AMOUNT_BITS
                        == 0
                && !AccountTable.IS_OVER_LIMIT.isSet(accountWords, account)
                && quantity <= MAX_ORDER_QUANTITY.get(accountWords, account)
                && quantity * order.price <= MAX_ORDER_NOTIONAL.get(accountWords, account)
                && positionLimit >= 0
                && workingQuantity + selectBySide(order, netQuantity, -netQuantity) + quantity <= positionLimit
                && workingNotional + filledNotional + quantity * order.valuationPrice
                        <= MAX_GROSS_NOTIONAL.get(accountWords, account)
                && AccountTable.ORDERS_IN_WINDOW.get(accountWords, account)
                        < MAX_ORDERS_PER_SECOND.get(accountWords, account);
    }

    private long getPositionLimit(Candidate order) {
        return state.limits.getPositionLimit(
                order.accountId,
                order.position,
                OrderTerms.isSell(order.attributes) ? LimitType.MAX_SHORT_POSITION : LimitType.MAX_LONG_POSITION);
    }

    private static long selectBySide(Candidate order, long buyValue, long sellValue) {
        return buyValue ^ ((buyValue ^ sellValue) & OrderTerms.getSellMask(order.attributes));
    }
}
