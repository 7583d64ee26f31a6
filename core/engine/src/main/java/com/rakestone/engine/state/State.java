package com.rakestone.engine.state;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.RowTable;
import com.rakestone.engine.table.TableSet;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.OrderTerms;
import java.io.IOException;
import java.io.InputStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** All replicated state. Nothing outside these tables influences a later entry, except the event history. */
public final class State {
    /** Sessions whose request queues fit the preallocation while all are full and every order is being canceled. */
    static final int PREALLOCATED_SESSION_COUNT = 4;

    public final GroupTable group = new GroupTable();
    public final CounterTable counters = new CounterTable();
    public final SessionTable sessions = new SessionTable();
    public final DetachedOrderTable detachedOrders = new DetachedOrderTable();
    public final DetachedOutcomeTable detachedOutcomes = new DetachedOutcomeTable();
    public final DetachedReplaceTable detachedReplaces = new DetachedReplaceTable();
    public final CarriedExposureTable carriedExposure = new CarriedExposureTable();
    public final RouteTable routes = new RouteTable();
    public final PermissionTable permissions = new PermissionTable();

    /** The accounts that a strategy may have events of in the trading day, although it has lost them. */
    public final PermissionTable formerPermissions = new PermissionTable();

    public final RevocationTable revocations = new RevocationTable();
    public final KeyTable keys = new KeyTable();
    public final VenueFeatureTable venueFeatures = new VenueFeatureTable();
    public final HaltTable halts = new HaltTable();
    public final MassCancelTable massCancels = new MassCancelTable();
    public final ScopeLimitTable scopeLimits = new ScopeLimitTable();
    /** The ended trading days, which cannot be opened again. */
    public final IdSetTable usedDays = new IdSetTable();
    /** The days that have ended since the last one that may have had a request or an execution. */
    public final IdSetTable nonTradingDays = new IdSetTable();

    public final DateTable dates = new DateTable(group);
    public final RestoredSessionTable restoredSessions = new RestoredSessionTable();
    public final RecoveredCountTable recoveredCounts = new RecoveredCountTable();
    public final RecoveredFillTable recoveredFills = new RecoveredFillTable();

    /** The days whose orders an unconfirmed restore may lack, and whose booked executions a lookup can all find. */
    public final IdSetTable importableDays = new IdSetTable();

    public final ReleasedAccountTable releasedAccounts = new ReleasedAccountTable();

    /** The moved executions that their holders have booked, and need again after a restore. */
    public final MovedExecutionTable transferredExecutions = new MovedExecutionTable();
    /** The groups of the cluster that may hold accounts. */
    public final IdSetTable registeredGroups = new IdSetTable();

    public final ReservedSessionTable reservedSessions = new ReservedSessionTable();
    public final MovedExecutionTable movedExecutions = new MovedExecutionTable();

    public final CutoffTable cutoffs = new CutoffTable();
    public final LateExecutionTable lateExecutions = new LateExecutionTable();
    public final AlarmTable alarms = new AlarmTable();
    public final ChangedRowTable changedRows = new ChangedRowTable();
    public final ReviewTable review = new ReviewTable();
    public final CommandTable commands = new CommandTable();
    public final FormerCommandTable formerCommands = new FormerCommandTable();
    public final LimitHistoryTable limitHistory = new LimitHistoryTable();
    public final ScopeLimitHistoryTable scopeLimitHistory = new ScopeLimitHistoryTable();
    public final WallClockOffsetTable wallClockOffsets = new WallClockOffsetTable();
    public final AllocationState shared = new AllocationState();
    public final StagingTable staging;
    public final StrategyTable strategies;
    public final AccountTable accounts;
    public final SymbolTable symbols;
    public final PositionTable positions;
    public final OrderTable orders;
    public final ReplaceChainTable replaceChains;
    public final ReplaceChainIndex replaceChainIndex;
    public final RequestTable requests;
    public final SessionBacklogs backlog;
    public final HeldRequestTable heldRequests;
    public final ShedRangeTable shedRanges;
    public final OvertakenRequestTable overtakenRequests;
    public final RateWindowTable rateWindow;
    public final Limits limits;
    public final OwnBooks ownBooks;
    public final OrderScopeIndex orderScopes;
    public final CancelableOrderIndex cancelableOrders;
    public final SessionLayers layers;
    public final SessionPools pools;
    public final TableSet tables = new TableSet();

