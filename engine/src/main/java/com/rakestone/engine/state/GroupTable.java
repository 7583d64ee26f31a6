package com.rakestone.engine.state;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.engine.table.ScalarTable;
import java.util.concurrent.TimeUnit;

/** The group's scalars, in a table of one row. */
public final class GroupTable extends ScalarTable {
    private static final RowLayout LAYOUT = new RowLayout();

    public static final Column APPLIED_INDEX = LAYOUT.addLong();

    /** A hash of every event emitted, so that the state digest covers the outputs too. */
    public static final Column EVENT_HASH = LAYOUT.addLong();

    /** The earliest {@link StrategyTable#CANCEL_DEADLINE_NS}; 0 for none. */
    public static final Column NEXT_TIMER_NS = LAYOUT.addLong();

    /** The admissions that ever entered and left the {@link RateWindowTable}, and the journal time of the last of each. */
    static final Column ADMITTED_COUNT = LAYOUT.addLong();

    static final Column EXPIRED_COUNT = LAYOUT.addLong();
    static final Column LAST_ADMITTED_NS = LAYOUT.addLong();
    static final Column LAST_EXPIRED_NS = LAYOUT.addLong();
    static final Column NEWEST_ADMISSION_ROW = LAYOUT.addRowNumber();
    static final Column OLDEST_ADMISSION_ROW = LAYOUT.addRowNumber();

    public static final Column OPEN_ORDER_COUNT = LAYOUT.addLong();
    public static final Column TRADING_DAY = LAYOUT.addBits(Integer.SIZE);
    public static final Column IS_DAY_OPEN = LAYOUT.addFlag();
    public static final Column IS_DISK_LOW = LAYOUT.addFlag();
    public static final Column HAS_BREAK = LAYOUT.addFlag();
    public static final Column HAS_SHARED_ACCOUNTS = LAYOUT.addFlag();
    static final Column USES_SECOND_OVERRIDES = LAYOUT.addFlag();
    public static final Column RULES_VERSION = LAYOUT.addBits(Integer.SIZE);
    public static final Column MAX_OPEN_ORDERS = LAYOUT.addBits(Integer.SIZE);
    public static final Column MAX_REPLACE_ALIASES = LAYOUT.addBits(Integer.SIZE);
    public static final Column MAX_ACCOUNTS = LAYOUT.addBits(Integer.SIZE);
    public static final Column MAX_SYMBOLS = LAYOUT.addBits(Integer.SIZE);
    public static final Column MAX_STRATEGIES = LAYOUT.addBits(Integer.SIZE);
    public static final Column MAX_POSITIONS = LAYOUT.addBits(Integer.SIZE);
    public static final Column MAX_ORDERS_PER_SECOND = LAYOUT.addBits(Integer.SIZE);
    public static final Column MAX_UNANSWERED_REQUESTS = LAYOUT.addBits(Integer.SIZE);
    public static final Column MAX_THROTTLE_WAIT_MS = LAYOUT.addBits(Integer.SIZE);

    public static final Column GROUP_ID = LAYOUT.addBits(Short.SIZE);
    public static final Column MAX_ALLOCATION_WAIT_MS = LAYOUT.addBits(Integer.SIZE);

    /** The latest trading day in an allocation message. */
    public static final Column LATEST_PEER_DAY = LAYOUT.addBits(Integer.SIZE);

    /** When the rows of {@link AllocationState#unsettled} are reviewed next; 0 for never. */
    public static final Column NEXT_ALLOCATION_REVIEW_NS = LAYOUT.addLong();

    /** The journal time until which a new request's wait for an allocation is shortened after a takeover. */
    public static final Column SHORTENED_WAIT_END_NS = LAYOUT.addLong();

    /** The kills that have not queued all their cancels yet. */
    public static final Column UNFINISHED_KILL_COUNT = LAYOUT.addRowNumber();

    /** The order row from which working sells are revalued next; 0 if no revaluation is in progress. */
    public static final Column NEXT_REVALUED_ORDER = LAYOUT.addRowNumber();

    GroupTable() {
        super(LAYOUT);
    }

    public int getTradingDay() {
        return getInt(TRADING_DAY);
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
}
