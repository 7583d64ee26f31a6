package com.rakestone.engine.venue;

import static com.rakestone.engine.state.GroupTable.IS_RESTORE_UNCONFIRMED;
import static com.rakestone.engine.state.GroupTable.IS_RESTORING;
import static com.rakestone.engine.state.GroupTable.JOURNAL_GENERATION;
import static com.rakestone.engine.state.SessionTable.IS_RESYNC_REQUESTED;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.RestoreStatus;
import com.rakestone.engine.state.RestoredSessionTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.engine.strategy.LogonHandler;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.JournalGenerations;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.TradingDays;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.LogoutReason;
import com.rakestone.protocol.sbe.UsedIdEntryDecoder;
import java.time.DateTimeException;
import java.util.concurrent.TimeUnit;

/**
 * Continues a journal that has lost its end, after a restore or on old copies of the disks. It starts a journal generation,
 * resets every session, and fences the client order IDs that the venues report. It infers nothing else: the operator opens
 * the lost days and confirms what no venue can. See journal/restore.md.
 */
public final class JournalRestore {
    private final EngineServices services;
    private final State state;
    private final GroupTable group;
    private final SessionTable sessions;
    private final StrategyTable strategies;
    private final LogonHandler logons;
    private final ColdStartCheck coldStartCheck;
    private final RecoveredFills recoveredFills;

    public JournalRestore(EngineServices services, LogonHandler logons) {
        this.services = services;
        this.logons = logons;
        state = services.state();
        group = state.group;
        sessions = state.sessions;
        strategies = state.strategies;
        coldStartCheck = new ColdStartCheck(group, sessions, state.shared, services.context());
        recoveredFills = new RecoveredFills(services);
    }

    public void applyColdStart() {
        // A lost part of the journal may have numbered and sent these requests.
        sessions.streamIds().forEach(state.backlog::numberAllRequests);
        coldStartCheck.applyColdStart();
    }

    public void applyRestore() {
        applyColdStart();
        startGeneration(JournalGenerations.fromEpoch(services.context().epoch));
    }

    public void checkSession(int sessionId, long venueRequestNumber) {
        if (!state.restoredSessions.isPaused(sessionId) && coldStartCheck.checkSession(sessionId, venueRequestNumber)) {
            handleLostHistory();
        }
    }

    /** A session that is added before the confirmation may have traded in the lost history too. */
    public void followCommand() {
        recoveredFills.revalueFills();
        if (group.isSet(IS_RESTORE_UNCONFIRMED)) {
            sessions.streamTopologyIds()
                    .filter(sessionId ->
                            sessions.get(sessionId, SessionTable.JOURNAL_GENERATION) != group.get(JOURNAL_GENERATION))
                    .forEach(this::requestReset);
        }
    }

    public void checkConfirmation(int groupId, long messageNumber) {
        if (coldStartCheck.checkConfirmation(groupId, messageNumber)) {
            handleLostHistory();
        }
    }

    public void applyUsedId(UsedIdEntryDecoder entry) {
        if (mayReportLostHistory(entry.sessionId())) {
            fenceId(entry.tradingDay(), entry.strategyId(), entry.clientOrderId());
        }
    }

    /** Follows each step of a session's reset. */
    public void finishIfReplayed() {
        if (group.isSet(IS_RESTORING)
                && sessions.streamTopologyIds()
                        .noneMatch(sessionId -> sessions.isSet(sessionId, IS_RESYNC_REQUESTED))) {
            group.setFlag(IS_RESTORING, false);
            services.allocations().discardBalances();
        }
    }

    /** Returns whether the latest restore has requested the session's reset, and its venue has not been checked since. */
    public boolean isSessionExcused(int sessionId) {
        return sessions.isSet(sessionId, IS_RESYNC_REQUESTED)
                && sessions.isSet(sessionId, SessionTable.FIRST_UNKNOWN_NUMBER)
                && sessions.isSet(sessionId, SessionTable.JOURNAL_GENERATION)
                && sessions.get(sessionId, SessionTable.JOURNAL_GENERATION) == group.get(JOURNAL_GENERATION);
    }

    /**
     * Precedes the consumption of a report whose order is of {@code tradingDay}. Returns true if the report must stay unread,
     * because only an operator opens a day. The gateway then stops the session until that day has been opened.
     */
    public boolean tryPauseAtUnknownDay(int sessionId, int tradingDay) {
        if (!mayReportLostHistory(sessionId)) {
            return false;
        }
        if (!state.restoredSessions.isPaused(sessionId) && isUnknownDay(tradingDay)) {
            handleLostHistory();
            setPauseDay(sessionId, tradingDay);
        }
        return state.restoredSessions.isPaused(sessionId);
    }

    /** The entry follows every entry of the connection that was open at the pause. */
    public void applyResume(int sessionId) {
        if (state.restoredSessions.isPaused(sessionId) && RestoreStatus.findAwaitedDay(state, sessionId) == 0) {
            setPauseDay(sessionId, 0);
        }
    }