    private boolean hasPreallocation = true;

    public State(Capacities preallocation) {
        staging = new StagingTable(HeapEstimate.countFileRows(preallocation));
        strategies = new StrategyTable(preallocation.maxStrategies());
        accounts = new AccountTable(preallocation.maxAccounts());
        symbols = new SymbolTable(preallocation.maxSymbols());
        positions = new PositionTable(preallocation.maxPositions(), accounts);
        orders = new OrderTable(preallocation.maxOpenOrders());
        layers = new SessionLayers(sessions, orders);
        pools = new SessionPools(sessions, layers, group);
        replaceChains = new ReplaceChainTable(HeapEstimate.countAliasRows(preallocation));
        replaceChainIndex = new ReplaceChainIndex(replaceChains, orders, strategies, group);
        requests = new RequestTable(HeapEstimate.countRequestRows(preallocation, PREALLOCATED_SESSION_COUNT), sessions);
        backlog = new SessionBacklogs(sessions, requests, group);
        heldRequests = new HeldRequestTable(strategies);
        shedRanges = new ShedRangeTable(strategies);
        overtakenRequests = new OvertakenRequestTable(group);
        rateWindow = new RateWindowTable(preallocation.maxOrdersPerSecond(), group, accounts, strategies);
        limits = new Limits(this, HeapEstimate.countFileRows(preallocation));
        ownBooks = new OwnBooks(this, preallocation.maxOpenOrders());
        orderScopes = new OrderScopeIndex(this, preallocation.maxOpenOrders());
        cancelableOrders = new CancelableOrderIndex(orderScopes, preallocation.maxOpenOrders());
        tables.addTable("group", group)
                .addTable("counters", counters)
                .addTable("sessions", sessions)
                .addTable("session_addresses", sessions.addresses)
                .addTable("session_pools", pools)
                .addTable("carried_exposure", carriedExposure)
                .addTable("routes", routes)
                .addTable("permissions", permissions)
                .addTable("revocations", revocations)
                .addTable("keys", keys)
                .addTable("venue_features", venueFeatures)
                .addTable("halts", halts)
                .addTable("mass_cancels", massCancels)
                .addTable("scope_limits", scopeLimits)
                .addTable("used_days", usedDays)
                .addTable("dates", dates)
                .addTable("restored_sessions", restoredSessions)
                .addTable("recovered_counts", recoveredCounts)
                .addTable("recovered_fills", recoveredFills)
                .addTable("importable_days", importableDays)
                .addTable("released_accounts", releasedAccounts)
                .addTable("transferred_executions", transferredExecutions)
                .addTable("non_trading_days", nonTradingDays)
                .addTable("registered_groups", registeredGroups)
                .addTable("reserved_sessions", reservedSessions)
                .addTable("moved_executions", movedExecutions)
                .addTable("cutoffs", cutoffs)
                .addTable("late_executions", lateExecutions)
                .addTable("alarms", alarms)
                .addTable("staging", staging)
                .addTable("staging_status", staging.status)
                .addTable("changed_rows", changedRows)
                .addTable("review", review)
                .addTable("first_overrides", limits.firstOverrides)
                .addTable("second_overrides", limits.secondOverrides)
                .addTable("commands", commands)
                .addTable("former_commands", formerCommands)
                .addTable("wall_clock_offsets", wallClockOffsets)
                .addTable("limit_history", limitHistory)
                .addTable("scope_limit_history", scopeLimitHistory)
                .addTable("strategies", strategies)
                .addTable("accounts", accounts)
                .addTable("symbols", symbols)
                .addTable("symbol_extensions", symbols.extensions)
                .addTable("tick_ranges", symbols.tickRanges)
                .addTable("positions", positions)
                .addTable("orders", orders)
                .addExtension("orders", orders.extensions)
                .addTable("order_instructions", orders.instructions)
                .addTable("order_extra_fields", orders.extraFields)
                .addTable("aliases", replaceChains)
                .addTable("resting_orders", ownBooks.heaps)
                .addTable("own_books", ownBooks.roots)
                .addTable("requests", requests)
                .addTable("request_pages", requests.pages)
                .addTable("held_requests", heldRequests)
                .addTable("held_request_tails", heldRequests.tails)
                .addTable("shed_ranges", shedRanges)
                .addTable("overtaken_requests", overtakenRequests)
                .addTable("former_permissions", formerPermissions)
                .addTable("rate_window", rateWindow)
                .addTable("detached_orders", detachedOrders)
                .addTable("detached_instructions", detachedOrders.instructions)
                .addTable("detached_outcomes", detachedOutcomes)
                .addTable("detached_replaces", detachedReplaces);
        backlog.addTables(tables);
        shared.addTables(tables);
    }

