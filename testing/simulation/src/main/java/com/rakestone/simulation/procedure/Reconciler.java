package com.rakestone.simulation.procedure;

import com.rakestone.admin.GroupResult;
import com.rakestone.admin.change.PositionLoad;
import com.rakestone.config.FixVenueSettings;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.simulation.cluster.Operator;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.ResumingTrader;
import com.rakestone.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the alarms as the runbooks say, until the gateways agree with the venues. */
final class Reconciler {
    private static final Logger LOG = LoggerFactory.getLogger(Reconciler.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(30);
    private static final Duration TIMEOUT = Duration.ofSeconds(15);

    /** An idle spare fetches its busts once a minute. */
    private static final Duration SPARE_TIMEOUT = Duration.ofSeconds(75);

    private final SimulatedCluster cluster;
    private final Operator operator;
    private final BookComparison comparison;
    private final DayProcedures days;
    private final GroupChanges groups;
    private final VenueChanges venueChanges;
    private final Consumer<String> counter;

    /** The dates whose events and filled notional lack executions that a reset has discarded. */
    private final Set<Integer> incompleteDates = new HashSet<>();

    private boolean hasDelayedReset;
    private boolean hasResetAlarm;

    Reconciler(
            BookComparison comparison,
            DayProcedures days,
            GroupChanges groups,
            VenueChanges venueChanges,
            Consumer<String> counter) {
        this.comparison = comparison;
        this.days = days;
        this.groups = groups;
        this.venueChanges = venueChanges;
        this.counter = counter;
        cluster = comparison.cluster();
        operator = cluster.getOperator();
    }

    /** Permits a break until the next agreement. */
    void recordDelayedReset() {
        hasDelayedReset = true;
    }

    /** Returns whether the positions had to be set. Only a sequence reset that has raised an alarm may cause that. */
    boolean awaitAgreement() {
        Optional<String> mismatch = pollMismatch(this::findMismatch);
        boolean setsPositions = mismatch.isPresent() && hasResetAlarm;
        if (setsPositions) {
            counter.accept("POSITIONS_SET_AFTER_RESET");
            incompleteDates.addAll(days.listCurrentDates());
            PositionLoad load = new PositionLoad(operator.createRequests(cluster.getConfiguration()));
            load.planChanges(comparison.listPositions(), PositionLoad.Mode.SET);
            load.applyChanges(operator.createOrigin()).forEach(GroupResult::requireDone);
            mismatch = pollMismatch(this::findMismatch);
        }
        requireNoMismatch(mismatch);
        if (hasDelayedReset || setsPositions) {
            venueChanges.keepEarlierFills();
        }
        // A venue that varies its reports may yet repeat a discarded one with PossResend.
        if (!cluster.getOptions().variesFixReports || !(hasDelayedReset || setsPositions)) {
            hasDelayedReset = false;
            hasResetAlarm = false;
        }
        return setsPositions;
    }

    void awaitNoMismatch(Supplier<Optional<String>> mismatchFinder) {
        requireNoMismatch(pollMismatch(mismatchFinder));
    }

    private void requireNoMismatch(Optional<String> mismatch) {
        if (mismatch.isPresent()) {
            throw new AssertionError(mismatch.get() + "\n" + cluster.describeState());
        }
    }

    private Optional<String> findMismatch() {
        List<Integer> dates = days.listCurrentDates();
        Optional<String> mismatch = comparison.books().findMismatch(UnaryOperator.identity());
        if (mismatch.isPresent() || !Collections.disjoint(dates, incompleteDates)) {
            return mismatch;
        }
        return comparison.notionals().findMismatch(dates).or(() -> comparison.findEventMismatch(dates.get(0)));
    }

    /** Runs until the cluster is idle and {@code mismatchFinder} returns nothing, or returns the mismatch at the timeout. */
    private Optional<String> pollMismatch(Supplier<Optional<String>> mismatchFinder) {
        boolean hasSpares = cluster.getConfiguration().sessions().stream().anyMatch(SessionConfiguration::isStandby);
        long deadlineNs = cluster.getTimeNs() + (hasSpares ? SPARE_TIMEOUT : TIMEOUT).toNanos();
        Optional<String> mismatch = Optional.of("NO_PROGRESS: the cluster is not idle");
        do {
            cluster.runFor(POLL_INTERVAL);
            boolean isIdle = cluster.getGroups().stream().noneMatch(this::answerAlarm)
                    && cluster.isSettled()
                    && comparison.traders().stream().allMatch(ResumingTrader::isIdle);
            mismatch = isIdle ? mismatchFinder.get() : mismatch;
        } while (mismatch.isPresent() && cluster.getTimeNs() < deadlineNs);
        return mismatch;
    }

    /** Returns whether an alarm of {@code group} needed a command. */
    private boolean answerAlarm(ReplicaGroup group) {
        EngineSummary summary = group.findPrimary()
                .map(primary -> primary.getEngine().getSummary())
                .orElse(null);
        if (summary == null) {
            return false;
        }
        summary.alarms().forEach(alarm -> LOG.info("Group {} has {}", group.id(), alarm));
        List<Alarm.Kind> kinds = listAlarmKinds(summary);
        Optional<EngineSummary.Session> brokenSession = summary.sessions().stream()
                .filter(EngineSummary.Session::hasBreak)
                .findFirst();
        if (brokenSession.isPresent()) {
            int venueId = brokenSession.get().venueId();
            if (!hasDelayedReset
                    && !venueChanges.hasContradiction(cluster.getVenues().get(venueId - 1))) {
                throw new AssertionError("VENUE_BREAK: " + summary.alarms());
            }
            operator.attemptCommand(group.id(), new Command.ResyncSessions(venueId));
            return true;
        }
        if (kinds.contains(Alarm.Kind.RECONCILIATION_NEEDED) && hasResettingVenue()) {
            hasResetAlarm = true;
            operator.executeCommand(group.id(), new Command.ClearBreaks());
            if (summary.alarms().stream().anyMatch(alarm -> alarm.detail().contains("--as-of"))) {
                // The comparison with the venues then shows any fill that is missing.
                group.findPrimary()
                        .ifPresent(primary -> cluster.getVenues()
                                .forEach(venue -> operator.attemptCommand(
                                        group.id(),
                                        new Command.SettleExecutions(
                                                venue.getId(), primary.getWallClockTimeNs(), true))));
            }
            return true;
        }
        if (kinds.contains(Alarm.Kind.MOVED_ACCOUNT_EXECUTION)) {
            groups.applyConfiguration();
            operator.executeCommand(group.id(), new Command.ClearBreaks());
            return true;
        }
        // A late execution can itself exceed a limit.
        if (kinds.stream()
                .filter(kind -> kind != Alarm.Kind.OVER_LIMIT)
                .toList()
                .equals(List.of(Alarm.Kind.PREVIOUS_DAY_EXECUTION))) {
            operator.executeCommand(group.id(), new Command.ClearBreaks());
            return true;
        }
        return false;
    }

    /** Throws if an entry was malformed. */
    private static List<Alarm.Kind> listAlarmKinds(EngineSummary summary) {
        List<Alarm.Kind> kinds = summary.alarms().stream().map(Alarm::kind).toList();
        if (kinds.contains(Alarm.Kind.MALFORMED_ENTRY)) {
            throw new AssertionError("MALFORMED_ENTRY: " + summary.alarms());
        }
        return kinds;
    }

    private boolean hasResettingVenue() {
        return cluster.getConfiguration().venues().stream()
                .anyMatch(venue ->
                        venue.isFix() && venue.getFix().sequenceReset() == FixVenueSettings.SequenceReset.LOGON);
    }
}
