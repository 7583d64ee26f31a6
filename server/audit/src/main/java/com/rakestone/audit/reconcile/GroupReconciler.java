package com.rakestone.audit.reconcile;

import com.rakestone.audit.replay.Replay;
import com.rakestone.audit.replay.ReplayListener;
import com.rakestone.audit.trail.RequestRecords;
import com.rakestone.audit.trail.TrailRecord;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.VenueReport;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.MutableLong;

/** Passes each journaled report to the reconciler of its session. */
final class GroupReconciler implements ReplayListener, AutoCloseable {
    private final Replay replay;
    private final List<LedgerFile> ledgers;
    private final Reconciliation result;
    private final Int2ObjectHashMap<SessionReconciler> sessions = new Int2ObjectHashMap<>();

    /** Those of every replayed day. */
    private final Int2ObjectHashMap<StatementReconciler> statementsBySessionId = new Int2ObjectHashMap<>();

    /** Those of the selected days. */
    private final Map<Integer, FixSession> fixSessions = new TreeMap<>();

    /** Those of the statements that have orders. */
    private final Set<OrderReconciler> orders = new LinkedHashSet<>();

    private final RequestRecords requestRecords;
    private boolean mayHaveNewSessions = true;

    private record FixSession(String venue, MutableLong executionCount) {}

    GroupReconciler(Replay replay, List<LedgerFile> ledgers, Reconciliation result) {
        this.replay = replay;
        this.ledgers = ledgers;
        this.result = result;
        requestRecords = new RequestRecords(replay);
    }

    @Override
    public void onEntry(DirectBuffer buffer, int frameOffset) {
        if (mayHaveNewSessions) {
            openNewSessions();
        }
        if (!orders.isEmpty()
                && replay.isCurrentDaySelected()
                && RequestRecords.isRequest(Frame.getType(buffer, frameOffset))) {
            TrailRecord request = requestRecords.decodeRequest(buffer, frameOffset);
            orders.forEach(reconciler -> reconciler.addRequest(request));
        }
    }

    @Override
    public void onReport(VenueReport report) {
        // After a restore by version 3 or 4, a report can open the selected day within its entry.
        if (mayHaveNewSessions) {
            openNewSessions();
        }
        SessionReconciler session = sessions.get(report.sessionId);
        if (session != null) {
            session.compareReport(report);
        }
        StatementReconciler statement = statementsBySessionId.get(report.sessionId);
        if (statement != null) {
            statement.compareReport(report, replay);
        }
        FixSession fixSession = report.isExecution ? fixSessions.get(report.sessionId) : null;
        if (fixSession != null && replay.isCurrentDaySelected()) {
            fixSession.executionCount().increment();
        }
    }

    @Override
    public void onEvent(int strategyId, Event event) {
        orders.forEach(reconciler -> reconciler.compareEvent(strategyId, event, replay));
    }

    @Override
    public boolean receivesOtherDays() {
        return true;
    }

    @Override
    public void onDayEnded() {
        sessions.values().forEach(SessionReconciler::endDay);
        mayHaveNewSessions = true;
    }

    @Override
    public boolean needsLaterDays() {
        return sessions.values().stream().anyMatch(SessionReconciler::needsLaterDays)
                || statementsBySessionId.values().stream()
                        .anyMatch(statement -> statement.hasUnmatchedExecution(fixSessions::containsKey));
    }

    @Override
    public void onCommandResult(CommandResult commandResult) {
        mayHaveNewSessions = true;
    }

    @Override
    public void onAlarm(Alarm alarm) {
        if (alarm.kind() == Alarm.Kind.VENUE_BREAK && replay.isCurrentDaySelected()) {
            result.addBreak(new Break(
                    Break.Kind.ENGINE_ALARM, replay.getGroupId(), replay.getIndex(), "", 0, 0, alarm.detail()));
        }
    }

    void finishSessions() {
        openNewSessions();
        new TreeMap<>(sessions).values().forEach(SessionReconciler::finishSession);
        orders.forEach(reconciler -> reconciler.compareFinalStates(replay));
        fixSessions.forEach((sessionId, session) -> {
            long executionCount = session.executionCount().get();
            int unansweredCount = replay.isCurrentDaySelected()
                    ? replay.getEngine().getVenueQueue(sessionId).getUnansweredCount()
                    : 0;
            result.addSession(
                    new SessionSummary(
                            replay.getGroupId(),
                            sessionId,
                            session.venue(),
                            0,
                            executionCount,
                            executionCount,
                            unansweredCount),
                    new BitSet());
        });
    }

    @Override
    public void close() {
        CloseHelper.closeAll(sessions.values());
    }

    private void openNewSessions() {
        mayHaveNewSessions = false;
        for (Topology.Session session : replay.getReferenceData().sessions()) {
            StatementReconciler statement = result.findStatement(session.venue());
            if (statement != null) {
                statementsBySessionId.put(session.sessionId(), statement);
                statement.addReplayedDay(replay.getTradingDay(), replay.getReferenceData());
                if (statement.getOrders().hasAcceptances()) {
                    orders.add(statement.getOrders());
                }
            }
            if (!replay.isCurrentDaySelected()) {
                continue;
            }
            result.addJournalVenue(session.venue());
            if (statement != null) {
                fixSessions.putIfAbsent(session.sessionId(), new FixSession(session.venue(), new MutableLong()));
                continue;
            }
            for (LedgerFile ledger : ledgers) {
                if (ledger.venue().equals(session.venue()) && !sessions.containsKey(session.sessionId())) {
                    sessions.put(
                            session.sessionId(), new SessionReconciler(replay, session.sessionId(), ledger, result));
                }
            }
        }
    }
}
