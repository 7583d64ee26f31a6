package com.rakestone.engine;

import com.rakestone.engine.api.OutboundQueue;
import com.rakestone.engine.state.CarriedExposureTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.legacy.v4.GoldenJournal.Step;
import com.rakestone.legacy.v4.OutputLines;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.SessionControlEntryDecoder;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.concurrent.UnsafeBuffer;

/** The reviewed differences between the outputs of version 4 and of the live engine. See {@link OracleTest}. */
final class IntendedChanges {
    /** Changes of the output alone. Each turns a line of version 4 into the line that the live engine must give. */
    private static final List<UnaryOperator<String>> REWRITES = List.of(
            // The state of a group names its version.
            line -> line.replace(" .data.activeVersion=4 ", " .data.activeVersion=5 "));

    /** The lines of a session's messages and requests. */
    private static final String OUTBOUND_LINES = "(slot,|connection,|request ).*";

    /**
     * A change of the state. If {@code condition} holds, the entry may differ in the lines that match {@code linePattern}, and
     * the live engine continues from the converted state after that entry.
     */
    private record Divergence(String linePattern, Predicate<Outcome> condition) {}

    private static final List<Divergence> DIVERGENCES = List.of(
            // A restore needs its operator's date and statements, so the group grants no allocation yet.
            new Divergence(
                    "(result|message) .*",
                    outcome -> outcome.isRestoring()
                            && outcome.formatEntry().contains("|type=CONFIRM_RESTORE|")
                            && outcome.hasAddedLine("result .* \\.status=REFUSED .*")
                            && !outcome.hasAddedLine("message .*")),
            // A restore opens no day, and leaves the report of an unopened one unread.
            new Divergence(
                    "(event,|logout |connection,).*",
                    outcome -> outcome.isRestoring()
                            && outcome.isSessionPaused()
                            && !outcome.hasAddedLine("(event,|logout ).*")),
            // A restore cancels no lost order.
            new Divergence(
                    "slot,.*,(CANCEL|TEST_REQUEST),.*",
                    outcome -> outcome.isRestoring()
                            && outcome.isFixTimer()
                            && outcome.hasRemovedLine("slot,.*,CANCEL,.*")),
            // A restore reports no outage of a standby's pool.
            new Divergence(
                    "event,\\d+,SESSION_DOWN,.*",
                    outcome -> outcome.isRestoring() && outcome.isEntryOfSpare() && !outcome.hasAddedLine("event,.*")),
            // An instance from before the restore cannot continue.
            new Divergence(
                    "logout .*",
                    outcome -> outcome.isRestoring()
                            && outcome.hasRemovedLine("logout .*=SESSION_SUPERSEDED")
                            && outcome.hasAddedLine("logout .*=INVALID_SEQUENCE")),
            // A repeated opening ends a day that may have had requests, also if the replay has shown none.
            new Divergence(
                    "result .*",
                    outcome ->
                            outcome.isRestoring() && outcome.matchesWithoutWords(" \\.data\\.endedDays\\.size=\\d+")),
            // A load in a restore has a cutoff, and so puts no position in doubt.
            new Divergence(
                    "alarm (RECONCILIATION_NEEDED|PREVIOUS_DAY_EXECUTION)",
                    outcome -> outcome.isRestoring() && !outcome.hasAddedLine("alarm .*")),
            // The adapter repeats a stalled ResendRequest, with an entry of its own.
            new Divergence(
                    OUTBOUND_LINES,
                    outcome -> outcome.isFixTimer() && outcome.hasRemovedLine("slot,.*,RESEND_REQUEST,.*")),
            // A long recovery sends the waiting cancels, and starts a deferred resend for them.
            new Divergence(
                    OUTBOUND_LINES,
                    outcome -> outcome.isFixTimer()
                            && outcome.isRecoveringWithCancel()
                            && outcome.hasAddedLine("slot,.*")),
            // A Heartbeat above the gap then confirms their slots.
            new Divergence(
                    OUTBOUND_LINES,
                    outcome -> outcome.formatEntry().contains("|type=HEARTBEAT|")
                            && outcome.isRecoveringWithCancel()
                            && outcome.hasAddedLine("connection,.*,RECOVERING,.*")),
            // Behind a throttle, a request waits for its turn before it gets its number.
            new Divergence(OUTBOUND_LINES, outcome -> outcome.hasBacklog() && outcome.hasRemovedLine("request .*")),
            // A low throttle has a smaller window of slots, and needs a TestRequest sooner.
            new Divergence(
                    "slot,.*",
                    outcome -> outcome.hasLowThrottle()
                            && (outcome.hasRemovedLine("slot,.*") || outcome.hasAddedLine("slot,.*,TEST_REQUEST,.*"))),
            // A detached order's replace gets the venue's reject.
            new Divergence(
                    "event,\\d+,REPLACE_REJECTED,.*",
                    outcome -> outcome.hasAddedLine("event,\\d+,REPLACE_REJECTED,.*")
                            && outcome.engine().getState().detachedOutcomes.size() > 0
                            && outcome.formatEntry().contains("type=REPLACE_REJECTED")),
            // An execution waits behind a held one of its order.
            new Divergence(
                    "event,\\d+,(FILLED|BUSTED),.*",
                    outcome -> outcome.followsHeldExecution() && !outcome.hasAddedLine("event,.*")),
            // An invalid message gets a Reject.
            new Divergence(
                    "slot,.*",
                    outcome -> outcome.formatEntry().contains("|type=UNEXPECTED|")
                            && outcome.hasAddedLine("slot,.*,REJECT,.*")),
            // An order that is canceled under its own ClOrdID has the reason of its sent cancel.
            new Divergence(
                    "event,\\d+,(CANCELED|CANCEL_REJECTED),.*",
                    outcome -> outcome.hasRemovedLine("event,\\d+,CANCELED,VENUE_UNSOLICITED,.*")
                            && outcome.hasAddedLine("event,\\d+,CANCELED,.*")
                            && outcome.formatEntry().contains("|type=CANCELED|")));

