package com.rakestone.engine.state;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.engine.table.ScalarTable;
import com.rakestone.protocol.Versions;
import java.util.concurrent.TimeUnit;

/** The group's scalars, in a table of one row. */
public final class GroupTable extends ScalarTable {
    private static final RowLayout LAYOUT = new RowLayout();

    public static final Column APPLIED_INDEX = LAYOUT.addLong("applied_index");

    /** The earliest {@link StrategyTable#CANCEL_DEADLINE_NS}; 0 for none. */
    public static final Column NEXT_TIMER_NS = LAYOUT.addLong("next_timer_ns");

    /** The journal time at which a tick must release requests from a backlog, or 0. */
    public static final Column NEXT_RELEASE_TIME_NS = LAYOUT.addLong("next_release_time_ns");

    /** The admissions that ever entered and left the {@link RateWindowTable}, and the journal time of the last of each. */
    static final Column ADMITTED_COUNT = LAYOUT.addLong("admitted_count");

    static final Column EXPIRED_COUNT = LAYOUT.addLong("expired_count");
    static final Column LAST_ADMITTED_NS = LAYOUT.addLong("last_admitted_ns");
    static final Column LAST_EXPIRED_NS = LAYOUT.addLong("last_expired_ns");
    static final Column NEWEST_ADMISSION_ROW = LAYOUT.addRowNumber("newest_admission_row");
    static final Column OLDEST_ADMISSION_ROW = LAYOUT.addRowNumber("oldest_admission_row");

    public static final Column OPEN_ORDER_COUNT = LAYOUT.addLong("open_order_count");
    public static final Column TRADING_DAY = LAYOUT.addBits("trading_day", Integer.SIZE);
    public static final Column IS_DAY_OPEN = LAYOUT.addFlag("is_day_open");
    public static final Column IS_DISK_LOW = LAYOUT.addFlag("is_disk_low");

    public static final Column HAS_SHARED_ACCOUNTS = LAYOUT.addFlag("has_shared_accounts");
    static final Column USES_SECOND_OVERRIDES = LAYOUT.addFlag("uses_second_overrides");
    public static final Column RULES_VERSION = LAYOUT.addBits("rules_version", Integer.SIZE);
    public static final Column MAX_OPEN_ORDERS = LAYOUT.addBits("max_open_orders", Integer.SIZE);
    public static final Column MAX_REPLACE_ALIASES = LAYOUT.addBits("max_replace_aliases", Integer.SIZE);
    public static final Column MAX_ACCOUNTS = LAYOUT.addBits("max_accounts", Integer.SIZE);
    public static final Column MAX_SYMBOLS = LAYOUT.addBits("max_symbols", Integer.SIZE);
    public static final Column MAX_STRATEGIES = LAYOUT.addBits("max_strategies", Integer.SIZE);
    public static final Column MAX_POSITIONS = LAYOUT.addBits("max_positions", Integer.SIZE);
    public static final Column MAX_ORDERS_PER_SECOND = LAYOUT.addBits("max_orders_per_second", Integer.SIZE);
    public static final Column MAX_UNANSWERED_REQUESTS = LAYOUT.addBits("max_unanswered_requests", Integer.SIZE);
    public static final Column MAX_THROTTLE_WAIT_MS = LAYOUT.addBits("max_throttle_wait_ms", Integer.SIZE);

    public static final Column GROUP_ID = LAYOUT.addBits("group_id", Short.SIZE);
    public static final Column MAX_ALLOCATION_WAIT_MS = LAYOUT.addBits("max_allocation_wait_ms", Integer.SIZE);

    /** The latest trading day in an allocation message. */
    public static final Column LATEST_PEER_DAY = LAYOUT.addBits("latest_peer_day", Integer.SIZE);

    /** When the rows of {@link AllocationState#unsettled} are reviewed next; 0 for never. */
    public static final Column NEXT_ALLOCATION_REVIEW_NS = LAYOUT.addLong("next_allocation_review_ns");

    /** The journal time until which a new request's wait for an allocation is shortened after a takeover. */
    public static final Column SHORTENED_WAIT_END_NS = LAYOUT.addLong("shortened_wait_end_ns");

