package com.rakestone.cli.admin;

import com.rakestone.admin.AdminClient;
import com.rakestone.admin.AdminException;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.config.AdminRole;
import com.rakestone.config.InvalidInputException;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.reference.SymbolTerms;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
    /** Exceeds a failover, and bounds the reader's wait for a list of symbols. */
    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(2);

    private static final int MAX_PRICE_BIT_COUNT = 59;

    private static final Pattern LINE =
            Pattern.compile("\\uFEFF?\\s*([^,;\\t]+?)\\s*[,;\\s]\\s*(-?\\d{1,9}(?:\\.\\d{1,12}0*)?)\\s*");

    @Parameters(paramLabel = "FILE", arity = "0..1", description = "A file or a named pipe (default: standard input).")
    Path file = Path.of("/dev/stdin");

    @Option(
            names = "--interval",
            paramLabel = "SECONDS",
            description =
                    "The time between two updates, each with the latest price of every changed symbol (default: 1).")
    Duration interval = Duration.ofSeconds(1);

    private final List<GroupFeed> groupFeeds = new ArrayList<>();

    /** Only the reader thread uses it, once that has started. */
    private final KnownSymbols symbols = new KnownSymbols();

    SymbolsFeedCommand() {
        super(AdminRole.RISK);
    }

    @Override
    protected int runRequests(AdminSession session, Report report) {
        if (!Files.isReadable(file) || Files.isDirectory(file)) {
            throw new InvalidInputException(file + " is not a readable file");
        }
        session.configuration()
                .groups()
                .forEach(group -> groupFeeds.add(new GroupFeed(group.id(), interval, this::printWarning)));
        GroupRequests requests = session.createRequests(generateOrigin());
        symbols.addSymbols(querySymbols(requests.limitTimeout(LOOKUP_TIMEOUT))
                .or(() -> querySymbols(requests))
                .orElseThrow(() -> new AdminException(Outcome.UNKNOWN, "no group has a primary that answers")));
        CompletableFuture<Long> reader =
                startThread(requests, ownRequests -> readPrices(ownRequests.limitTimeout(LOOKUP_TIMEOUT)));
        CompletableFuture<Integer> exitCode = CompletableFuture.completedFuture(ExitCodes.DONE);
        CompletableFuture<Integer> refusal = new CompletableFuture<>();
        for (GroupFeed feed : groupFeeds) {
            exitCode = exitCode.thenCombine(
                    startThread(
                                    requests,
                                    ownRequests ->
                                            feed.sendUpdates(ownRequests, () -> reader.isDone() || refusal.isDone()))
                            .whenComplete((code, failure) ->
                                    Optional.ofNullable(failure).ifPresent(refusal::completeExceptionally)),
                    Math::max);
        }
        int groupExitCode = awaitResult(exitCode);
        long skippedLineCount = awaitResult(reader);
        report.addValue(
                "update_count",
                groupFeeds.stream().mapToLong(GroupFeed::getUpdateCount).max().orElse(0));
        report.addValue("skipped_line_count", skippedLineCount);
        return Math.max(groupExitCode, skippedLineCount == 0 ? ExitCodes.DONE : ExitCodes.REFUSED);
    }

    /** Runs {@code task} with a client of its own, on a daemon thread, since the reader may wait for input without end. */
    private <T> CompletableFuture<T> startThread(GroupRequests requests, Function<GroupRequests, T> task) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try (AdminClient client = openClient()) {
                        return task.apply(new GroupRequests(
                                requests.configuration(),
                                client,
                                requests.timeout(),
                                requests.originFactory(),
                                requests.filePacker()));
                    }
                },
                runnable -> {
                    Thread thread = new Thread(runnable, "feed");
                    thread.setDaemon(true);
                    thread.start();
                });
    }

    private static <T> T awaitResult(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
        }
    }

    /** Returns the number of skipped lines. */
    private long readPrices(GroupRequests requests) {
        long skippedLineCount = 0;
        long lineNumber = 0;
        try (BufferedReader input =
                new BufferedReader(new InputStreamReader(Files.newInputStream(file), StandardCharsets.UTF_8))) {
            FeedLines lines = new FeedLines(input);
            for (FeedLines.Line line = lines.readLine(); line != null; line = lines.readLine()) {
                lineNumber++;
                Optional<String> problem = applyLine(line, requests);
                if (problem.isPresent()) {
                    skippedLineCount++;
                    printWarning(file + ":" + lineNumber + ": skipped '"
                            + line.text().replaceAll("\\P{Print}", "?") + "'; " + problem.get());
                }
            }
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
        return skippedLineCount;
    }

    /** Returns why the line is skipped, if it is. */
    private Optional<String> applyLine(FeedLines.Line line, GroupRequests requests) {
        if (line.isTooLong()) {
            return Optional.of("expected at most " + FeedLines.MAX_LENGTH + " characters");
        }
        if (line.text().isBlank()) {
            return Optional.empty();
        }
        // An editor may omit a file's last line break, but a pipe ends in mid-line when its producer is killed.
        if (!line.isTerminated() && !Files.isRegularFile(file)) {
            return Optional.of("the input ended before the line break, so the price may be incomplete");
        }
        Matcher fields = LINE.matcher(line.text());
        if (!fields.matches() || !isKnownSymbol(fields.group(1), requests)) {
            return Optional.of("expected a known symbol and a price");
        }
        SymbolTerms terms = symbols.getTerms(fields.group(1));
        BigDecimal price = new BigDecimal(fields.group(2))
                .movePointRight(terms.scale().priceDecimals())
                .stripTrailingZeros();
        if (price.scale() > 0
                || price.toBigInteger().bitLength() > MAX_PRICE_BIT_COUNT
                || (price.signum() <= 0 && !terms.allowsNegativePrices())) {
            return Optional.of("expected a " + (terms.allowsNegativePrices() ? "" : "positive ")
                    + "price in range, with at most " + terms.scale().priceDecimals() + " decimal places");
        }
        groupFeeds.forEach(
                feed -> feed.putPrice(fields.group(1), new GroupFeed.Price(price.longValueExact(), terms.scale())));
        return Optional.empty();
    }

    /** While no group answers, the known symbols stay as they are. */
    private boolean isKnownSymbol(String symbol, GroupRequests requests) {
        return symbols.contains(symbol, () -> querySymbols(requests));
    }

    /** Returns the first answer of a group that took its last update. */
    private Optional<GroupResult> querySymbols(GroupRequests requests) {
        return groupFeeds.stream()
                .filter(GroupFeed::isAnswering)
                .map(feed -> requests.queryGroups(List.of(feed.getGroupId()), new Command.QuerySymbols(""))
                        .get(0))
                .filter(result -> result.outcome() != Outcome.UNKNOWN)
                .findFirst();
    }

    private void printWarning(String message) {
        getErrorOutput().println("rakestone: " + message);
        getErrorOutput().flush();
    }
}
