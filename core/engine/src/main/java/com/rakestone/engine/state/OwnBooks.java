package com.rakestone.engine.state;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolTerms;
import com.rakestone.protocol.sbe.HaltScope;
import java.util.BitSet;

/**
 * The best prices of the accounts that prevent self-trades, for each symbol, venue and side. An order counts at the most
 * aggressive price of its versions. One that cannot rest does not count, because its venue ends it before the session's next request,
 * unless another session of its pool, or another strategy of its session's backlog, can overtake it.
 */
public final class OwnBooks {
    /** The lowest price of more pending replaces than this is not searched for after each answer, so it can stay too low. */
    private static final int MAX_SCANNED_REPLACE_COUNT = 8;

    private static final RowLayout ROOT_LAYOUT = KeyedTable.createKeyedLayout();
    static final Column ROOT = ROOT_LAYOUT.addRowNumber("root");

    /** A buy's priority is its price plus {@link #getPriceOffset}, and a sell's is the negation of that sum. */
    final RestingOrderTable heaps;

    /** Keyed by the venue ID and {@link #toKey}. */
    final KeyedTable roots;

    private final State state;
    private final AccountTable accounts;
    private final OrderTable orders;

    OwnBooks(State state, int initialCapacity) {
        this.state = state;
        accounts = state.accounts;
        orders = state.orders;
        heaps = new RestingOrderTable(initialCapacity);
        roots = new KeyedTable(ROOT_LAYOUT, initialCapacity);
    }

    /** Returns what makes every price of the symbol positive, because a priority has its side as its sign. */
    public long getPriceOffset(int symbolId) {
        return state.symbols.allowsNegativePrices(symbolId) ? 2 * SymbolTerms.MAX_SIGNED_PRICE : 0;
    }

    /** Returns the offset price of the account's best order on the other side if the candidate crosses it; otherwise 0. */
    public long findCrossedPrice(Candidate candidate) {
        int book = roots.findRow(
                OrderTerms.getVenueId(candidate.attributes), toKey(candidate.position, !candidate.isSell()));
        long crossedPrice = getCrossedPrice(heaps.getPriority(roots.getInt(book, ROOT)), candidate);
        return (crossedPrice != 0 || state.carriedExposure.size() == 0)
                ? crossedPrice
                : findCrossedDetachedPrice(candidate);
    }

    /** A session's detached orders may still work while the other members of its pool trade. */
    private long findCrossedDetachedPrice(Candidate candidate) {
        long price = 0;
        for (int sessionId = state.pools.getFirstMemberId(candidate.sessionId);
                sessionId != 0 && price == 0;
                sessionId = state.pools.getNextMemberId(sessionId)) {
            price = getCrossedPrice(getDetachedPriority(sessionId, candidate), candidate);
        }
        return price;
    }

    private long getDetachedPriority(int sessionId, Candidate candidate) {
        CarriedExposureTable rows = state.carriedExposure;
        return rows.get(
                rows.findRow(sessionId, toKey(candidate.position, !candidate.isSell())), CarriedExposureTable.PRIORITY);
    }

    private long getCrossedPrice(long priority, Candidate candidate) {
        long price = candidate.price + getPriceOffset(candidate.symbolId);
        return priority + candidate.selectBySide(price, -price) >= 0 ? Math.abs(priority) : 0;
    }

    /** Follows the admission of an order, and each change of its versions. */
    public void updateOrder(int accountId, int order) {
        if (isEnabled(accountId)) {
            setPriority(order, computePriority(order));
        }
    }

    public void removeOrder(int accountId, int order) {
        if (isEnabled(accountId)) {
            setPriority(order, 0);
        }
    }