    /** The kills that have not queued all their cancels yet. */
    public static final Column UNFINISHED_KILL_COUNT = LAYOUT.addRowNumber("unfinished_kill_count");

    /** The order row from which working sells are revalued next; 0 if no revaluation is in progress. */
    public static final Column NEXT_REVALUED_ORDER = LAYOUT.addRowNumber("next_revalued_order");

    /** 0 until the first activation. */
    public static final Column ACTIVE_VERSION = LAYOUT.addBits("active_version", Short.SIZE);

    /** The sum of {@link StrategyTable#EVICTABLE_ALIAS_COUNT}. */
    static final Column EVICTABLE_ALIAS_COUNT = LAYOUT.addRowNumber("evictable_alias_count");

    /** The top of the stack of aliases whose order has been deleted. */
    static final Column ORPHANED_ALIASES = LAYOUT.addRowNumber("orphaned_aliases");

    /** The strategies with an unfinished bulk cancel or with requests held by one, and the one served last. */
    public static final Column BULK_CANCEL_COUNT = LAYOUT.addRowNumber("bulk_cancel_count");

    public static final Column BULK_CANCEL_STRATEGY_ID = LAYOUT.addBits("bulk_cancel_strategy_id", Short.SIZE);

    /** The last day with a request or an execution before the current one, whose events are retained; 0 for none. */
    public static final Column PREVIOUS_TRADING_DAY = LAYOUT.addBits("previous_trading_day", Integer.SIZE);
    /** The day on which version 2 was activated. {@link State#usedDays} lacks the days before it. */
    public static final Column LAST_UNRECORDED_DAY = LAYOUT.addBits("last_unrecorded_day", Integer.SIZE);
    /** An account or a strategy has joined or left the group since the trading day was closed. */
    public static final Column HAS_MOVE_SINCE_CLOSE = LAYOUT.addFlag("has_move_since_close");

    /** An account has moved into the group, so its former group may receive its busts. */
    public static final Column HAS_IMPORTED_ACCOUNT = LAYOUT.addFlag("has_imported_account");

    /** The date in UTC on which an operator opened the trading day, if that was after its own date; otherwise 0. */
    public static final Column LATE_OPENING_DATE = LAYOUT.addBits("late_opening_date", Integer.SIZE);

    /** The epoch of the latest ColdStartEntry. */
    public static final Column HISTORY_CHECK_EPOCH = LAYOUT.addLong("history_check_epoch");
    /** Some venue has not answered since the latest ColdStartEntry, and no operator has accepted that. */
    public static final Column IS_AWAITING_VENUES = LAYOUT.addFlag("is_awaiting_venues");
    /** After a cold start, a venue had requests that the journal lacks, and no day has opened since. */
    public static final Column IS_HISTORY_LOST = LAYOUT.addFlag("is_history_lost");
    /** The latest trading day on which the lost history may have used client order IDs. */
    public static final Column LAST_DAY_IN_DOUBT = LAYOUT.addBits("last_day_in_doubt", Integer.SIZE);

    /** 0 until the first restore. */
    public static final Column JOURNAL_GENERATION = LAYOUT.addLong("journal_generation");
    /** The index of the entry that started the generation. */
    public static final Column GENERATION_START_INDEX = LAYOUT.addLong("generation_start_index");
    /** The trading day at that entry. */
    public static final Column GENERATION_START_DAY = LAYOUT.addBits("generation_start_day", Integer.SIZE);
    /** Some venue has not replayed the reports of the lost history yet. */
    public static final Column IS_RESTORING = LAYOUT.addFlag("is_restoring");
    /** No operator has confirmed the restore, so new orders and replaces are denied. */
    public static final Column IS_RESTORE_UNCONFIRMED = LAYOUT.addFlag("is_restore_unconfirmed");
    /** No list of keys was applied since the restore. */
    public static final Column HAS_STALE_KEYS = LAYOUT.addFlag("has_stale_keys");
    /** The latest trading day whose event sequences the lost history may have used. */
    public static final Column LAST_RESTORED_DAY = LAYOUT.addBits("last_restored_day", Integer.SIZE);
    /** The lost history may have opened the next trading day without a trace at any venue. */
    public static final Column IS_NEXT_DAY_RESTORED = LAYOUT.addFlag("is_next_day_restored");
    /** The trading day was opened on its own date in UTC, not in advance. */
    public static final Column IS_DAY_OPENED_ON_ITS_DATE = LAYOUT.addFlag("is_day_opened_on_its_date");
    /** The sum of the journaled offsets between successive primaries' wall clocks. Stored send deadlines exclude it. */
    private static final Column CLOCK_OFFSET_NS = LAYOUT.addLong("clock_offset_ns");