    /** Precedes the booking of each report and imported execution. */
    public void inspectReport(VenueReport report) {
        if (!group.isSet(IS_RESTORE_UNCONFIRMED) || !sessions.isConfigured(report.sessionId)) {
            return;
        }
        // A venue that predates the query for used IDs shows only these.
        fenceId(
                report.tradingDay,
                report.strategyId,
                Math.max(report.orderId, report.isExecution ? report.clientOrderId : 0));
        if (report.message != null) {
            fenceRequestId(report.message.requestId);
        }
        if (report.isExecution) {
            addUnknownNames(report);
        }
    }

    boolean mayReportLostHistory(int sessionId) {
        return group.isSet(GroupTable.HISTORY_CHECK_EPOCH)
                && sessions.isConfigured(sessionId)
                && (group.isSet(IS_RESTORE_UNCONFIRMED)
                        || sessions.isSet(sessionId, SessionTable.FIRST_UNKNOWN_NUMBER));
    }

    private boolean isUnknownDay(int tradingDay) {
        return tradingDay != group.getTradingDay()
                && tradingDay > group.getInt(GroupTable.LAST_UNRECORDED_DAY)
                && !state.usedDays.containsId(tradingDay)
                && isDate(tradingDay);
    }

    private void setPauseDay(int sessionId, int tradingDay) {
        state.restoredSessions.setValue(sessionId, RestoredSessionTable.PAUSE_DAY, tradingDay);
        sessions.markChanged(sessionId);
    }

    private void handleLostHistory() {
        if (!group.isSet(IS_RESTORE_UNCONFIRMED)) {
            startGeneration(TimeUnit.NANOSECONDS.toSeconds(services.context().wallClockNs));
        }
    }

    private void startGeneration(long minGeneration) {
        group.set(JOURNAL_GENERATION, Math.max(minGeneration, group.get(JOURNAL_GENERATION) + 1));
        group.set(GroupTable.GENERATION_START_INDEX, services.context().index);
        group.setFlag(IS_RESTORING, true);
        group.setFlag(IS_RESTORE_UNCONFIRMED, true);
        group.setFlag(GroupTable.HAS_STALE_KEYS, true);
        group.setFlag(GroupTable.IS_HISTORY_LOST, false);
        group.raiseLastRestoredDay(group.getTradingDay());
        group.set(GroupTable.GENERATION_START_DAY, group.getTradingDay());
        new RestoredSessions(services).clearProgress();
        state.importableDays.addId(group.getTradingDay());
        for (int strategyId = 1; strategyId < strategies.getRowLimit(); strategyId++) {
            logons.logOutStrategy(strategyId, LogoutReason.INVALID_SEQUENCE, "the journal has lost history");
            strategies.set(strategyId, StrategyTable.INSTANCE_ID, 0);
        }
        sessions.streamTopologyIds().forEach(this::requestReset);
        services.output().onReferenceDataChanged(state.copyReferenceData());
        finishIfReplayed();
    }

    /** The break needs no alarm: the reset ends it. */
    private void requestReset(int sessionId) {
        state.backlog.numberAllRequests(sessionId);
        sessions.set(sessionId, SessionTable.JOURNAL_GENERATION, group.get(JOURNAL_GENERATION));
        sessions.setFlag(sessionId, SessionTable.HAS_BREAK, true);
        state.pools.updateMember(sessionId);
        sessions.setFlag(sessionId, IS_RESYNC_REQUESTED, true);
    }

    private void fenceRequestId(FixOrderId requestId) {
        if (requestId.isStrategyId()) {
            fenceId(requestId.getTradingDay(), requestId.getStrategyId(), requestId.getClientOrderId());
        }
    }

    private void fenceId(int tradingDay, int strategyId, long clientOrderId) {
        if (tradingDay == group.getTradingDay() && strategyId > 0) {
            strategies.fenceLostId(strategyId, clientOrderId);
        }
    }

    /** An account or a symbol that the backup lacks gets its position, and stays untradable until its command. */
    private void addUnknownNames(VenueReport report) {
        int nameCount = state.accounts.size() + state.symbols.size();
        if (report.accountId < 0 && Names.isValid(report.unknownAccount)) {
            report.accountId = state.accounts.internName(report.unknownAccount);
        }
        if (report.symbolId < 0 && Names.isValid(report.unknownSymbol)) {
            report.symbolId = state.symbols.addPlaceholder(report.unknownSymbol);
        }
        if (state.accounts.size() + state.symbols.size() > nameCount) {
            services.output().onReferenceDataChanged(state.copyReferenceData());
        }
    }

    private static boolean isDate(int tradingDay) {
        try {
            return TradingDays.fromDate(TradingDays.toDate(tradingDay)) == tradingDay;
        } catch (DateTimeException cause) {
            return false;
        }
    }
}
