package com.rakestone.admin.status;

import static com.rakestone.admin.status.Problem.Severity.CRITICAL;
import static com.rakestone.admin.status.Problem.Severity.INFO;
import static com.rakestone.admin.status.Problem.Severity.WARNING;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.AllocationSummary;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.sbe.HaltScope;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/** Describes a group's sessions, alarms and halts, each with its severity and next step. */
final class EngineProblems {
    private static final Pattern SHELL_WORD = Pattern.compile("[\\w.:/@+-]+");

    private EngineProblems() {}

    static List<Problem> listProblems(ReplicaStatus source, EngineSummary engine) {
        List<Alarm> alarms = new ArrayList<>(engine.alarms());
        List<Problem> problems = new ArrayList<>();
        // Breaks come first, because only they need a decision about positions.
        for (SessionState state : List.of(SessionState.BREAK, SessionState.DOWN)) {
            source.getVenuesBySessionId().forEach((sessionId, venue) -> {
                if (source.getSessionState(sessionId) == state) {
                    problems.add(describeSession(
                            sessionId, venue, source.fixSessionIds().contains(sessionId), state, alarms));
                }
            });
        }
        engine.allocations().peers().stream()
                .filter(AllocationSummary.Peer::hasPendingCut)
                .forEach(peer -> problems.add(new Problem(
                        CRITICAL,
                        "a limit cut is PENDING until group " + peer.groupId() + " confirms it",
                        "restore the primary of group " + peer.groupId() + ", or the network to it")));
        alarms.forEach(alarm -> problems.add(describeAlarm(alarm, "NAME")));
        engine.halts().forEach(halt -> problems.add(describeHalt(halt, engine)));
        return problems;
    }

    static String formatResumeCommand(HaltScope scope, String targetName) {
        String placeholder = scope == HaltScope.STRATEGY ? "ID" : "NAME";
        String argument =
                scope == HaltScope.FIRM ? "" : " " + (targetName.isEmpty() ? placeholder : quoteWord(targetName));
        return "rakestone resume --" + scope.name().toLowerCase(Locale.ROOT) + argument + " --reason TEXT";
    }

    /** {@code venue} is the argument of the command that ends a session's alarm. */
    static Problem describeAlarm(Alarm alarm, String venue) {
        String description = "alarm " + alarm.kind() + prefixText(": ", alarm.detail());
        String clearCommand = "rakestone clear-breaks --reason TEXT";
        return switch (alarm.kind()) {
            case VENUE_BREAK ->
                new Problem(
                        CRITICAL,
                        description,
                        "rakestone reconcile, then rakestone session resync --venue " + quoteWord(venue)
                                + " --reason TEXT");
            case SESSION_DOWN -> new Problem(CRITICAL, description, "check the venue and the network");
            case OVER_LIMIT -> new Problem(CRITICAL, description, "rakestone exposure --positions");
            case LOW_DISK_SPACE ->
                new Problem(CRITICAL, description, "move the archive-*.lz4 files off the primary's disk");
            case LOW_CAPACITY ->
                new Problem(
                        CRITICAL, description, "rakestone exposure; kill a runaway strategy, or raise the capacity");
            case HISTORY_IN_DOUBT -> new Problem(CRITICAL, description, selectHistoryStep(alarm));
            case MOVED_ACCOUNT_EXECUTION ->
                new Problem(
                        CRITICAL,
                        description,
                        alarm.detail().endsWith(Alarm.TRANSFER_SUFFIX)
                                ? "rakestone config apply"
                                : "correct the position, then " + clearCommand);
            case MALFORMED_ENTRY, RECONCILIATION_NEEDED ->
                new Problem(WARNING, description, "rakestone reconcile, then " + clearCommand);
            case PREVIOUS_DAY_EXECUTION ->
                new Problem(WARNING, description, "report it to settlement, then " + clearCommand);
        };
    }

    private static String selectHistoryStep(Alarm alarm) {
        if (alarm.isUnconfirmedRestore()) {
            return "repeat the lost changes, then rakestone confirm-restore --date DATE --commands-repeated --reason TEXT";
        }
        if (alarm.isColdStartWait()) {
            return "restore the venue that has not answered; if the disks are current, rakestone accept-journal --reason TEXT";
        }
        return alarm.detail().isEmpty() ? "rakestone status" : "rakestone reconcile";
    }

    /** Removes the session's alarm from {@code alarms}, so that one fault is one problem. */
    private static Problem describeSession(
            int sessionId, String venue, boolean isFix, SessionState state, List<Alarm> alarms) {
        boolean hasBreak = state == SessionState.BREAK;
        Alarm.Kind kind = hasBreak ? Alarm.Kind.VENUE_BREAK : Alarm.Kind.SESSION_DOWN;
        String session = "session " + sessionId + " (" + venue + ")";
        String summary = session + (hasBreak ? " has a break" : " is down");
        Optional<Alarm> ownAlarm = alarms.stream()
                .filter(alarm -> alarm.kind() == kind
                        && (alarm.detail().isEmpty() || alarm.detail().contains(session)))
                .findFirst();
        ownAlarm.ifPresent(alarms::remove);
        String detail =
                ownAlarm.map(Alarm::detail).filter(text -> !text.isEmpty()).orElse(summary);
        if (hasBreak && isFix && ownAlarm.isEmpty() && alarms.stream().anyMatch(Alarm::isUnconfirmedRestore)) {
            // The restore has requested the resync itself. An operator's may reset the numbers.
            return new Problem(
                    CRITICAL,
                    session + " has not finished its restore",
                    "cancel the orders at the venue, then rakestone session confirm-cancels; a resync after a refused logon"
                            + " leaves every lost fill to the statement");
        }
        Problem problem = describeAlarm(new Alarm(kind, detail), venue);
        // A lost connection raises its alarm only after a second.
        return new Problem(
                problem.severity(),
                ownAlarm.isPresent() ? problem.description() : summary,
                problem.nextStep() + (hasBreak ? "" : "; to cancel its orders, " + selectCancelStep(venue, isFix)));
    }

    private static String selectCancelStep(String venue, boolean isFix) {
        return isFix
                ? "use the venue's own facility"
                : "rakestone venue cancel-all --direct --venue " + quoteWord(venue);
    }

    private static Problem describeHalt(ResultData.ActiveHalt halt, EngineSummary engine) {
        HaltTarget target = halt.target();
        String targetName = GroupStatus.getTargetName(target, engine.sessions());
        return new Problem(
                INFO,
                target.scope()
                        + prefixText(" ", targetName)
                        + (halt.isKill() ? " killed" : " halted")
                        + prefixText(" by ", halt.attribution().describeAuthor())
                        + prefixText(": ", halt.attribution().reason()),
                formatResumeCommand(target.scope(), targetName));
    }

    /** Quotes {@code word} for a POSIX shell, because an operator pastes the command. */
    private static String quoteWord(String word) {
        return SHELL_WORD.matcher(word).matches() ? word : "'" + word.replace("'", "'\\''") + "'";
    }

    static String prefixText(String prefix, String text) {
        return text.isEmpty() ? "" : prefix + text;
    }
}