    /** Positions from before version 4 can need more holders than the heap estimate has. */
    public boolean needsPreallocatedHeap() {
        return hasPreallocation && shared.holders.size() > PositionCapacity.MIN_HOLDER_COUNT;
    }

    /** Frees the unused rows of the tables that follow the order flow. It must not run during an entry. */
    public void releasePreallocation() {
        hasPreallocation = false;
        Stream.of(
                        orders,
                        orders.extensions,
                        orders.instructions,
                        ownBooks.heaps,
                        ownBooks.roots,
                        replaceChains,
                        requests,
                        rateWindow)
                .forEach(RowTable::trimCapacity);
    }

    private void prepareTableLoad(RowTable table, int rowLimit) {
        if ((table == shared.holders && rowLimit > PositionCapacity.MIN_HOLDER_COUNT)
                || (table == shared.outbox && rowLimit > 2 * PositionCapacity.MIN_HOLDER_COUNT)) {
            releasePreallocation();
        }
    }

    /** After an exception the state is empty. */
    public void loadSnapshot(InputStream input) throws IOException {
        try {
            tables.loadSnapshot(input, this::prepareTableLoad);

        } finally {
            rebuildDerivedIndexes();
        }
    }

    /** Recomputes the indexes that span tables, after their rows were replaced. */
    public void rebuildDerivedIndexes() {
        requests.rebuildPageOrder();
        orderScopes.clear();
        orders.streamRows()
                .filter(order -> orders.isSet(order, OrderTable.IS_OPEN))
                .forEach(this::indexOpenOrder);
    }

    /** Adds an order whose row is complete to the derived indexes. */
    public void indexOpenOrder(int order) {
        orderScopes.addOrder(order);
        cancelableOrders.addOrder(orders.getInt(order, OrderTable.STRATEGY_ID), order);
    }

    /** A day is closed only when no request is unanswered, so no row of an order outlives its day. */
    public EngineSummary.DayState getDayState() {
        if (group.isSet(GroupTable.IS_DAY_OPEN)) {
            return EngineSummary.DayState.OPEN;
        }
        return requests.isEmpty() ? EngineSummary.DayState.CLOSED : EngineSummary.DayState.CLOSING;
    }

    /** Returns whether {@code tradingDay} precedes the current day. A mistyped date does, although it is later. */
    public boolean isEndedDay(int tradingDay) {
        return tradingDay < group.getTradingDay()
                || (tradingDay > group.getTradingDay() && usedDays.containsId(tradingDay));
    }

    /** Returns whether {@code tradingDay} ended before the backup of the current restore was taken. */
    public boolean isEndedInBackup(int tradingDay) {
        return usedDays.containsId(tradingDay)
                && !dates.isLostDay(tradingDay)
                && tradingDay != group.getInt(GroupTable.GENERATION_START_DAY);
    }

