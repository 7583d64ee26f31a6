package com.rakestone.cli.bench;

import com.rakestone.admin.AdminJson;
import com.rakestone.bench.report.HistoryLatencies;
import com.rakestone.bench.report.PromiseSummary;
import com.rakestone.checker.HistoryChecker;
import com.rakestone.checker.csv.HistoryDirectory;
import com.rakestone.checker.history.History;
import com.rakestone.checker.result.CheckResult;
import com.rakestone.checker.result.TimingListener;
import com.rakestone.cli.BaseCommand;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.OutputFiles;
import com.rakestone.config.InvalidInputException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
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

    @Option(
            names = "--latencies",
            paramLabel = "FILE",
            description = "Write the latencies, and each second's waits, as JSON.")
    @Nullable
    Path latenciesFile;

    @Option(names = "--json", description = "Print one JSON object.")
    boolean isJson;

    @Override
    public Integer call() {
        History history = HistoryDirectory.readHistory(directory);
        HistoryLatencies latencies = latenciesFile == null ? null : new HistoryLatencies(history.metadata());
        CheckResult result = new HistoryChecker(
                        Executors.newWorkStealingPool(),
                        strategyId -> latencies == null ? TimingListener.NONE : latencies.createListener())
                .checkHistory(lacksCommonClock ? history.withoutCommonClock() : history);
        if (result.isPassed() && result.counts().requests() == 0) {
            throw new InvalidInputException("the history in " + directory + " has no request, so nothing was checked");
        }
        if (latencies != null) {
            OutputFiles.replaceFile(Objects.requireNonNull(latenciesFile), latencies::writeFile);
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
