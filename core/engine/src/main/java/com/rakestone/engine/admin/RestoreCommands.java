package com.rakestone.engine.admin;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.RestoreStatus;
import com.rakestone.engine.state.RestoredSessionTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.venue.RestoredSessions;
import com.rakestone.protocol.sbe.CommandEntryDecoder;
import com.rakestone.protocol.sbe.CommandType;
import java.util.List;

/** Records what the operator of a restore confirms. Each command returns 0 and changes nothing without an unconfirmed restore. */
final class RestoreCommands {
    private final EngineServices services;
    private final State state;
    private final RestoredSessions restoredSessions;

    RestoreCommands(EngineServices services) {
        this.services = services;
        state = services.state();
        restoredSessions = new RestoredSessions(services);
    }

    long confirmCancels(int venueId) {
        List<Integer> sessionIds = listSessionIds(venueId);
        if (!sessionIds.isEmpty() && state.sessions.findDetachingId() != 0) {
            throw CommandRefusal.ofTemporary("a session is still being detached");
        }
        sessionIds.forEach(restoredSessions::recordCanceledOrders);
        return sessionIds.size();
    }

    long reconcileVenue(CommandEntryDecoder entry) {
        int venueId = entry.targetId();
        List<Integer> sessionIds = listSessionIds(venueId);
        if (sessionIds.isEmpty()) {
            return 0;
        }
        long cutoffNs = CutoffCommands.parseCutoffNs(entry.targetName());
        if (cutoffNs != 0 || entry.type() == CommandType.RECONCILE_RESTORE) {
            new CutoffCommands(services).requirePastTime(cutoffNs);
            sessionIds.forEach(sessionId -> requireLateCutoff(sessionId, cutoffNs));
            RestoreStatus.findUnfinishedReplay(state, sessionIds::contains).ifPresent(obstacle -> {
                throw new CommandRefusal("the restore " + obstacle);
            });
        }
        requireRecoveredFills(venueId, entry.minKeyGeneration());
        if (entry.type() == CommandType.QUERY_RECONCILIATION) {
            return 0;
        }
        sessionIds.forEach(id -> state.restoredSessions.setValue(id, RestoredSessionTable.IS_RECONCILED, 1));
        return sessionIds.size();
    }

    long confirmRestore(int tradingDay) {
        GroupTable group = state.group;
        if (!group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)) {
            return 0;
        }
        RestoreStatus.findObstacle(state).ifPresent(obstacle -> {
            // The primary journals the keys of its file by itself.
            throw obstacle.equals(RestoreStatus.STALE_KEYS)
                    ? CommandRefusal.ofTemporary("the restore " + obstacle)
                    : new CommandRefusal("the restore " + obstacle);
        });
        if (tradingDay != group.getTradingDay()) {
            throw new CommandRefusal("the restored group is on trading day " + group.getTradingDay()
                    + ", and --date names " + tradingDay + "; repeat each lost 'day open' with --restored");
        }
        restoredSessions.clearProgress();
        group.setFlag(GroupTable.IS_RESTORE_UNCONFIRMED, false);
        group.setFlag(GroupTable.IS_NEXT_DAY_RESTORED, !group.isSet(GroupTable.IS_DAY_OPEN));
        services.allocations().reviewAllLimits();
        services.output().onReferenceDataChanged(state.copyReferenceData());
        return 1;
    }

    /** A statement from before the cancels can lack an order's last fills. */
    private void requireLateCutoff(int sessionId, long cutoffNs) {
        String session = state.sessions.describeSession(sessionId);
        long cancelTimeNs = state.restoredSessions.getValue(sessionId, RestoredSessionTable.CANCEL_TIME_NS);
        if (cancelTimeNs == 0) {
            throw new CommandRefusal(session + " may have working orders; run 'session confirm-cancels' first");
        }
        long earliestNs = Math.max(
                cancelTimeNs, state.restoredSessions.getValue(sessionId, RestoredSessionTable.UNBOOKED_TIME_NS));
        if (cutoffNs < earliestNs) {
            throw new CommandRefusal("the statement as of " + CutoffCommands.formatTime(cutoffNs) + " precedes "
                    + (cutoffNs < cancelTimeNs ? "the confirmed cancels" : "an unbooked execution") + " of " + session
                    + "; use one as of " + CutoffCommands.formatTime(earliestNs) + " or later");
        }
    }

    /** A statement that lacks a recovered fill is incomplete, or has other execution IDs and would book each fill again. */
    private void requireRecoveredFills(int venueId, long statedCount) {
        List<Integer> tradingDays = state.importableDays.listIds();
        long bookedCount = tradingDays.stream()
                .mapToLong(tradingDay -> state.recoveredCounts.getFillCount(venueId, tradingDay))
                .sum();
        if (statedCount < bookedCount) {
            throw new CommandRefusal("the statement has " + statedCount + " of the " + bookedCount
                    + " fills of the trading days " + tradingDays
                    + " that the restore has booked; it must have them all, with their ExecID as execution_id");
        }
    }

    private List<Integer> listSessionIds(int venueId) {
        return state.sessions
                .streamIds()
                .filter(sessionId -> state.sessions.get(sessionId, SessionTable.VENUE_ID) == venueId
                        && RestoreStatus.isRestoredSession(state, sessionId))
                .boxed()
                .toList();
    }
}
