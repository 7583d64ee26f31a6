package com.rakestone.cli.admin;

import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.config.AdminRole;
import com.rakestone.config.InvalidInputException;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.Prices;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rakestone symbols feed}. */
@CommandLine.Command(
        name = "feed",
        description = {
            "Move reference prices, and with them the price bands, until the input ends.",
            "Each line is SYMBOL,PRICE. A malformed line or an unknown symbol is reported and skipped."
        })
final class SymbolsFeedCommand extends ChangeCommand {
    private static final Pattern LINE =
            Pattern.compile("\\uFEFF?\\s*([^,;\\t]+?)\\s*[,;\\s]\\s*(\\d{1,9}(?:\\.\\d{1,4}0*)?)\\s*");

    @Parameters(paramLabel = "FILE", arity = "0..1", description = "A file or a named pipe (default: standard input).")
    Path file = Path.of("/dev/stdin");

    @Option(
            names = "--interval",
            paramLabel = "SECONDS",
            description =
                    "The time between two updates, each with the latest price of every changed symbol (default: 1).")
    Duration interval = Duration.ofSeconds(1);

    /** The reader thread overwrites a price that is not sent yet, so an outage leaves no backlog of old prices. */
    private final Map<String, Long> unsentPrices = new ConcurrentHashMap<>();

    SymbolsFeedCommand() {
        super(AdminRole.RISK);
    }

    @Override
    protected int runRequests(AdminSession session, Report report) {
        if (!Files.isReadable(file) || Files.isDirectory(file)) {
            throw new InvalidInputException(file + " is not a readable file");
        }
        Set<String> symbols = querySymbols(session);
        CompletableFuture<Long> reader = CompletableFuture.supplyAsync(() -> readPrices(symbols));
        long updateCount = 0;
        int exitCode = ExitCodes.DONE;
        for (boolean isLastUpdate = false; !isLastUpdate; ) {
            LockSupport.parkNanos(interval.toNanos());
            isLastUpdate = reader.isDone();
            if (!unsentPrices.isEmpty()) {
                exitCode = sendPrices(session);
                updateCount++;
            }
        }
        long skippedLineCount = reader.join();
        report.addValue("update_count", updateCount);
        report.addValue("skipped_line_count", skippedLineCount);
        return Math.max(exitCode, skippedLineCount == 0 ? ExitCodes.DONE : ExitCodes.REFUSED);
    }

    /** Keeps the prices for the next update if a group does not answer, and throws if one refuses them. */
    private int sendPrices(AdminSession session) {
        Map<String, Long> prices = new TreeMap<>(unsentPrices);
        GroupResults results =
                session.execute(HaltTarget.FIRM, generateOrigin(), new Command.SetReferencePrices(prices));
        for (GroupResult result : results.results()) {
            if (result.outcome() == Outcome.REFUSED) {
                result.requireDone();
            } else if (result.outcome() != Outcome.DONE) {
                printWarning("group " + result.groupId() + " has old prices: " + result.message());
            }
        }
        if (results.getExitCode() == ExitCodes.DONE) {
            prices.forEach(unsentPrices::remove);
        }
        return results.getExitCode();
    }

    /** Returns the number of skipped lines. */
    private long readPrices(Set<String> symbols) {
        long skippedLineCount = 0;
        long lineNumber = 0;
        try (BufferedReader input =
                new BufferedReader(new InputStreamReader(Files.newInputStream(file), StandardCharsets.UTF_8))) {
            for (String line = input.readLine(); line != null; line = input.readLine()) {
                lineNumber++;
                Matcher fields = LINE.matcher(line);
                if (fields.matches() && symbols.contains(fields.group(1)) && Prices.parse(fields.group(2)) > 0) {
                    unsentPrices.put(fields.group(1), Prices.parse(fields.group(2)));
                } else if (!line.isBlank()) {
                    skippedLineCount++;
                    printWarning(file + ":" + lineNumber + ": skipped '" + line.replaceAll("\\P{Print}", "?")
                            + "'; expected a known symbol and a positive price with at most 4 decimal places");
                }
            }
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
        return skippedLineCount;
    }

    private static Set<String> querySymbols(AdminSession session) {
        return session.query(HaltTarget.FIRM, new Command.QuerySymbols("")).results().stream()
                .flatMap(result -> result.getData(ResultData.SymbolRows.class).rows().stream())
                .map(ResultData.SymbolRow::symbol)
                .collect(Collectors.toSet());
    }

    private void printWarning(String message) {
        getErrorOutput().println("rakestone: " + message);
        getErrorOutput().flush();
    }
}
