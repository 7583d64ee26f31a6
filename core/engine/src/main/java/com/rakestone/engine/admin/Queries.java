package com.rakestone.engine.admin;

import com.rakestone.engine.allocation.AllocationQueries;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.OrderRisk;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.StrategyStatus;
import com.rakestone.engine.api.Topology;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.risk.CapacityAlarms;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.Alarms;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.HaltTable;
import com.rakestone.engine.state.Limits;
import com.rakestone.engine.state.MovedExecutionTable;
import com.rakestone.engine.state.PermissionTable;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.RouteTable;
import com.rakestone.engine.state.ScopeLimitTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.engine.table.SlotTable;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.sbe.HaltScope;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;

/** Copies state into immutable records. */
public final class Queries {
    private final State state;
    private final Limits limits;
    private final LimitsHashes limitsHashes;
    private final Alarms alarms;
    private final DateValidator dates;
    private final AllocationQueries allocations;

    public Queries(EngineServices services) {
        state = services.state();
        limits = state.limits;
        limitsHashes = new LimitsHashes(state);
        alarms = services.alarms();
        dates = new DateValidator(state, services.context());
        allocations = services.allocations().createQueries();
    }

    public EngineSummary getSummary() {
        GroupTable group = state.group;
        return new EngineSummary(
                group.get(GroupTable.APPLIED_INDEX),
                state.tables.getDigest(),
                group.getTradingDay(),
                state.getDayState(),
                group.get(GroupTable.OPEN_ORDER_COUNT),
                state.counters.getCounters(),
                state.sessions.streamIds().mapToObj(this::describeSession).toList(),
                listHalts(),
                isEveryOrderHalted(),
                Stream.concat(alarms.listActiveAlarms().stream(), CapacityAlarms.streamAlarms(state))
                        .toList(),
                alarms.streamOverLimitAccounts()
                        .mapToObj(state.accounts::getName)
                        .toList(),
                allocations.getSummary(),
                state.registeredGroups.listIds(),
                IntStream.range(0, state.accounts.size())
                        .filter(accountId -> state.accounts.isSet(accountId, AccountTable.IS_RELEASED))
                        .mapToObj(state.accounts::getName)
                        .toList(),
                state.sessions.streamRetiredIds().boxed().toList(),
                limitsHashes.listHashes());
    }

    public ResultData.Exposures getExposures(AccountPage page) {
        return new ResultData.Exposures(
                listServedSegments(page).stream().map(this::describeAccount).toList());
    }

    public ResultData.Allocations getAllocations(AccountPage page, boolean includesSymbols) {
        return allocations.getAllocations(page.streamAccountIds(), includesSymbols);
    }

    ResultData.LimitRows getLimits(AccountPage page) {
        List<LimitValues> rows = new ArrayList<>();
        for (AccountPage.Segment segment : listServedSegments(page)) {
            if (segment.isFirst()) {
                rows.add(limits.getAccountRow(segment.accountId()));
            }
            segment.positions()
                    .intStream()
                    .filter(position -> limits.getActiveOverrides().findOverride(position) != SlotTable.NO_ROW)
                    .forEach(position -> rows.add(limits.getOverrideRow(position)));
        }
        return new ResultData.LimitRows(rows);
    }

    /** An empty {@code account} selects every account. */
    ResultData.LimitChanges getLimitHistory(String account) {
        if (!account.isEmpty()) {
            Validation.requireKnownName("account", state.accounts, account);
        }
        return new ResultData.LimitChanges(
                state.limitHistory
                        .streamChanges()
                        .filter(change -> account.isEmpty() || change.account().equals(account))
                        .toList(),
                account.isEmpty() ? state.scopeLimitHistory.streamChanges().toList() : List.of());
    }

