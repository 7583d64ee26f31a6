package com.rakestone.cli.bench;

import com.rakestone.admin.AdminJson;
import com.rakestone.bench.report.PromiseSummary;
import com.rakestone.checker.HistoryChecker;
import com.rakestone.checker.csv.HistoryDirectory;
import com.rakestone.checker.history.History;
import com.rakestone.checker.result.CheckResult;
import com.rakestone.checker.result.TimingListener;
import com.rakestone.cli.BaseCommand;
import com.rakestone.cli.ExitCodes;
import com.rakestone.config.InvalidInputException;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rakestone verify}. */
@Command(name = "verify", description = "Check a history against every promise.")
public final class VerifyCommand extends BaseCommand {
    @Parameters(paramLabel = "DIRECTORY", description = "The history, or the parent of its parts from several hosts.")
    Path directory = Path.of("");

    @Option(names = "--no-common-clock", description = "Skip the checks that compare the times of different processes.")
    boolean lacksCommonClock;

    @Option(names = "--json", description = "Print one JSON object.")
    boolean isJson;

    @Override
    public Integer call() {
        History history = HistoryDirectory.readHistory(directory);
        CheckResult result = new HistoryChecker(Executors.newWorkStealingPool(), strategyId -> TimingListener.NONE)
                .checkHistory(lacksCommonClock ? history.withoutCommonClock() : history);
        if (result.isPassed() && result.counts().requests() == 0) {
            throw new InvalidInputException("the history in " + directory + " has no request, so nothing was checked");
        }
        if (isJson) {
            getOutput().println(AdminJson.MAPPER.writeValueAsString(result));
        } else {
            getOutput()
                    .println("Checked " + result.counts().requests() + " requests and "
                            + result.counts().fills() + " fills");
            getOutput().println(PromiseSummary.format(result, result.violations()));
        }
        return result.isPassed() ? ExitCodes.DONE : ExitCodes.REFUSED;
    }
}