    /** {@code cause} is {@link AccountTable#HAS_NEW_LIMITS} or {@link AccountTable#HAS_NEW_POSITIONS}. */
    public void scheduleReview(int accountId, Column cause) {
        if (!accounts.isSet(accountId, cause)) {
            accounts.setFlag(accountId, cause, true);
            review.setFlag(ReviewTable.IS_PENDING, true);
        }
    }

    public boolean hasRoute(int accountId) {
        return sessions.streamIds()
                .map(sessionId -> sessions.getInt(sessionId, SessionTable.VENUE_ID))
                .anyMatch(venueId -> routes.findSessionId(accountId, venueId) != 0);
    }

    public IntStream streamPossibleAccounts(int sessionId, int strategyId) {
        int routedId = sessions.getRoutedSessionId(sessionId);
        int venueId = sessions.getInt(sessionId, SessionTable.VENUE_ID);
        return routes.findRoutedAccountIds().stream()
                .filter(accountId -> routes.findSessionId(accountId, venueId) == routedId
                        && permissions.isPermitted(strategyId, accountId));
    }

    public int getSymbolId(int order) {
        return OrderTerms.getSymbolId(orders.getAttributes(order));
    }

    /** Returns the highest price among the confirmed version of an order and its pending replaces. */
    public long getHighestPrice(int order) {
        long price = orders.get(order, OrderTable.PRICE);
        return orders.getPendingReplaceCount(order) > 0
                ? Math.max(price, replaceChainIndex.pending.getMaxPrice(order))
                : price;
    }

    /** Returns the order's share of its account's working notional. */
    public long getReservedNotional(int order) {
        return symbols.computeNotional(
                getSymbolId(order),
                orders.get(order, OrderTable.RESERVED_QUANTITY),
                orders.get(order, OrderTable.VALUATION_PRICE));
    }

    /** Returns whether an order can fill at a higher magnitude than its limit price has, so that its band bounds its value. */
    public boolean isValuedAtBandTop(int order) {
        return orders.isSell(order) || orders.isUnprotected(order) || symbols.allowsNegativePrices(getSymbolId(order));
    }

    public int getVenueId(int order) {
        return OrderTerms.getVenueId(orders.getAttributes(order));
    }

    /** Returns the client order ID of a venue request; 0 for one that the gateway made itself. */
    public long getRequestId(int request) {
        return switch (requests.getInt(request, RequestTable.KIND)) {
            case RequestTable.NEW -> orders.get(requests.getInt(request, RequestTable.ORDER), OrderTable.ORDER_ID);
            case RequestTable.REPLACE ->
                replaceChains.get(requests.getInt(request, RequestTable.ARGUMENT), ReplaceChainTable.CLIENT_ORDER_ID);
            default -> requests.get(request, RequestTable.ARGUMENT);
        };
    }

    /** Writes a position's encoded account name, followed by its symbol name, as every wire message has them. */
    public void putNames(int position, byte[] bytes, int offset) {
        accounts.putName(positions.getInt(position, PositionTable.ACCOUNT_ID), bytes, offset);
        symbols.putName(positions.getInt(position, PositionTable.SYMBOL_ID), bytes, offset + Names.LENGTH);
    }

    public ReferenceSnapshot copyReferenceData() {
        return new ReferenceSnapshot(
                group.getTradingDay(),
                accounts.copyNames(),
                symbols.copyNames(),
                sessions.listSessions(),
                strategies.streamIds().boxed().toList(),
                revocations.listRevocations(),
                keys.listAdminKeys(),
                group.get(GroupTable.JOURNAL_GENERATION),
                group.isSet(GroupTable.HAS_STALE_KEYS),
                group.getActiveVersion(),
                permissions.listPermissions(formerPermissions, strategies, accounts),
                symbols.copyCatalog(),
                group.getTradingDay() != 0 && group.getTradingDay() <= group.getInt(GroupTable.LAST_RESTORED_DAY),
                group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED));
    }
}
