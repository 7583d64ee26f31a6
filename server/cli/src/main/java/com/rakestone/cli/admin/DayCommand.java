package com.rakestone.cli.admin;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.Outcome;
import com.rakestone.admin.change.DayRoll;
import com.rakestone.admin.status.ClusterStatus;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.config.AdminRole;
import com.rakestone.config.InvalidInputException;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.TradingDays;
import com.rakestone.supervisor.Polling;
import java.io.Console;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** {@code rakestone day}. */
@CommandLine.Command(
        name = "day",
        description = "Close, open or reopen the trading day.",
        subcommands = {DayCommand.Close.class, DayCommand.Open.class, DayCommand.Reopen.class})
public final class DayCommand {

    @CommandLine.Command(
            name = "close",
            description =
                    "Deny new orders, wait until every venue has expired the day orders, and archive the journal.")
    static final class Close extends ChangeCommand {
        @Option(names = "--yes", description = "Do not ask at a terminal before working orders expire.")
        boolean isConfirmed;

        private final Set<String> detachedVenues = new TreeSet<>();

        Close() {
            super(AdminRole.OPERATE);
        }

        @Override
        protected int runRequests(AdminSession session, Report report) {
            if (!isConfirmed) {
                findTerminal().ifPresent(terminal -> confirmClose(session, terminal));
            }
            GroupResults results = session.execute(HaltTarget.FIRM, createOrigin(report), new Command.CloseDay());
            if (results.getExitCode() != ExitCodes.DONE) {
                return results.reportOutcomes(report);
            }
            ClusterStatus status =
                    Polling.pollUntil(() -> detachClosedVenues(session), ClusterStatus::isDayClosed, timeout);
            if (!detachedVenues.isEmpty()) {
                report.addValue("detached_venues", List.copyOf(detachedVenues));
            }
            boolean isClosed = status.isDayClosed();
            report.addValue("day_state", isClosed ? EngineSummary.DayState.CLOSED : EngineSummary.DayState.CLOSING);
            if (!isClosed) {
                reportUnconfirmedClose(status, report);
            }
            results.reportOutcomes(report);
            return isClosed ? JournalArchiving.archiveJournals(session, status, report) : ExitCodes.UNKNOWN_OUTCOME;
        }

        /** A closed venue cannot confirm cancels, so its orders stay reserved until it opens. Returns the earlier status. */
        private ClusterStatus detachClosedVenues(AdminSession session) {
            ClusterStatus status = session.getStatus();
            status.streamPrimaryEngines()
                    .flatMap(engine -> engine.sessions().stream())
                    .filter(journaled -> journaled.unansweredCount() > 0)
                    .collect(Collectors.groupingBy(EngineSummary.Session::venueId))
                    .forEach((venueId, awaited) -> {
                        // One request is the end of the day itself, which the gateway completes if no order is open.
                        if (awaited.stream().allMatch(EngineSummary.Session::isVenueClosed)
                                && awaited.stream().anyMatch(journaled -> journaled.unansweredCount() > 1)
                                && !detachedVenues.contains(awaited.get(0).venue())
                                && tryDetachVenue(session, venueId)) {
                            detachedVenues.add(awaited.get(0).venue());
                        }
                    });
            return status;
        }

        private boolean tryDetachVenue(AdminSession session, int venueId) {
            GroupResults results =
                    session.execute(HaltTarget.ofVenue(venueId), generateOrigin(), new Command.DetachSessions(venueId));
            return results.getExitCode() == ExitCodes.DONE;
        }
    }

    @CommandLine.Command(
            name = "open",
            description = "Start the next trading day. Positions, limits and halts carry over.")
    static final class Open extends ChangeCommand {
        @Option(
                names = "--date",
                paramLabel = "YYYY-MM-DD",
                description = "By default today (UTC). Required to end a trading day whose date is not past.")
        @Nullable
        LocalDate date;

        @Option(names = "--confirm-date", description = "Accept a --date that was refused as implausible.")
        boolean isDateConfirmed;

        @Option(
                names = "--correct-date",
                description =
                        "The closed day had a wrong date: continue its filled notional. An earlier --date implies this.")
        boolean isCorrection;

        @Option(
                names = "--restored",
                description =
                        "Repeat an opening that a restore has lost, only in the groups that await 'confirm-restore'.")
        boolean isRestored;

        Open() {
            super(AdminRole.OPERATE);
        }

        @Override
        protected int runRequests(AdminSession session, Report report) {
            if ((isDateConfirmed || isCorrection) && date == null) {
                throw new InvalidInputException((isCorrection ? "--correct-date" : "--confirm-date") + " needs --date");
            }
            if (isRestored && date == null) {
                throw new InvalidInputException("--restored needs --date");
            }
            CommandOrigin origin = createOrigin(report);
            DayRoll roll = new DayRoll(session.createRequests(origin));
            if (date == null) {
                return reportResult(roll.openNextDay(LocalDate.now(ZoneOffset.UTC), origin), report);
            }
            int tradingDay = TradingDays.fromDate(date);
            if (isRestored) {
                return reportResult(roll.repeatOpening(tradingDay, isDateConfirmed, isCorrection, origin), report);
            }
            return reportResult(
                    isCorrection
                            ? roll.correctDay(tradingDay, isDateConfirmed, origin)
                            : roll.openDay(tradingDay, isDateConfirmed, origin),
                    report);
        }
    }

    @CommandLine.Command(
            name = "reopen",
            description =
                    "Revert 'day close'. The day keeps its IDs, sequences and filled notional. Expired orders stay expired.")
    static final class Reopen extends ChangeCommand {
        Reopen() {
            super(AdminRole.OPERATE);
        }

        @Override
        protected int runRequests(AdminSession session, Report report) {
            CommandOrigin origin = createOrigin(report);
            return reportResult(new DayRoll(session.createRequests(origin)).reopenDay(origin), report);
        }
    }

    private static int reportResult(DayRoll.Result result, Report report) {
        report.addValue("trading_day", TradingDays.toDate(result.tradingDay()));
        return new GroupResults(result.groupResults()).reportOutcomes(report);
    }

    private static void reportUnconfirmedClose(ClusterStatus status, Report report) {
        List<String> venues = status.streamPrimaryEngines()
                .flatMap(engine -> engine.sessions().stream())
                .filter(session -> session.unansweredCount() > 0)
                .map(EngineSummary.Session::venue)
                .distinct()
                .toList();
        report.addValue("awaited_venues", venues);
        report.addValue(
                "next_step",
                venues.isEmpty()
                        ? "rakestone status"
                        : "repeat rakestone day close; for a dead venue, rakestone session detach --venue "
                                + venues.get(0));
    }

    /** Asks an operator at a terminal before working orders expire, which 'day reopen' cannot revert. */
    private static void confirmClose(AdminSession session, Console terminal) {
        long orderCount = session.getStatus()
                .streamPrimaryEngines()
                .mapToLong(EngineSummary::openOrderCount)
                .sum();
        if (orderCount > 0) {
            requireConfirmation(terminal, "Close the day and expire " + orderCount + " working orders?");
        }
    }

    private static Optional<Console> findTerminal() {
        // With the default provider of JDK 22 to 24, a console exists without a terminal.
        System.setProperty("jdk.console", "java.base");
        return Optional.ofNullable(System.console());
    }

    private static void requireConfirmation(Console terminal, String question) {
        if (!"y".equalsIgnoreCase(terminal.readLine("%s [y/N] ", question))) {
            throw new AdminException(Outcome.REFUSED, "the command was not confirmed; nothing was changed");
        }
    }
}
