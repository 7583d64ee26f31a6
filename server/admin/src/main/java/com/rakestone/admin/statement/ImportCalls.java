package com.rakestone.admin.statement;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.Outcome;
import com.rakestone.config.csv.StatementRow;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ImportOutcome;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.FixOrderId;
import java.util.List;
import java.util.function.Function;

/** Sends rows of a statement to one group, and waits for their outcomes. */
final class ImportCalls {
    /** A group runs one import command at a time, for a few milliseconds. */
    private static final int MAX_ATTEMPT_COUNT = 1000;

    private ImportCalls() {}

    /** Returns an outcome for each of {@code rows}, which must have a strategy's ClOrdID and their symbols' decimal places. */
    static List<ImportOutcome> importRows(
            GroupRequests requests,
            int groupId,
            List<StatementRow> rows,
            Function<StatementRow, Command.StatedOrder> orders,
            boolean isDryRun) {
        Command command = new Command.ImportExecutions(
                rows.stream().map(row -> convertRow(row, orders.apply(row))).toList(), isDryRun);
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            ResultData.ImportProgress progress =
                    requests.executeStep(groupId, command).getData(ResultData.ImportProgress.class);
            long commandIndex = progress.commandIndex();
            // Each query waits for a commit, which paces this loop.
            while (progress.commandIndex() == commandIndex && isPending(progress)) {
                progress = requests.executeStep(groupId, new Command.QueryImport())
                        .getData(ResultData.ImportProgress.class);
            }
            if (commandIndex != 0 && progress.commandIndex() == commandIndex) {
                return progress.rows();
            }
        }
        throw new AdminException(
                Outcome.UNKNOWN, "group " + groupId + ": another import is running; repeat this one after its end");
    }

    private static boolean isPending(ResultData.ImportProgress progress) {
        return progress.rows().stream().anyMatch(row -> row.status() == ImportOutcome.Status.PENDING);
    }

    static FixOrderId parseOrderId(StatementRow row) {
        FixOrderId id = new FixOrderId();
        id.tryParse(row.clOrdId());
        return id;
    }

    private static Command.ImportedExecution convertRow(StatementRow row, Command.StatedOrder order) {
        FixOrderId id = parseOrderId(row);
        return new Command.ImportedExecution(
                id.getTradingDay(),
                id.getStrategyId(),
                id.getClientOrderId(),
                row.executionId(),
                row.isBust(),
                row.quantity().unscaledValue().longValueExact(),
                row.price().unscaledValue().longValueExact(),
                row.venueTimeNs(),
                order);
    }
}
