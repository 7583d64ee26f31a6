package com.rakestone.engine.state;

import static com.rakestone.engine.api.LimitValues.UNSET;

import com.rakestone.engine.api.LimitValues;
import com.rakestone.protocol.reference.LimitType;

/**
 * The risk limits. A limit is stored minus {@code UNSET}, so that an empty row has none. The overrides are double
 * buffered: a limits file fills the inactive table over many entries, and takes effect by switching the tables.
 */
public final class Limits {
    final OverrideTable firstOverrides;
    final OverrideTable secondOverrides;
    private final State state;
    private final AccountTable accounts;

    Limits(State state, int initialOverrideCapacity) {
        this.state = state;
        accounts = state.accounts;
        firstOverrides = new OverrideTable(initialOverrideCapacity, state.positions, PositionTable.FIRST_OVERRIDE);
        secondOverrides = new OverrideTable(initialOverrideCapacity, state.positions, PositionTable.SECOND_OVERRIDE);
    }

    public long getAccountLimit(int accountId, LimitType type) {
        return accounts.getElement(accountId, AccountTable.LIMITS, type.getIndex()) + UNSET;
    }

    public boolean isEnabled(int accountId, LimitType optionalType) {
        return optionalType.isEnabledBy(getAccountLimit(accountId, optionalType));
    }

    public boolean isZeroedByReduceOnly(int accountId, LimitType type) {
        return type.isPerSymbol() && isEnabled(accountId, LimitType.REDUCE_ONLY);
    }

    /** As {@link #getConfiguredLimit}, but a reduce-only account's position limits are 0. */
    public long getPositionLimit(int accountId, int symbolId, int position, LimitType type) {
        long limit = getConfiguredLimit(accountId, symbolId, position, type);
        return isZeroedByReduceOnly(accountId, type) ? Math.min(limit, 0) : limit;
    }

    /** Returns the override of {@code position}, which may be {@code NO_ROW}, or else the account's default, in the symbol's scale. */
    public long getConfiguredLimit(int accountId, int symbolId, int position, LimitType type) {
        long override = PositionTable.mayHaveOverride(state.positions.getWords(), state.positions.getOffset(position))
                ? getActiveOverrides().getLimit(position, type)
                : UNSET;
        if (override != UNSET) {
            return override;
        }
        long limit = getAccountLimit(accountId, type);
        return type.isQuantity() && state.symbols.hasScales()
                ? state.symbols.getScale(symbolId).fromWholeQuantity(limit)
                : limit;
    }

    public LimitValues getAccountRow(int accountId) {
        return LimitValues.of(
                accounts.getName(accountId), LimitValues.ALL_SYMBOLS, type -> getAccountLimit(accountId, type));
    }

    public LimitValues getOverrideRow(int position) {
        return LimitValues.of(
                accounts.getName(state.positions.getInt(position, PositionTable.ACCOUNT_ID)),
                state.symbols.getName(state.positions.getInt(position, PositionTable.SYMBOL_ID)),
                type -> getActiveOverrides().getLimit(position, type));
    }

    public void setAccountLimit(int accountId, LimitType type, long value) {
        accounts.setElement(accountId, AccountTable.LIMITS, type.getIndex(), value - UNSET);
        if (!type.isRequired()) {
            accounts.setFlag(
                    accountId,
                    AccountTable.HAS_OPTIONAL_LIMIT,
                    LimitType.ALL.stream().anyMatch(other -> !other.isRequired() && isEnabled(accountId, other)));
        }
    }

    public OverrideTable getActiveOverrides() {
        return state.group.isSet(GroupTable.USES_SECOND_OVERRIDES) ? secondOverrides : firstOverrides;
    }

    public OverrideTable getInactiveOverrides() {
        return state.group.isSet(GroupTable.USES_SECOND_OVERRIDES) ? firstOverrides : secondOverrides;
    }

    public void switchOverrides() {
        state.group.setFlag(GroupTable.USES_SECOND_OVERRIDES, !state.group.isSet(GroupTable.USES_SECOND_OVERRIDES));
    }
}