    /** An entry with its recorded lines, and the live engine after it. */
    private record Outcome(Step step, List<String> liveLines, Engine engine) {
        private static final Pattern SESSION_ID = Pattern.compile("\\|sessionId=(\\d+)(\\||$)");

        String formatEntry() {
            return EntryFormatter.formatEntry(new UnsafeBuffer(step.frame()), 0);
        }

        boolean isFixTimer() {
            return formatEntry().matches("SessionControlEntry .*\\|type=(SILENT_)?TIMER\\|.*");
        }

        boolean isRestoring() {
            return engine.getState().group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED);
        }

        boolean isSessionPaused() {
            Matcher matcher = SESSION_ID.matcher(formatEntry());
            return matcher.find() && engine.getState().restoredSessions.isPaused(Integer.parseInt(matcher.group(1)));
        }

        boolean isEntryOfSpare() {
            return Frame.getType(new UnsafeBuffer(step.frame()), 0) == SessionControlEntryDecoder.TEMPLATE_ID
                    && !formatEntry().endsWith("|mainSessionId=0");
        }

        /** Version 4 takes a spare from its session's first entry, and the live engine a standby from the topology. */
        boolean pairsSpare() {
            return isEntryOfSpare() && !isPooledSession();
        }

        boolean matchesWithoutWords(String wordPattern) {
            return OutputLines.matchLines(
                    liveLines,
                    rewriteLines(step.lines()).stream()
                            .map(line -> line.replaceAll(wordPattern, ""))
                            .toList());
        }

        boolean matchesExcept(Predicate<String> isExcused) {
            return OutputLines.matchLines(
                    liveLines.stream().filter(isExcused.negate()).toList(),
                    rewriteLines(step.lines()).stream()
                            .filter(isExcused.negate())
                            .toList());
        }

        boolean hasBacklog() {
            return engine.getState().sessions.streamIds().anyMatch(engine.getState().backlog::hasRequests);
        }

        boolean hasLowThrottle() {
            SessionTable sessions = engine.getState().sessions;
            return sessions.streamIds()
                    .mapToLong(sessionId -> sessions.get(sessionId, SessionTable.MAX_REQUESTS_PER_SECOND))
                    .anyMatch(throttle -> throttle > 0 && throttle < 66);
        }

        boolean isPooledSession() {
            Matcher matcher = SESSION_ID.matcher(formatEntry());
            return matcher.find()
                    && engine.getState().sessions.isSet(Integer.parseInt(matcher.group(1)), SessionTable.POOL_ID);
        }

        boolean isRecoveringWithCancel() {
            Matcher matcher = SESSION_ID.matcher(formatEntry());
            if (!matcher.find()) {
                return false;
            }
            OutboundQueue queue = engine.getOutboundQueue(Integer.parseInt(matcher.group(1)));
            return queue.getPhase() == OutboundQueue.Phase.RECOVERING && queue.hasUnansweredCancel();
        }

        boolean followsHeldExecution() {
            return formatEntry().matches(".*\\|type=(FILLED|BUSTED|CORRECTED)\\|.*")
                    && engine.getSessionLookups().listLookups().size() > 1;
        }

        boolean hasAddedLine(String pattern) {
            return liveLines.stream()
                    .anyMatch(line -> line.matches(pattern) && !step.lines().contains(line));
        }

        boolean hasRemovedLine(String pattern) {
            return step.lines().stream().anyMatch(line -> line.matches(pattern) && !liveLines.contains(line));
        }
    }

    private IntendedChanges() {}

    static List<String> rewriteLines(List<String> recordedLines) {
        List<String> lines = recordedLines;
        for (UnaryOperator<String> rewrite : REWRITES) {
            lines = lines.stream().map(rewrite).toList();
        }
        return lines;
    }

    static boolean isDivergence(Step step, List<String> liveLines, Engine engine) {
        Outcome outcome = new Outcome(step, liveLines, engine);
        if (outcome.matchesExcept(line -> false)) {
            return outcome.pairsSpare();
        }
        List<String> linePatterns = DIVERGENCES.stream()
                .filter(divergence -> divergence.condition().test(outcome))
                .map(Divergence::linePattern)
                .toList();
        return outcome.matchesExcept(line -> linePatterns.stream().anyMatch(line::matches));
    }

    /**
     * These change the state even if the lines are equal, and the entry may differ only in its alarms:
     *
     * <ul>
     *   <li>A late execution puts no position in doubt, and so no load ends a doubt.
     *   <li>Unknown fills stay reserved until a statement settles them, also after a resync and after 'clear-breaks'.
     *   <li>A bust's quantity is reserved until the venue states what its order has left.
     * </ul>
     */
    static boolean isChangeOfReservation(Step step, List<String> liveLines, Engine engine, boolean changesDoubt) {
        CarriedExposureTable rows = engine.getState().carriedExposure;
        if (!changesDoubt
                && rows.streamRows()
                        .allMatch(
                                row -> rows.getInt(row, CarriedExposureTable.OWNER) < CarriedExposureTable.UNSETTLED)) {
            return false;
        }
        return new Outcome(step, liveLines, engine).matchesExcept(line -> line.startsWith("alarm "));
    }
}
