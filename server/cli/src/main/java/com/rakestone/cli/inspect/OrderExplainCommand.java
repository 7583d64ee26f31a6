package com.rakestone.cli.inspect;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.Outcome;
import com.rakestone.audit.replay.GroupJournal;
import com.rakestone.audit.replay.ReplayOptions;
import com.rakestone.audit.trail.LimitUsage;
import com.rakestone.audit.trail.OrderHistory;
import com.rakestone.audit.trail.TrailRecord;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.cli.Table;
import com.rakestone.config.InvalidInputException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code rakestone order explain}. */
@Command(
        name = "explain",
        description = "Print an order's history and the risk figures behind its outcomes, from the journal.")
public final class OrderExplainCommand extends TrailCommand {
    @Option(names = "--strategy", required = true, paramLabel = "ID")
    int strategyId;

    @Option(
            names = {"--id", "--client-order-id"},
            required = true,
            paramLabel = "ID",
            description = "The ID of the order, or of any cancel or replace of it.")
    long clientOrderId;

    @Override
    int runReplay(ReplayOptions options, Report report) {
        if (strategyId < 1 || clientOrderId < 1) {
            throw new InvalidInputException(
                    "--strategy " + strategyId + " and --id " + clientOrderId + " must be positive");
        }
        List<GroupJournal> journals = data.openJournals();
        List<OrderHistory> histories = openTrails(journals, options).stream()
                .flatMap(trail -> trail.findHistories(strategyId, clientOrderId).stream())
                .toList();
        if (histories.isEmpty()) {
            throw new AdminException(
                    Outcome.REFUSED,
                    "the journal has no request of strategy " + strategyId + " with ID " + clientOrderId);
        }
        addOrderTable(report, histories);
        addHistoryTable(report, histories);
        addRiskTable(report, histories);
        addJournalTable(report, journals);
        return ExitCodes.DONE;
    }

    private static void addOrderTable(Report report, List<OrderHistory> histories) {
        Table orders = report.addTable(
                "orders",
                "group",
                "trading_day",
                "journal_index",
                "order_id",
                "venue",
                "account",
                "symbol",
                "side",
                "time_in_force",
                "instructions");
        for (OrderHistory history : histories) {
            TrailRecord first = history.records().get(0);
            orders.addRow(
                    toCell(first.groupId),
                    first.tradingDay,
                    first.journalIndex,
                    first.clientOrderId,
                    toCell(first.venue),
                    toCell(first.account),
                    toCell(first.symbol),
                    toCell(first.side),
                    toCell(first.timeInForce),
                    toCell(first.instructions.toString()));
        }
    }

    private static void addHistoryTable(Report report, List<OrderHistory> histories) {
        Table steps = report.addTable(
                "history",
                "group",
                "journal_index",
                "time",
                "type",
                "client_order_id",
                "quantity",
                "price",
                "execution_id",
                "reason",
                "detail");
        for (OrderHistory history : histories) {
            history.records().forEach(record -> addStep(steps, record));
        }
    }

    private static void addRiskTable(Report report, List<OrderHistory> histories) {
        Table risk = report.addTable(
                "risk",
                "group",
                "journal_index",
                "client_order_id",
                "outcome",
                "check",
                "limit",
                "allocation",
                "used_before",
                "used_after");
        for (OrderHistory history : histories) {
            history.decisions().forEach(decision -> addDecision(risk, decision));
        }
    }

    private static void addStep(Table table, TrailRecord record) {
        table.addRow(
                toCell(record.groupId),
                record.journalIndex,
                record.getTime(),
                record.type,
                toCell(record.clientOrderId),
                toCell(record.quantity).map(record.scale::toQuantityDecimal),
                Optional.of(record.price).filter(price -> record.hasPrice()).map(record.scale::toPriceDecimal),
                toCell(record.executionId),
                toCell(record.reason),
                toCell(describeStep(record)));
    }

    private static String describeStep(TrailRecord record) {
        return Stream.of(
                        record.detail,
                        record.venueOrderId.isEmpty() ? "" : "venue order " + record.venueOrderId,
                        record.venueText)
                .filter(part -> !part.isEmpty())
                .collect(Collectors.joining("; "));
    }

    private static void addDecision(Table table, OrderHistory.RiskDecision decision) {
        TrailRecord outcome = decision.outcome();
        for (LimitUsage after : decision.after()) {
            // A limit can be set while an order waits for an allocation.
            Optional<LimitUsage> before = decision.before().stream()
                    .filter(usage -> usage.name().equals(after.name()))
                    .findFirst();
            table.addRow(
                    toCell(outcome.groupId),
                    outcome.journalIndex,
                    outcome.clientOrderId,
                    outcome.type,
                    after.name(),
                    after.limit(),
                    after.allocation(),
                    before.flatMap(LimitUsage::used),
                    after.used());
        }
    }
}
