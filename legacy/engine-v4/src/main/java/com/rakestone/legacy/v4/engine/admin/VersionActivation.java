package com.rakestone.legacy.v4.engine.admin;

import com.rakestone.legacy.v4.engine.api.EngineOutput;
import com.rakestone.legacy.v4.engine.api.UnsupportedJournalException;
import com.rakestone.legacy.v4.engine.order.EngineServices;
import com.rakestone.legacy.v4.engine.order.OrderLifecycle;
import com.rakestone.legacy.v4.engine.state.AccountTable;
import com.rakestone.legacy.v4.engine.state.Alarms;
import com.rakestone.legacy.v4.engine.state.EntryContext;
import com.rakestone.legacy.v4.engine.state.GroupTable;
import com.rakestone.legacy.v4.engine.state.PositionTable;
import com.rakestone.legacy.v4.engine.state.State;
import com.rakestone.legacy.v4.protocol.Rule;
import com.rakestone.legacy.v4.protocol.Versions;

/** Switches the state machine to a later version, and gives the existing rows the values that its rules need. */
public final class VersionActivation {
    private final State state;
    private final OrderLifecycle lifecycle;
    private final EntryContext context;
    private final Alarms alarms;
    private final EngineOutput output;

    public VersionActivation(EngineServices services) {
        state = services.state();
        lifecycle = services.lifecycle();
        context = services.context();
        alarms = services.alarms();
        output = services.output();
    }

    public static void requireSupported(int version, int maxVersion, long journalIndex) {
        if (version > maxVersion) {
            throw new UnsupportedJournalException(
                    journalIndex, "version " + version + " is active, but this build supports at most " + maxVersion);
        }
    }

    /** Returns 0 if {@code version} is the active one, and otherwise 1. */
    long applyCommand(int version) {
        int activeVersion = state.group.getActiveVersion();
        if (version < activeVersion) {
            throw new CommandRefusal("version " + version + " is below the active version " + activeVersion);
        }
        activateVersion(version);
        return version == activeVersion ? 0 : 1;
    }

    /** Does nothing if {@code version} is already active. */
    public void activateVersion(int version) {
        requireSupported(version, context.maxVersion, context.index);
        int previousVersion = state.group.getActiveVersion();
        if (previousVersion >= version) {
            return;
        }
        state.group.set(GroupTable.ACTIVE_VERSION, version);
        if (previousVersion < Versions.V2) {
            migrateToVersion2();
        }
        if (previousVersion < Versions.V4 && state.group.isActive(Rule.ORDER_STATE_CHECKS)) {
            lifecycle.markUntrackedFills();
        }
        if (previousVersion < Versions.V4 && state.group.isActive(Rule.SELL_VALUATION_FOLLOWS_FACTOR)) {
            lifecycle.deriveBandTops();
        }
        if (previousVersion < Versions.V4 && state.group.isActive(Rule.LOAD_INCLUDES_LATE_EXECUTIONS)) {
            assumePositionLoad();
        }
        if (state.group.isActive(Rule.WALL_CLOCK_OFFSETS)) {
            state.wallClockOffsets.appendOffset(context);
        }
        if (previousVersion < Versions.V4 && version >= Versions.V4) {
            recountExceededLimits();
        }
        if (version >= Versions.V3) {
            output.onReferenceDataChanged(state.copyReferenceData());
        }
    }

    /** Before {@link Rule#POSITION_EXCESS_REVIEW}, a position could stay marked, and be deleted while it was counted. */
    private void recountExceededLimits() {
        alarms.streamOverLimitAccounts()
                .filter(accountId -> !state.accounts.isSet(accountId, AccountTable.IS_SHARED))
                .forEach(accountId -> {
                    state.accounts.set(
                            accountId,
                            AccountTable.EXCEEDED_LIMIT_COUNT,
                            state.positions
                                    .streamPositions(accountId)
                                    .filter(position -> state.positions.isSet(position, PositionTable.IS_OVER_LIMIT))
                                    .count());
                    state.scheduleReview(accountId, AccountTable.HAS_NEW_LIMITS);
                });
    }

    /** Earlier versions do not record a load, so one may have covered every closed or reopened day with trading. */
    private void assumePositionLoad() {
        int currentDay = state.group.getTradingDay();
        boolean hasClosedTrading = state.counters.hasRequestOrExecution()
                && (!state.group.isSet(GroupTable.IS_DAY_OPEN)
                        || new AppliedCommands(state).hasLegacyReopen(currentDay));
        state.group.set(
                GroupTable.LAST_LOADED_DAY,
                hasClosedTrading
                        ? currentDay
                        : Math.min(state.group.getInt(GroupTable.PREVIOUS_TRADING_DAY), Math.max(0, currentDay - 1)));
    }

    private void migrateToVersion2() {
        lifecycle.migrateOrders();
        alarms.assignBreakToSessions();
        state.group.set(GroupTable.LAST_UNRECORDED_DAY, state.group.getTradingDay());
        AccountMoveCommands.releaseUnroutedAccounts(state);
    }
}
