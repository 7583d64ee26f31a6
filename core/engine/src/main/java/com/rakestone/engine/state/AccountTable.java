package com.rakestone.engine.state;

import static com.rakestone.engine.state.Strides.ACCOUNTS;

import com.rakestone.engine.table.BytesColumn;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.reference.LimitType;

/** Accounts, by the ID of their name. */
public final class AccountTable extends NamedTable {
    private static final RowLayout LAYOUT = new RowLayout();

    /** The head of the account's list of positions; see {@link PositionTable#NEXT_POSITION}. */
    public static final Column FIRST_POSITION = LAYOUT.addRowNumber("first_position");

    public static final Column IS_OVER_LIMIT = LAYOUT.addFlag("is_over_limit");

    /** The account spans groups, so orders are checked against this group's allocations. */
    public static final Column IS_SHARED = LAYOUT.addFlag("is_shared");

    /** This group is the home group of the shared account. */
    public static final Column IS_HOME = LAYOUT.addFlag("is_home");

    /** The account or the firm has a limit on the open notional, which is maintained only then, and not by a member group. */
    public static final Column HAS_OPEN_NOTIONAL_LIMIT = LAYOUT.addFlag("has_open_notional_limit");

    /** Some optional limit is enabled. Without one, an order reads none of their values. */
    public static final Column HAS_OPTIONAL_LIMIT = LAYOUT.addFlag("has_optional_limit");

    /** The account's orders that can rest are in the {@link RestingOrderTable}. */
    public static final Column PREVENTS_SELF_TRADES = LAYOUT.addFlag("prevents_self_trades");

    /** The positions that exceed a limit; for a shared account, the allocation rows that do. */
    public static final Column EXCEEDED_LIMIT_COUNT = LAYOUT.addBits("exceeded_limit_count", Integer.SIZE);

    /** The account's admissions in the {@link RateWindowTable}. */
    public static final Column ORDERS_IN_WINDOW = LAYOUT.addBits("orders_in_window", Integer.SIZE);

    public static final Column WORKING_NOTIONAL = LAYOUT.addLong("working_notional");
    public static final Column FILLED_NOTIONAL = LAYOUT.addLong("filled_notional");

    /** The sum of {@link PositionTable#OPEN_NOTIONAL}. */
    private static final WideSum OPEN_NOTIONAL = WideSum.addTo(LAYOUT, "open_notional");

    /** By the ordinal of {@link LimitType}. Read and written only by {@link Limits}. */
    static final BytesColumn LIMITS = LAYOUT.addBytes("limits", LimitType.ALL.size() * Long.BYTES);

    private static final BytesColumn NAME = LAYOUT.addBytes("name", Names.LENGTH);

    /** The account's own row in a staged limits file; 0 for none. */
    public static final Column STAGED_LIMITS_ROW = LAYOUT.addRowNumber("staged_limits_row");

    /** The staged limits file changes a limit of the account. */
    public static final Column HAS_STAGED_CHANGE = LAYOUT.addFlag("has_staged_change");

    /** A command has changed the account's limits, and their review has not started. */
    public static final Column HAS_NEW_LIMITS = LAYOUT.addFlag("has_new_limits");

    /** A command has changed the account's opening positions, and their review has not started. */
    public static final Column HAS_NEW_POSITIONS = LAYOUT.addFlag("has_new_positions");

    /** The account has lost its last route in this group, and no other group has taken it over yet. */
    public static final Column IS_RELEASED = LAYOUT.addFlag("is_released");
    /** Another group has taken the account over. */
    public static final Column IS_EXPORTED = LAYOUT.addFlag("is_exported");

    /** The open notional is maintained, but other groups still hold allocations that apply to every symbol. */
    public static final Column HAS_UNVALUED_GRANTS = LAYOUT.addFlag("has_unvalued_grants");

    /** A limit on the open notional leaves this shared account only reducing orders. */
    public static final Column IS_OPEN_NOTIONAL_EXHAUSTED = LAYOUT.addFlag("is_open_notional_exhausted");

    /** The journal time until which the home group grants no surplus of this account's capped position limits. */
    public static final Column SURPLUS_PAUSE_END_NS = LAYOUT.addLong("surplus_pause_end_ns");

    /** The account's allocations with {@link AllocationTable#IS_OVERDRAWN}. */
    public static final Column OVERDRAFT_COUNT = LAYOUT.addLong("overdraft_count");

    /** The account's moves between groups that its state in this group includes. */
    public static final Column MOVE_COUNT = LAYOUT.addBits("move_count", 24);

    AccountTable(int initialCapacity) {
        super(LAYOUT, NAME, initialCapacity);
    }

    public boolean hasLeftGroup(int accountId) {
        return isSet(accountId, IS_RELEASED) || isSet(accountId, IS_EXPORTED);
    }

    public void addWorkingNotional(int accountId, long notional) {
        preserveRow(accountId);
        endWrite(accountId, WORKING_NOTIONAL.add(getWords(), ACCOUNTS.getOffset(accountId), notional));
    }

    public long getOpenNotional(int accountId) {
        return OPEN_NOTIONAL.get(getWords(), ACCOUNTS.getOffset(accountId));
    }

    public void replaceOpenNotionalTerm(int accountId, long oldTerm, long newTerm) {
        preserveRow(accountId);
        endWrite(accountId, OPEN_NOTIONAL.replaceTerm(getWords(), ACCOUNTS.getOffset(accountId), oldTerm, newTerm));
    }

    void addAdmissions(int accountId, int count) {
        preserveRow(accountId);
        endWrite(accountId, ORDERS_IN_WINDOW.add(getWords(), ACCOUNTS.getOffset(accountId), count));
    }
}
