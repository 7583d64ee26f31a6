package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.RowLayout;
import java.util.List;
import java.util.stream.IntStream;

/** Strategies, by strategy ID. */
public final class StrategyTable extends TopologyTable {
    private static final RowLayout LAYOUT = createTopologyLayout();

    public static final Column IS_LOGGED_ON = LAYOUT.addFlag("is_logged_on");

    /** The strategy has a row in the {@link ScopeLimitTable}. */
    public static final Column HAS_LIMITS = LAYOUT.addFlag("has_limits");

    /** Of the latest logon: 1 to 65535, then 1 again. */
    public static final Column LOGON_NUMBER = LAYOUT.addBits("logon_number", Short.SIZE);

    /** The current instance has shown that it received a LogonAccepted, so it knows its instance number. */
    public static final Column IS_INSTANCE_CONFIRMED = LAYOUT.addFlag("is_instance_confirmed");

    public static final Column CANCELS_ON_DISCONNECT = LAYOUT.addFlag("cancels_on_disconnect");

    public static final Column GRACE_PERIOD_MS = LAYOUT.addBits("grace_period_ms", Integer.SIZE);
    public static final Column LAST_SEQUENCE = LAYOUT.addLong("last_sequence");
    public static final Column HIGHEST_CLIENT_ORDER_ID = LAYOUT.addLong("highest_client_order_id");

    public static final Column OPEN_ORDER_COUNT = LAYOUT.addLong("open_order_count");

    /** The journal time at which cancel-on-disconnect fires; 0 for none. */
    public static final Column CANCEL_DEADLINE_NS = LAYOUT.addLong("cancel_deadline_ns");

    public static final Column CONNECTION_TOKEN = LAYOUT.addLong("connection_token");
    public static final Column KEY_GENERATION = LAYOUT.addLong("key_generation");
    public static final Column INSTANCE_ID = LAYOUT.addLong("instance_id");
    public static final Column INSTANCE_NUMBER = LAYOUT.addLong("instance_number");

    /** The values at the end of {@link GroupTable#PREVIOUS_TRADING_DAY}. */
    public static final Column PREVIOUS_LAST_SEQUENCE = LAYOUT.addLong("previous_last_sequence");

    public static final Column PREVIOUS_HIGHEST_CLIENT_ORDER_ID = LAYOUT.addLong("previous_highest_client_order_id");

    private static final int MAX_UNCONFIRMED_INSTANCES = 32;

    /** Newest first: instances that were superseded unconfirmed, and so may log on again as if they were new. */
    private static final List<Column> SUPERSEDED_INSTANCE_IDS = IntStream.range(0, MAX_UNCONFIRMED_INSTANCES)
            .mapToObj(index -> LAYOUT.addLong("superseded_instance_id_" + index))
            .toList();

    /** The latest logon is an operator's, so the cancel-on-disconnect columns still belong to an earlier logon. */
    public static final Column IS_MANUAL_LOGON = LAYOUT.addFlag("is_manual_logon");

    /** The strategy's new orders and replaces that no venue has answered. */
    public static final Column UNANSWERED_ADMISSION_COUNT = LAYOUT.addBits("unanswered_admission_count", Integer.SIZE);

    /** The rows that the strategy's orders of the day have added to the {@link PositionTable}. */
    public static final Column ADDED_POSITION_COUNT = LAYOUT.addRowNumber("added_position_count");

    /** The reason code of a cancel-all or cancel-on-disconnect that has not queued all its cancels; otherwise 0. */
    public static final Column BULK_CANCEL_REASON = LAYOUT.addBits("bulk_cancel_reason", Byte.SIZE);

    /** The reason code of the latest cancel-all or cancel-on-disconnect. */
    public static final Column LAST_BULK_CANCEL_REASON = LAYOUT.addBits("last_bulk_cancel_reason", Byte.SIZE);

    /** The highest number of a cancel-all or cancel-on-disconnect that has started. */
    public static final Column BULK_CANCEL_NUMBER = LAYOUT.addLong("bulk_cancel_number");

    /** The ends of the queue of requests that wait for a bulk cancel. */
    static final Column OLDEST_HELD_REQUEST = LAYOUT.addRowNumber("oldest_held_request");

    static final Column NEWEST_HELD_REQUEST = LAYOUT.addRowNumber("newest_held_request");

    /** The strategy's rows in the {@link ReplaceChainTable}, and the length and ends of its queue of evictable ones. */
    static final Column ALIAS_COUNT = LAYOUT.addRowNumber("alias_count");

    static final Column EVICTABLE_ALIAS_COUNT = LAYOUT.addRowNumber("evictable_alias_count");
    static final Column OLDEST_EVICTABLE_ALIAS = LAYOUT.addRowNumber("oldest_evictable_alias");
    static final Column NEWEST_EVICTABLE_ALIAS = LAYOUT.addRowNumber("newest_evictable_alias");

    /** The lost history may have used any client order ID of the day up to this one. */
    public static final Column HIGHEST_LOST_ID = LAYOUT.addLong("highest_lost_id");

    /** As in {@code Topology.Strategy}. */
    public static final Column SEND_DEADLINE_MS = LAYOUT.addBits("send_deadline_ms", Integer.SIZE);

    /** The strategy's rows in the {@link ShedRangeTable}, and their highest ID. */
    static final Column SHED_RANGE_COUNT = LAYOUT.addRowNumber("shed_range_count");

    static final Column LAST_SHED_ID = LAYOUT.addLong("last_shed_id");

    /** The range of the replace IDs that were evicted in this trading day; 0 for none. */
    static final Column LOWEST_EVICTED_ID = LAYOUT.addLong("lowest_evicted_id");

    static final Column HIGHEST_EVICTED_ID = LAYOUT.addLong("highest_evicted_id");