    /** Follows a change of limits. Visits the open orders once if the mode of any account has changed. */
    public void reviewModes() {
        BitSet changedIds = new BitSet();
        for (int accountId = 0; accountId < accounts.size(); accountId++) {
            if (state.limits.isEnabled(accountId, LimitType.PREVENT_SELF_TRADES) != isEnabled(accountId)) {
                accounts.setFlag(accountId, AccountTable.PREVENTS_SELF_TRADES, !isEnabled(accountId));
                changedIds.set(accountId);
            }
        }
        if (changedIds.isEmpty()) {
            return;
        }
        BitSet openOrders = changedIds.cardinality() == 1
                ? state.orderScopes.findOpenOrders(HaltScope.ACCOUNT, changedIds.nextSetBit(0))
                : state.orderScopes.findOpenOrders(HaltScope.FIRM, 0);
        openOrders.stream().forEach(order -> {
            int accountId = orders.getInt(order, OrderTable.ACCOUNT_ID);
            if (changedIds.get(accountId)) {
                setPriority(order, isEnabled(accountId) ? computePriority(order) : 0);
            }
        });
    }

    /** Follows the first join of a session's pool, after which its orders that cannot rest count too. */
    public void reviewSession(int sessionId) {
        state.backlog.numberSelectedRequests(sessionId, (kind, order, argument) -> true);
        for (long number = state.requests.findNextNumber(sessionId, 0);
                number != VenueQueue.NO_REQUEST;
                number = state.requests.findNextNumber(sessionId, number)) {
            int order = state.requests.getInt(state.requests.findRow(sessionId, number), RequestTable.ORDER);
            if (orders.isSet(order, OrderTable.IS_OPEN)) {
                updateOrder(orders.getInt(order, OrderTable.ACCOUNT_ID), order);
            }
        }
    }

    public boolean isEnabled(int accountId) {
        return AccountTable.PREVENTS_SELF_TRADES.isSet(accounts.getWords(), Strides.ACCOUNTS.getOffset(accountId));
    }

    /** Returns a buy's most aggressive offset price, or a sell's negated; 0 if the order does not count. */
    public long computePriority(int order) {
        long attributes = orders.getAttributes(order);
        if (OrderTerms.isImmediate(OrderTerms.getTimeInForce(attributes))
                && !orders.getOrderType(order).hasStopPrice()
                && !canBeOvertaken(order)) {
            return 0;
        }
        long offset = getPriceOffset(OrderTerms.getSymbolId(attributes));
        if (!OrderTerms.isSell(attributes)) {
            return offset + state.getHighestPrice(order);
        }
        PendingAliases pending = state.replaceChainIndex.pending;
        int pendingCount = orders.getPendingReplaceCount(order);
        long oldPriority = heaps.getPriority(order);
        if (pendingCount > MAX_SCANNED_REPLACE_COUNT && oldPriority != 0) {
            return Math.max(
                    oldPriority,
                    -offset - state.replaceChains.get(pending.findNewestAlias(order), ReplaceChainTable.PRICE));
        }
        long price = orders.get(order, OrderTable.PRICE);
        return -offset - (pendingCount == 0 ? price : Math.min(price, pending.findMinPrice(order)));
    }

    private boolean canBeOvertaken(int order) {
        int sessionId = orders.getInt(order, OrderTable.SESSION_ID);
        return state.sessions.isSet(sessionId, SessionTable.POOL_ID) || state.backlog.hasRequests(sessionId);
    }

    /** A priority of 0 removes the order. */
    private void setPriority(int order, long priority) {
        long oldPriority = heaps.getPriority(order);
        if (priority == oldPriority) {
            return;
        }
        int book = roots.findOrInsertRow(OrderTerms.getVenueId(orders.getAttributes(order)), getKey(order));
        int root = roots.getInt(book, ROOT);
        if (oldPriority != 0) {
            root = heaps.removeOrder(root, order);
        }
        if (priority != 0) {
            root = heaps.insertOrder(root, order, priority);
        }
        if (root == NO_ROW) {
            roots.deleteRow(book);
        } else {
            roots.set(book, ROOT, root);
        }
    }

    long getKey(int order) {
        return toKey(orders.getInt(order, OrderTable.POSITION), orders.isSell(order));
    }

    static long toKey(int position, boolean isSell) {
        return 2L * position + (isSell ? 1 : 0);
    }
}