    /** The wall-clock time of the latest batch. */
    public static final Column LAST_WALL_CLOCK_NS = LAYOUT.addLong("last_wall_clock_ns");

    /** The last offset that was assumed for a clock that was behind, and the index of its entry. */
    public static final Column ASSUMED_CLOCK_OFFSET_NS = LAYOUT.addLong("assumed_clock_offset_ns");

    public static final Column ASSUMED_CLOCK_OFFSET_INDEX = LAYOUT.addLong("assumed_clock_offset_index");

    /** The firm has a row in the {@link ScopeLimitTable}, and that row bounds its open notional. */
    public static final Column HAS_FIRM_LIMITS = LAYOUT.addFlag("has_firm_limits");

    public static final Column HAS_FIRM_OPEN_NOTIONAL_LIMIT = LAYOUT.addFlag("has_firm_open_notional_limit");

    /** The sum over the accounts whose open notional is maintained. */
    private static final WideSum OPEN_NOTIONAL = WideSum.addTo(LAYOUT, "open_notional");

    /** The words in the {@link RateWindowTable} that are marks of a strategy. */
    static final Column MARK_COUNT = LAYOUT.addLong("mark_count");

    /** Some grace periods or reconnect deadlines start at the next tick at which strategies can log on. */
    public static final Column HAS_SUSPENDED_TIMERS = LAYOUT.addFlag("has_suspended_timers");

    /** A row of the {@link OvertakenRequestTable}. */
    static final Column LAST_EVICTED_OVERTAKEN_REQUEST = LAYOUT.addRowNumber("last_evicted_overtaken_request");

    /** A row of the {@link RecentExecutionTable}. */
    public static final Column LAST_EVICTED_EXECUTION = LAYOUT.addRowNumber("last_evicted_execution");

    /** A row of the {@link OrderIdentityTable}. */
    public static final Column LAST_EVICTED_SESSION_ACCOUNT = LAYOUT.addRowNumber("last_evicted_session_account");

    /** The time of the latest execution that the {@link LateExecutionTable} lacks: of the current trading day. */
    public static final Column LAST_EXECUTION_OF_DAY_NS = LAYOUT.addLong("last_execution_of_day_ns");

    /** As {@link #LAST_EXECUTION_OF_DAY_NS}, for the other days. */
    public static final Column LAST_EXECUTION_OF_ENDED_DAYS_NS = LAYOUT.addLong("last_execution_of_ended_days_ns");

    /** The {@link CarriedExposureTable} has an unsettled row. */
    public static final Column HAS_UNSETTLED_FILLS = LAYOUT.addFlag("has_unsettled_fills");

    /** The last journal index of version 4, whose events are not in the event history's index of orders. */
    public static final Column LAST_UNINDEXED_ENTRY = LAYOUT.addLong("last_unindexed_entry");

    /** A number of the {@link HeldExecutionTable}. */
    public static final Column LAST_HELD_EXECUTION = LAYOUT.addLong("last_held_execution");

    /** This group's share of the firm's max_open_notional; 0 without {@link #HAS_FIRM_OPEN_NOTIONAL_LIMIT}. */
    public static final Column FIRM_OPEN_NOTIONAL_SHARE = LAYOUT.addLong("firm_open_notional_share");

    /** The accounts with {@link AccountTable#HAS_UNVALUED_GRANTS}. */
    public static final Column UNVALUED_ACCOUNT_COUNT = LAYOUT.addRowNumber("unvalued_account_count");

    /** The open notional exceeds that share. */
    public static final Column IS_FIRM_OVER_LIMIT = LAYOUT.addFlag("is_firm_over_limit");

    /** The journal index of the latest CHANGE_VOTERS command, or 0. */
    public static final Column VOTER_CHANGE_INDEX = LAYOUT.addLong("voter_change_index");