    ResultData.GroupState getGroupState() {
        AccountTable accounts = state.accounts;
        BitSet routedAccountIds = state.routes.findRoutedAccountIds();
        return new ResultData.GroupState(
                state.group.getTradingDay(),
                state.getDayState(),
                getTopology(),
                listHalts(),
                state.revocations.listRevocations(),
                IntStream.range(0, accounts.size())
                        .filter(accountId -> !routedAccountIds.get(accountId))
                        .mapToObj(accountId -> new ResultData.UnroutedAccount(
                                accounts.getName(accountId),
                                accounts.isSet(accountId, AccountTable.IS_RELEASED),
                                accounts.isSet(accountId, AccountTable.IS_EXPORTED),
                                state.releasedAccounts.hasUsableCopy(accountId)))
                        .toList(),
                state.registeredGroups.listIds(),
                state.usedDays.listIds(),
                !state.counters.hasRequestOrExecution()
                        && !state.group.isSet(GroupTable.HAS_MOVE_SINCE_CLOSE)
                        && !state.group.mayLackRequestsOfDay(),
                state.group.isSet(GroupTable.IS_DAY_OPENED_ON_ITS_DATE),
                state.group.isSet(GroupTable.HAS_MOVE_SINCE_CLOSE),
                state.limitHistory.getRevision(),
                state.sessions
                        .streamRetiredIds()
                        .mapToObj(state.sessions::getSession)
                        .toList(),
                listScopeLimits(),
                state.group.getActiveVersion(),
                state.keys.listKeys(),
                state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED),
                state.reservedSessions.listReservations(),
                state.movedExecutions
                        .streamRows()
                        .limit(ResultData.MovedExecution.MAX_LISTED_COUNT)
                        .mapToObj(row -> state.movedExecutions.describeExecution(row, state.accounts, state.symbols))
                        .toList(),
                IntStream.range(0, accounts.size())
                        .filter(accountId -> accounts.isSet(accountId, AccountTable.MOVE_COUNT))
                        .mapToObj(accountId -> new Command.RecordMoveCount(
                                accounts.getName(accountId), accounts.getInt(accountId, AccountTable.MOVE_COUNT)))
                        .toList(),
                findCorrectionDay());
    }

    private int findCorrectionDay() {
        if (state.group.isSet(GroupTable.IS_DAY_OPEN)) {
            return state.dates.continuesMistypedDay() ? state.group.getTradingDay() : 0;
        }
        int lateOpeningDate = state.group.getInt(GroupTable.LATE_OPENING_DATE);
        return dates.isToday(lateOpeningDate) ? lateOpeningDate : 0;
    }

    ResultData.Transfers getTransfers(int holderId) {
        MovedExecutionTable executions = state.transferredExecutions;
        return new ResultData.Transfers(executions
                .streamRows()
                .filter(row -> executions.getInt(row, MovedExecutionTable.HOLDER_ID) == holderId)
                .mapToObj(row -> executions.describeExecution(row, state.accounts, state.symbols))
                .toList());
    }

    public List<ResultData.ScopeLimits> listScopeLimits() {
        return state.scopeLimits
                .streamRows()
                .mapToObj(row -> ScopeLimitCommands.describeLimits(state, row))
                .toList();
    }

    public List<StrategyStatus> listStrategies() {
        StrategyTable strategies = state.strategies;
        return strategies
                .streamIds()
                .mapToObj(id -> new StrategyStatus(
                        id,
                        strategies.isSet(id, StrategyTable.IS_LOGGED_ON),
                        strategies.get(id, StrategyTable.OPEN_ORDER_COUNT)))
                .toList();
    }

    public List<ResultData.ActiveHalt> listHalts() {
        return state.halts.streamRows().mapToObj(this::describeHalt).toList();
    }

    /** Its cost does not depend on the other accounts, symbols and strategies. */
    public OrderRisk getOrderRisk(int strategyId, String account, String symbol) {
        int accountId = state.accounts.findId(account);
        int symbolId = state.symbols.findId(symbol);
        int position = state.positions.findRow(accountId, symbolId);
        IntArrayList positions = new IntArrayList();
        if (position != SlotTable.NO_ROW) {
            positions.addInt(position);
        }
        ScopeLimitTable scopes = state.scopeLimits;
        return new OrderRisk(
                describeAccount(new AccountPage.Segment(accountId, true, positions)),
                LimitValues.of(account, symbol, type -> limits.getPositionLimit(accountId, symbolId, position, type)),
                allocations.listOrderAllocations(accountId, symbolId),
                scopes.size() == 0
                        ? List.of()
                        : IntStream.of(scopes.findFirmRow(), scopes.findStrategyRow(strategyId))
                                .filter(row -> row != SlotTable.NO_ROW)
                                .sorted()
                                .mapToObj(row -> ScopeLimitCommands.describeLimits(state, row))
                                .toList());
    }

    ResultData.BookedPositions getBookedPositions(AccountPage page) {
        return new ResultData.BookedPositions(page.segments().stream()
                .flatMapToInt(segment -> segment.positions().intStream())
                .mapToObj(this::describeBookedPosition)
                .filter(row -> row.openingQuantity() != 0 || row.netQuantity() != 0)
                .toList());
    }

    Topology getTopology() {
        return getTopology(state.permissions.getAccountsByStrategy(state.accounts));
    }

    Topology getTopologyWithoutPermissions() {
        return getTopology(Map.of());
    }

    private Topology getTopology(Map<Integer, List<String>> accountsByStrategy) {
        RouteTable routes = state.routes;
        return new Topology(
                state.group.getInt(GroupTable.RULES_VERSION),
                state.group.getCapacities(),
                state.sessions
                        .streamTopologyIds()
                        .mapToObj(state.sessions::getSession)
                        .toList(),
                routes.streamRows()
                        .mapToObj(row -> new Topology.Route(
                                state.accounts.getName(routes.getInt(row, RouteTable.ACCOUNT_ID)),
                                routes.getInt(row, RouteTable.SESSION_ID)))
                        .toList(),
                state.strategies
                        .streamIds()
                        .mapToObj(strategyId -> new Topology.Strategy(
                                strategyId,
                                accountsByStrategy.getOrDefault(strategyId, List.of()),
                                state.strategies.getInt(strategyId, StrategyTable.SEND_DEADLINE_MS)))
                        .toList(),
                allocations.getSharing(),
                state.sessions.listPoolMembers());
    }

    /** Omits exported accounts. They have no limits, so one that got a late execution is over its limit, and stays. */
    private List<AccountPage.Segment> listServedSegments(AccountPage page) {
        return page.segments().stream()
                .filter(segment -> !state.accounts.isSet(segment.accountId(), AccountTable.IS_EXPORTED)
                        || state.accounts.isSet(segment.accountId(), AccountTable.IS_OVER_LIMIT))
                .toList();
    }

    private ResultData.BookedPosition describeBookedPosition(int position) {
        PositionKey key = PositionKey.ofPosition(state, position);
        return new ResultData.BookedPosition(
                key.account(),
                key.symbol(),
                state.positions.get(position, PositionTable.OPENING_QUANTITY),
                state.positions.get(position, PositionTable.NET_QUANTITY));
    }

    private boolean isEveryOrderHalted() {
        HaltTable halts = state.halts;
        PermissionTable permissions = state.permissions;
        IntPredicate isPermissionHalted =
                row -> halts.isHalted(HaltScope.STRATEGY, permissions.getInt(row, PermissionTable.STRATEGY_ID))
                        || isAccountHaltedAtEveryVenue(permissions.getInt(row, PermissionTable.ACCOUNT_ID));
        return halts.size() > 0
                && (permissions.streamRows().allMatch(isPermissionHalted)
                        || IntStream.range(0, state.symbols.size())
                                .allMatch(symbolId -> halts.isHalted(HaltScope.SYMBOL, symbolId)));
    }

    private boolean isAccountHaltedAtEveryVenue(int accountId) {
        return state.halts.isHalted(HaltScope.ACCOUNT, accountId)
                || state.sessions
                        .streamTopologyIds()
                        .map(sessionId -> state.sessions.getInt(sessionId, SessionTable.VENUE_ID))
                        .filter(venueId -> state.routes.findSessionId(accountId, venueId) != 0)
                        .allMatch(venueId -> state.halts.isHalted(HaltScope.VENUE, venueId));
    }

    private EngineSummary.Session describeSession(int sessionId) {
        SessionTable sessions = state.sessions;
        return new EngineSummary.Session(
                sessionId,
                sessions.getInt(sessionId, SessionTable.VENUE_ID),
                sessions.getText(sessionId, SessionTable.VENUE_NAME),
                sessions.isSet(sessionId, SessionTable.IS_DOWN),
                sessions.isSet(sessionId, SessionTable.HAS_BREAK),
                sessions.getInt(sessionId, SessionTable.UNANSWERED_COUNT)
                        + sessions.getInt(sessionId, SessionTable.BACKLOG_COUNT),
                sessions.get(sessionId, SessionTable.LAST_REQUEST_NUMBER),
                sessions.get(sessionId, SessionTable.LAST_REPORT_SEQUENCE),
                sessions.getInt(sessionId, SessionTable.MAX_REQUESTS_PER_SECOND),
                sessions.isSet(sessionId, SessionTable.IS_VENUE_CLOSED),
                state.layers.getSessionLayer(sessionId).getNextOutboundNumber(sessionId),
                state.layers.getSessionLayer(sessionId).getNextInboundNumber(sessionId));
    }

    private ResultData.AccountExposure describeAccount(AccountPage.Segment segment) {
        int accountId = segment.accountId();
        AccountTable accounts = state.accounts;
        return new ResultData.AccountExposure(
                accounts.getName(accountId),
                accounts.get(accountId, AccountTable.WORKING_NOTIONAL),
                accounts.get(accountId, AccountTable.FILLED_NOTIONAL),
                limits.getAccountLimit(accountId, LimitType.MAX_GROSS_NOTIONAL),
                accounts.get(accountId, AccountTable.ORDERS_IN_WINDOW),
                limits.getAccountLimit(accountId, LimitType.MAX_ORDERS_PER_SECOND),
                accounts.isSet(accountId, AccountTable.IS_OVER_LIMIT),
                describePositions(accountId, segment.positions()),
                limits.isEnabled(accountId, LimitType.MAX_OPEN_NOTIONAL)
                        ? Optional.of(new ResultData.OpenNotional(
                                accounts.getOpenNotional(accountId),
                                limits.getAccountLimit(accountId, LimitType.MAX_OPEN_NOTIONAL)))
                        : Optional.empty());
    }

    private List<ResultData.PositionExposure> describePositions(int accountId, IntArrayList rows) {
        PositionTable positions = state.positions;
        return rows.intStream()
                .filter(positions::hasExposure)
                .mapToObj(position -> new ResultData.PositionExposure(
                        state.symbols.getName(positions.getInt(position, PositionTable.SYMBOL_ID)),
                        positions.get(position, PositionTable.NET_QUANTITY),
                        positions.get(position, PositionTable.WORKING_BUYS),
                        positions.get(position, PositionTable.WORKING_SELLS),
                        limits.getPositionLimit(
                                accountId,
                                positions.getInt(position, PositionTable.SYMBOL_ID),
                                position,
                                LimitType.MAX_LONG_POSITION),
                        limits.getPositionLimit(
                                accountId,
                                positions.getInt(position, PositionTable.SYMBOL_ID),
                                position,
                                LimitType.MAX_SHORT_POSITION)))
                .toList();
    }

    private ResultData.ActiveHalt describeHalt(int halt) {
        int targetId = state.halts.getInt(halt, HaltTable.TARGET_ID);
        HaltScope scope = state.halts.getScope(halt);
        HaltTarget target = switch (scope) {
            case ACCOUNT -> HaltTarget.ofAccount(state.accounts.getName(targetId));
            case SYMBOL -> HaltTarget.ofSymbol(state.symbols.getName(targetId));
            default -> new HaltTarget(scope, targetId, "");
        };
        return new ResultData.ActiveHalt(
                target,
                state.halts.isSet(halt, HaltTable.IS_KILL),
                HaltTable.ATTRIBUTION.readAttribution(state.halts, halt));
    }
}
