package com.rakestone.cli.admin;

import com.rakestone.admin.status.ClusterStatus;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.config.AdminRole;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.TradingDays;
import com.rakestone.supervisor.Polling;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** {@code rakestone day}. */
@CommandLine.Command(
        name = "day",
        description = "Close or open the trading day.",
        subcommands = {DayCommand.Close.class, DayCommand.Open.class})
public final class DayCommand {

    @CommandLine.Command(
            name = "close",
            description = "Deny new orders, and wait until every venue has expired the day orders.")
    static final class Close extends ChangeCommand {
        Close() {
            super(AdminRole.OPERATE);
        }

        @Override
        protected int runRequests(AdminSession session, Report report) {
            GroupResults results =
                    session.execute(HaltTarget.FIRM, createOrigin(report), group -> new Command.CloseDay());
            if (results.getExitCode() != ExitCodes.DONE) {
                return results.reportOutcomes(report);
            }
            boolean isClosed = Polling.pollUntil(session::getStatus, ClusterStatus::isDayClosed, timeout)
                    .isDayClosed();
            report.addValue("day_state", isClosed ? EngineSummary.DayState.CLOSED : EngineSummary.DayState.CLOSING);
            results.reportOutcomes(report);
            return isClosed ? ExitCodes.DONE : ExitCodes.UNKNOWN_OUTCOME;
        }
    }

    @CommandLine.Command(
            name = "open",
            description = "Start the next trading day. Positions, limits and halts carry over.")
    static final class Open extends ChangeCommand {
        @Option(
                names = "--date",
                paramLabel = "YYYY-MM-DD",
                description = "By default today (UTC), or the day after the closed one if that is later.")
        @Nullable
        LocalDate date;

        Open() {
            super(AdminRole.OPERATE);
        }

        @Override
        protected int runRequests(AdminSession session, Report report) {
            LocalDate day = date == null ? findNextDay(session.getStatus()) : date;
            report.addValue("trading_day", day);
            return executeAndReport(session, HaltTarget.FIRM, new Command.OpenDay(TradingDays.fromDate(day)), report);
        }

        private static LocalDate findNextDay(ClusterStatus status) {
            Stream<LocalDate> nextDays = status.streamPrimaryEngines()
                    .filter(engine -> engine.dayState() == EngineSummary.DayState.CLOSED && engine.tradingDay() != 0)
                    .map(engine -> TradingDays.toDate(engine.tradingDay()).plusDays(1));
            return Stream.concat(nextDays, Stream.of(LocalDate.now(ZoneOffset.UTC)))
                    .max(Comparator.naturalOrder())
                    .orElseThrow();
        }
    }
}
