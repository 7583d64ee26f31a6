package com.rakestone.audit.reconcile;

import com.rakestone.audit.replay.GroupJournal;
import com.rakestone.audit.replay.Replay;
import com.rakestone.audit.replay.ReplayOptions;
import com.rakestone.config.InvalidInputException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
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
    private final MissingExecutions missingExecutions = new MissingExecutions();
    private long breakCount;

    private Reconciliation() {}

    /**
     * Compares the sessions of {@code journals} with {@code ledgers} and {@code statements}. A statement replaces
     * the ledger of its venue.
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
        List<ExecutionStatement> allStatements = Stream.concat(
                        statements.stream(),
                        ledgers.stream()
                                .filter(ledger -> ledger.isFix()
                                        && statements.stream()
                                                .noneMatch(statement -> statement.venue.equals(ledger.venue())))
                                .map(ExecutionStatement::readLedger))
                .toList();
        Reconciliation result = replayJournals(journals, ledgers, allStatements, options);
        result.statementsByVenue
                .values()
                .forEach(statement ->
                        statement.reportUnmatchedRows(sessionId -> hasAllGroups || result.hasSession(sessionId)));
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

    /** A checkpoint can skip the day on which a bust in a statement was booked. The replay then starts again before it. */
    private static Reconciliation replayJournals(
            List<GroupJournal> journals,
            List<LedgerFile> ledgers,
            List<ExecutionStatement> statements,
            ReplayOptions options) {
        Reconciliation result = replayFromDay(options.tradingDay(), journals, ledgers, statements, options);
        OptionalInt skippedDay = result.statementsByVenue.values().stream()
                .flatMapToInt(statement -> statement.streamSkippedDays(result::hasSession))
                .min();
        try {
            return skippedDay.isEmpty()
                    ? result
                    : replayFromDay(skippedDay.getAsInt(), journals, ledgers, statements, options);
        } catch (InvalidInputException missingArchives) {
            // Each such bust is then a break, whose detail names the day that was not read.
            return result;
        }
    }

    private static Reconciliation replayFromDay(
            int firstDay,
            List<GroupJournal> journals,
            List<LedgerFile> ledgers,
            List<ExecutionStatement> statements,
            ReplayOptions options) {
        Reconciliation result = new Reconciliation();
        for (ExecutionStatement statement : statements) {
            result.statementsByVenue.put(
                    statement.venue, new StatementReconciler(statement, options.tradingDay(), result));
        }
        for (GroupJournal journal : journals) {
            try (Replay replay = new Replay(journal, options);
                    GroupReconciler reconciler = new GroupReconciler(replay, ledgers, result)) {
                replay.runFromDay(firstDay, reconciler);
                reconciler.finishSessions();
            }
        }
        return result;
    }

    public long getBreakCount() {
        return breakCount;
    }

    public List<Break> getBreaks() {
        return List.copyOf(breaks);
    }

    public MissingExecutions getMissingExecutions() {
        return missingExecutions;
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

    private boolean hasSession(int sessionId) {
        return sessions.stream().anyMatch(session -> session.sessionId() == sessionId);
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
