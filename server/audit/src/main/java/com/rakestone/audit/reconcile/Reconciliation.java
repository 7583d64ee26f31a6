package com.rakestone.audit.reconcile;

import com.rakestone.audit.replay.GroupJournal;
import com.rakestone.audit.replay.Replay;
import com.rakestone.audit.replay.ReplayOptions;
import com.rakestone.protocol.TradingDays;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The result of comparing journals with ledgers. It counts every break and keeps the first {@link #MAX_LISTED_BREAKS}. */
public final class Reconciliation {
    public static final int MAX_LISTED_BREAKS = 1000;

    private final List<Break> breaks = new ArrayList<>();
    private final List<SessionSummary> sessions = new ArrayList<>();
    private final Map<String, BitSet> ledgerSessionIds = new TreeMap<>();
    private final Set<String> uncomparedVenues = new TreeSet<>();
    private final Map<String, StatementReconciler> statementsByVenue = new TreeMap<>();
    private long breakCount;

    private Reconciliation() {}

    /**
     * Compares the sessions of {@code journals} with {@code ledgers} and {@code statements}, which have different venues.
     *
     * @param isVenueSelected whether it is a break if a venue of the journals has no ledger
     * @param hasAllGroups whether a session that is in none of {@code journals} is a break
     */
    public static Reconciliation run(
            List<GroupJournal> journals,
            List<LedgerFile> ledgers,
            List<ExecutionStatement> statements,
            ReplayOptions options,
            Predicate<String> isVenueSelected,
            boolean hasAllGroups) {
        Reconciliation result = new Reconciliation();
        Stream.concat(
                        statements.stream(),
                        ledgers.stream().filter(LedgerFile::isFix).map(ExecutionStatement::readLedger))
                .forEach(statement ->
                        result.statementsByVenue.put(statement.venue, new StatementReconciler(statement, result)));
        for (GroupJournal journal : journals) {
            try (Replay replay = new Replay(journal, options);
                    GroupReconciler reconciler = new GroupReconciler(replay, ledgers, result)) {
                replay.run(reconciler);
                reconciler.finishSessions();
            }
        }
        result.statementsByVenue
                .values()
                .forEach(statement -> statement.reportUnmatchedExecutions(
                        day -> options.tradingDay() == TradingDays.ALL || options.tradingDay() == day,
                        sessionId -> hasAllGroups
                                || result.sessions.stream().anyMatch(session -> session.sessionId() == sessionId)));
        result.uncomparedVenues.removeAll(result.statementsByVenue.keySet());
        ledgers.forEach(ledger -> result.uncomparedVenues.remove(ledger.venue()));
        result.uncomparedVenues.stream()
                .filter(isVenueSelected)
                .forEach(
                        venue -> result.addBreak(
                                new Break(
                                        Break.Kind.LEDGER_MISSING,
                                        0,
                                        0,
                                        venue,
                                        0,
                                        0,
                                        "the journal has a session at this venue, but its ledger, FIX log or executions were not given")));
        if (hasAllGroups) {
            result.ledgerSessionIds.forEach(result::reportUnknownSessions);
        }
        return result;
    }

    public long getBreakCount() {
        return breakCount;
    }

    public List<Break> getBreaks() {
        return List.copyOf(breaks);
    }

    public List<SessionSummary> getSessions() {
        return List.copyOf(sessions);
    }

    /** Returns the venues of the journals that had no ledger, selected or not. */
    public List<String> getUncomparedVenues() {
        return List.copyOf(uncomparedVenues);
    }

    @Nullable
    StatementReconciler findStatement(String venue) {
        return statementsByVenue.get(venue);
    }

    void addJournalVenue(String venue) {
        uncomparedVenues.add(venue);
    }

    void addBreak(Break difference) {
        if (breakCount++ < MAX_LISTED_BREAKS) {
            breaks.add(difference);
        }
    }

    void addSession(SessionSummary summary, BitSet sessionIdsInLedger) {
        sessions.add(summary);
        ledgerSessionIds.computeIfAbsent(summary.venue(), venue -> new BitSet()).or(sessionIdsInLedger);
    }

    private void reportUnknownSessions(String venue, BitSet sessionIds) {
        sessions.stream()
                .filter(session -> session.venue().equals(venue))
                .forEach(session -> sessionIds.clear(session.sessionId()));
        sessionIds.stream()
                .forEach(sessionId -> addBreak(new Break(
                        Break.Kind.SESSION_MISSING_IN_JOURNAL,
                        0,
                        0,
                        venue,
                        0,
                        0,
                        "session " + sessionId + " sent requests")));
    }
}
