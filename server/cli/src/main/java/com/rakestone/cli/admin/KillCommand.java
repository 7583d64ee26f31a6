package com.rakestone.cli.admin;

import com.rakestone.admin.Outcome;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.cli.Table;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.Scale;
import com.rakestone.supervisor.Polling;
import java.time.Duration;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** {@code rakestone kill}. */
@CommandLine.Command(
        name = "kill",
        description = "Halt, and cancel working orders. Exits with 1 if a cancel is unconfirmed.")
public final class KillCommand extends ScopedCommand {

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            description = "The timeout for the venues to confirm the cancels (default: 5).")
    Duration confirmationTimeout = Duration.ofSeconds(5);

    KillCommand() {
        super(Command.Kill::new);
    }

    @Override
    protected int runRequests(AdminSession session, Report report) {
        HaltTarget target = scope.toTarget(configuration.get());
        GroupResults kill = executeInScope(session, report);
        if (kill.results().stream().noneMatch(result -> result.outcome() == Outcome.DONE)) {
            return kill.reportOutcomes(report);
        }
        GroupResults openOrders = Polling.pollUntil(
                () -> session.query(target, new Command.QueryOpenOrders(target)),
                results -> countOrders(results) == 0,
                confirmationTimeout);
        long unconfirmedCount = countOrders(openOrders);
        report.addValue("unconfirmed_count", unconfirmedCount);
        int exitCode = Math.max(openOrders.reportFailures(report), kill.reportOutcomes(report));
        reportOrders(openOrders, report);
        return Math.max(exitCode, unconfirmedCount == 0 ? ExitCodes.DONE : ExitCodes.REFUSED);
    }

    private static long countOrders(GroupResults openOrders) {
        return openOrders.results().stream()
                .mapToLong(result -> result.data() instanceof ResultData.OpenOrders orders ? orders.orderCount() : 0)
                .sum();
    }

    private void reportOrders(GroupResults openOrders, Report report) {
        Table table = report.addTable(
                "unconfirmed_orders", "strategy", "client_order_id", "venue", "account", "symbol", "open_quantity");
        openOrders.forEachData(ResultData.OpenOrders.class, (groupId, orders) -> {
            for (ResultData.OpenOrder order : orders.sample()) {
                table.addRow(
                        order.strategyId(),
                        order.clientOrderId(),
                        configuration.get().getVenue(order.venueId()).name(),
                        order.account(),
                        order.symbol(),
                        Scale.ofCode(order.scaleCode()).toQuantityDecimal(order.openQuantity()));
            }
        });
    }
}