    GroupTable() {
        super(LAYOUT);
    }

    public int getActiveVersion() {
        return Math.max(Versions.V1, getInt(ACTIVE_VERSION));
    }

    public long getOpenNotional() {
        return OPEN_NOTIONAL.get(getWords(), getOffset(ROW));
    }

    public void replaceOpenNotionalTerm(long oldTerm, long newTerm) {
        OPEN_NOTIONAL.replaceTerm(getWords(), getOffset(ROW), oldTerm, newTerm);
    }

    /** Strategies cannot log on meanwhile. */
    public boolean isHistoryInDoubt() {
        return isSet(IS_AWAITING_VENUES) || isSet(IS_HISTORY_LOST) || isSet(IS_RESTORING) || isSet(HAS_STALE_KEYS);
    }

    public boolean canResumeTimers() {
        return isSet(HAS_SUSPENDED_TIMERS) && !isHistoryInDoubt();
    }

    /** Returns whether the event history has {@code tradingDay}, which is then the current or the previous one. */
    public boolean isRetainedDay(int tradingDay) {
        return tradingDay == getTradingDay() || tradingDay == get(PREVIOUS_TRADING_DAY);
    }

    public int getTradingDay() {
        return getInt(TRADING_DAY);
    }

    /** Returns whether a lost history may have requests of the current trading day that this journal lacks. */
    public boolean mayLackRequestsOfDay() {
        return isSet(IS_HISTORY_LOST) || getTradingDay() <= getInt(LAST_RESTORED_DAY);
    }

    public void raiseLastRestoredDay(int tradingDay) {
        set(LAST_RESTORED_DAY, Math.max(tradingDay, getInt(LAST_RESTORED_DAY)));
    }

    public long getMaxAllocationWaitNs() {
        return TimeUnit.MILLISECONDS.toNanos(get(MAX_ALLOCATION_WAIT_MS));
    }

    public void setCapacities(Capacities capacities) {
        set(MAX_OPEN_ORDERS, capacities.maxOpenOrders());
        set(MAX_REPLACE_ALIASES, capacities.maxReplaceAliases());
        set(MAX_ACCOUNTS, capacities.maxAccounts());
        set(MAX_SYMBOLS, capacities.maxSymbols());
        set(MAX_STRATEGIES, capacities.maxStrategies());
        set(MAX_POSITIONS, capacities.maxPositions());
        set(MAX_ORDERS_PER_SECOND, capacities.maxOrdersPerSecond());
        set(MAX_UNANSWERED_REQUESTS, capacities.maxUnansweredRequests());
        set(MAX_THROTTLE_WAIT_MS, capacities.maxThrottleWaitMs());
    }

    public Capacities getCapacities() {
        return new Capacities(
                getInt(MAX_OPEN_ORDERS),
                getInt(MAX_REPLACE_ALIASES),
                getInt(MAX_ACCOUNTS),
                getInt(MAX_SYMBOLS),
                getInt(MAX_STRATEGIES),
                getInt(MAX_POSITIONS),
                getInt(MAX_ORDERS_PER_SECOND),
                getInt(MAX_UNANSWERED_REQUESTS),
                getInt(MAX_THROTTLE_WAIT_MS));
    }

    public void addClockOffset(long offsetNs) {
        set(CLOCK_OFFSET_NS, get(CLOCK_OFFSET_NS) + offsetNs);
    }

    /** Converts a send deadline from the current primary's wall clock to a value that a takeover does not affect. */
    public long toStoredDeadline(long wallClockDeadlineNs) {
        return shiftDeadline(wallClockDeadlineNs, -get(CLOCK_OFFSET_NS));
    }

    public long toWallClockDeadline(long storedDeadlineNs) {
        return shiftDeadline(storedDeadlineNs, get(CLOCK_OFFSET_NS));
    }

    /** A deadline of 0 means none, and so does one that is high enough to overflow. */
    private static long shiftDeadline(long deadlineNs, long offsetNs) {
        return deadlineNs == 0 || deadlineNs > Long.MAX_VALUE / 2 ? deadlineNs : deadlineNs + offsetNs;
    }
}
