package com.rakestone.cli.admin;

import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.cli.Table;
import com.rakestone.engine.api.ResultData;
import java.util.List;
import java.util.function.BiConsumer;

/** The results of one request in each group that it concerned. */
public record GroupResults(List<GroupResult> results) {

    public int getExitCode() {
        return results.stream()
                .mapToInt(result -> ExitCodes.fromOutcome(result.outcome()))
                .max()
                .orElseThrow();
    }

    /** Passes the ID and the data of each group that returned data of {@code type}. */
    public <T extends ResultData> void forEachData(Class<T> type, BiConsumer<Integer, T> consumer) {
        for (GroupResult result : results) {
            if (type.isInstance(result.data())) {
                consumer.accept(result.groupId(), type.cast(result.data()));
            }
        }
    }

    /** Adds each group's outcome to {@code report} and returns the exit code. */
    public int reportOutcomes(Report report) {
        Table table = report.addTable("groups", "group", "outcome", "journal_index", "affected", "retry", "message");
        for (GroupResult result : results) {
            table.addRow(
                    result.groupId(),
                    result.outcome(),
                    result.journalIndex(),
                    result.affectedCount(),
                    result.isRetry(),
                    result.message());
        }
        return getExitCode();
    }

    /** Adds the groups that did not answer a query to {@code report} and returns the exit code. */
    public int reportFailures(Report report) {
        report.addValue(
                "errors",
                results.stream()
                        .filter(result -> result.outcome() != Outcome.DONE)
                        .map(result -> "group " + result.groupId() + ": " + result.message())
                        .toList());
        return getExitCode();
    }
}
