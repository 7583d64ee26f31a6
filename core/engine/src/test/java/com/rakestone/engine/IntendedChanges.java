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

    /**
     * Changes of the state. If one returns true, the entry's lines are not compared, and the live engine continues from the
     * converted state after that entry.
     */
    private static final List<Predicate<Outcome>> DIVERGENCES = List.of(
            // A restore opens no day, cancels no lost order, and needs its operator's date and statements.
            outcome -> outcome.engine().getState().group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED),
            // The adapter repeats a stalled ResendRequest, with an entry of its own.
            outcome -> outcome.isFixTimer() && outcome.hasRemovedLine("slot,.*,RESEND_REQUEST,.*"),
            // A long recovery sends the waiting cancels, and starts a deferred resend for them.
            outcome -> outcome.isFixTimer() && outcome.isRecoveringWithCancel() && outcome.hasAddedLine("slot,.*"),
            // A Heartbeat above the gap then confirms their slots.
            outcome -> outcome.formatEntry().contains("|type=HEARTBEAT|")
                    && outcome.isRecoveringWithCancel()
                    && outcome.hasAddedLine("connection,.*,RECOVERING,.*"),
            // Behind a throttle, a request waits for its turn before it gets its number.
            outcome -> outcome.hasBacklog() && outcome.hasRemovedLine("request .*"),
            // A low throttle has a smaller window of slots, and needs a TestRequest sooner.
            outcome -> outcome.hasLowThrottle()
                    && (outcome.hasRemovedLine("slot,.*") || outcome.hasAddedLine("slot,.*,TEST_REQUEST,.*")),
            // A detached order's replace gets the venue's reject.
            outcome -> outcome.hasAddedLine("event,\\d+,REPLACE_REJECTED,.*")
                    && outcome.engine().getState().detachedOutcomes.size() > 0
                    && outcome.formatEntry().contains("type=REPLACE_REJECTED"),
            // An execution waits behind a held one of its order.
            outcome -> outcome.followsHeldExecution() && !outcome.hasAddedLine("event,\\d+,(FILLED|BUSTED),.*"),
            // An invalid message gets a Reject.
            outcome -> outcome.formatEntry().contains("|type=UNEXPECTED|") && outcome.hasAddedLine("slot,.*,REJECT,.*"),
            // An order that is canceled under its own ClOrdID has the reason of its sent cancel.
            outcome -> outcome.hasRemovedLine("event,\\d+,CANCELED,VENUE_UNSOLICITED,.*")
                    && outcome.hasAddedLine("event,\\d+,CANCELED,.*")
                    && outcome.formatEntry().contains("|type=CANCELED|"));

    /** An entry with its recorded lines, and the live engine after it. */
    private record Outcome(Step step, List<String> liveLines, Engine engine) {
        private static final Pattern SESSION_ID = Pattern.compile("\\|sessionId=(\\d+)\\|");

        String formatEntry() {
            return EntryFormatter.formatEntry(new UnsafeBuffer(step.frame()), 0);
        }

        boolean isFixTimer() {
            return formatEntry().matches("SessionControlEntry .*\\|type=(SILENT_)?TIMER\\|.*");
        }

        /** Version 4 takes a spare from its session's first entry, and the live engine a standby from the topology. */
        boolean pairsSpare() {
            return Frame.getType(new UnsafeBuffer(step.frame()), 0) == SessionControlEntryDecoder.TEMPLATE_ID
                    && !formatEntry().endsWith("|mainSessionId=0")
                    && !isPooledSession();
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
        return outcome.pairsSpare()
                || (!liveLines.equals(step.lines())
                        && DIVERGENCES.stream().anyMatch(divergence -> divergence.test(outcome)));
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
        Predicate<String> isCompared = line -> !line.startsWith("alarm ");
        return OutputLines.matchLines(
                liveLines.stream().filter(isCompared).toList(),
                rewriteLines(step.lines()).stream().filter(isCompared).toList());
    }
}