    /** The strategy's marks in the {@link RateWindowTable}, which it gets only while it has the matching limit. */
    public static final Column ORDERS_IN_WINDOW = LAYOUT.addBits("orders_in_window", Integer.SIZE);

    public static final Column DENIALS_IN_WINDOW = LAYOUT.addBits("denials_in_window", Integer.SIZE);

    /** While it has a limit on identical orders: its last acked new order, and the length of the run that it ends. */
    public static final Column LAST_ORDER_HASH = LAYOUT.addLong("last_order_hash");

    public static final Column LAST_ORDER_TIME_NS = LAYOUT.addLong("last_order_time_ns");
    public static final Column IDENTICAL_ORDER_COUNT = LAYOUT.addLong("identical_order_count");

    /** The strategy has lost no account since the trading day opened, so its permissions cover all of its events. */
    public static final Column HAS_KEPT_ACCOUNTS = LAYOUT.addFlag("has_kept_accounts");

    /** The journal time until which the instance whose logon a takeover has ended counts as running; 0 for none. */
    public static final Column RECONNECT_DEADLINE_NS = LAYOUT.addLong("reconnect_deadline_ns");

    /** The bulk cancel number of the latest overtaken cancel-all, which starts only if its ID proves to be unused. */
    public static final Column RESERVED_BULK_CANCEL_NUMBER = LAYOUT.addLong("reserved_bulk_cancel_number");

    /** That cancel-all can still start, so new orders must be excluded from it. */
    public static final Column HAS_RESERVED_BULK_CANCEL = LAYOUT.addFlag("has_reserved_bulk_cancel");

    /** The oldest held requests that a search for crossed orders serves, and the bulk cancel that it searches. */
    public static final Column SEARCHED_REQUEST_COUNT = LAYOUT.addRowNumber("searched_request_count");

    public static final Column SEARCHED_BULK_CANCEL_NUMBER = LAYOUT.addLong("searched_bulk_cancel_number");

    /** The order row at which that search continues; 0 once it has ended. */
    public static final Column NEXT_SEARCHED_ORDER = LAYOUT.addRowNumber("next_searched_order");

    /** The strategy has sent a note on any day, so it gets the origins of its executions. */
    public static final Column HAS_NOTES = LAYOUT.addFlag("has_notes");

    StrategyTable(int initialCapacity) {
        super(LAYOUT, initialCapacity + 1);
    }

    public boolean isCurrentLogon(int strategyId, int logonNumber) {
        return isConfigured(strategyId)
                && isSet(strategyId, IS_LOGGED_ON)
                && get(strategyId, LOGON_NUMBER) == logonNumber;
    }

    public boolean hasBulkCancel(int strategyId) {
        return strategyId < getRowLimit() && isSet(strategyId, BULK_CANCEL_REASON);
    }

    public long getNextBulkCancelNumber(int strategyId) {
        return 1 + Math.max(get(strategyId, BULK_CANCEL_NUMBER), get(strategyId, RESERVED_BULK_CANCEL_NUMBER));
    }

    public boolean isSuperseded(int strategyId, long instanceId, long instanceNumber) {
        return instanceId != get(strategyId, INSTANCE_ID)
                && (instanceNumber != 0
                        || SUPERSEDED_INSTANCE_IDS.stream().anyMatch(column -> get(strategyId, column) == instanceId));
    }

    /** The row of a strategy that the backup lacks keeps the fence until 'config apply' adds that strategy. */
    public void fenceLostId(int strategyId, long clientOrderId) {
        ensureRow(strategyId);
        set(strategyId, HIGHEST_LOST_ID, Math.max(clientOrderId, get(strategyId, HIGHEST_LOST_ID)));
        set(strategyId, HIGHEST_CLIENT_ORDER_ID, Math.max(clientOrderId, get(strategyId, HIGHEST_CLIENT_ORDER_ID)));
    }

    public void retainDailyState(int strategyId) {
        set(strategyId, PREVIOUS_HIGHEST_CLIENT_ORDER_ID, get(strategyId, HIGHEST_CLIENT_ORDER_ID));
        set(strategyId, PREVIOUS_LAST_SEQUENCE, get(strategyId, LAST_SEQUENCE));
    }

    public void resetDailyState(int strategyId) {
        set(strategyId, LAST_SEQUENCE, 0);
        set(strategyId, ADDED_POSITION_COUNT, 0);
        set(strategyId, HIGHEST_CLIENT_ORDER_ID, 0);
        set(strategyId, HIGHEST_LOST_ID, 0);
        set(strategyId, SHED_RANGE_COUNT, 0);
        set(strategyId, LAST_SHED_ID, 0);
        set(strategyId, LOWEST_EVICTED_ID, 0);
        set(strategyId, HIGHEST_EVICTED_ID, 0);
        setFlag(strategyId, HAS_RESERVED_BULK_CANCEL, false);
    }

    public void startInstance(int strategyId, long instanceId) {
        if (!isSet(strategyId, IS_INSTANCE_CONFIRMED)) {
            long newerId = get(strategyId, INSTANCE_ID);
            for (Column column : SUPERSEDED_INSTANCE_IDS) {
                long olderId = get(strategyId, column);
                set(strategyId, column, newerId);
                newerId = olderId;
            }
        }
        set(strategyId, INSTANCE_ID, instanceId);
        add(strategyId, INSTANCE_NUMBER, 1);
        setFlag(strategyId, IS_INSTANCE_CONFIRMED, false);
    }

    /** Returns whether the strategy may have used the ID on the current trading day. */
    public boolean isUsedId(int strategyId, long clientOrderId) {
        return strategyId > 0
                && strategyId < getRowLimit()
                && clientOrderId <= get(strategyId, HIGHEST_CLIENT_ORDER_ID);
    }
}
