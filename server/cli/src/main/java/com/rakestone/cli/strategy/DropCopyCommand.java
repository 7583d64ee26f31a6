package com.rakestone.cli.strategy;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.Outcome;
import com.rakestone.cli.BaseCommand;
import com.rakestone.cli.ConfigurationOption;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.ProgressPrinter;
import com.rakestone.cli.TimeRangeOptions;
import com.rakestone.client.ClientOptions;
import com.rakestone.client.GroupRoute;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.KeyDirectory;
import com.rakestone.transport.TransportContext;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rakestone drop-copy}. */
@Command(
        name = "drop-copy",
        description = {
            "Print the day's events of accounts as JSON lines, with their strategies' read-only observer keys.",
            "A denial does not name its account, so those of a strategy with further accounts are omitted."
        })
public final class DropCopyCommand extends BaseCommand {
    private static final long MAX_BLOCK_MS = 20;
    private static final Duration FILE_CHECK_INTERVAL = Duration.ofSeconds(1);

    @Mixin
    final ConfigurationOption configuration = new ConfigurationOption();

    @Option(names = "--account", required = true, split = ",", paramLabel = "NAME", description = "May be repeated.")
    Set<String> accounts = new TreeSet<>();

    @Option(
            names = "--symbol",
            split = ",",
            paramLabel = "NAME",
            description = "Only the events of orders in this symbol. May be repeated.")
    Set<String> symbols = new HashSet<>();

    @Mixin
    final TimeRangeOptions timeRange = new TimeRangeOptions();

    @Option(names = "--follow", description = "Keep printing new events, also in later trading days.")
    boolean isFollowing;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description =
                    "How long a group may be unreachable before the command fails or, with --follow, warns (default: 10).")
    Duration timeout = Duration.ofSeconds(10);

    private final ProgressPrinter progress = new ProgressPrinter(this::getErrorOutput);
    private long progressTimeNs = System.nanoTime();
    private long lastEventCount;
    private long fileCheckTimeNs = System.nanoTime();
    private long lastModificationTimeMs;

    @Override
    public Integer call() {
        requireTradedAccounts();
        DropCopyPrinter printer = new DropCopyPrinter(
                accounts,
                new DropCopyPrinter.Filter(symbols, timeRange.getFromNs(), timeRange.getToNs()),
                getOutput(),
                getErrorOutput());
        TransportContext context = TransportContext.createTcp();
        try (DropCopy dropCopy = new DropCopy(accounts, this::buildOptions, printer, context)) {
            dropCopy.addStrategies(configuration.get());
            while (!getOutput().checkError() && !isFinished(dropCopy, printer)) {
                rereadConfiguration(dropCopy, printer);
                context.poller().poll();
                if (dropCopy.poll() == 0) {
                    context.poller().await(MAX_BLOCK_MS);
                }
            }
        } finally {
            context.poller().close();
        }
        StrategyCommand.requireWrittenOutput(getOutput(), Outcome.REFUSED);
        if (!printer.listOmissions().isEmpty()) {
            throw new AdminException(
                    Outcome.REFUSED,
                    "the output is incomplete; use 'audit export': " + String.join("; ", printer.listOmissions()));
        }
        return ExitCodes.DONE;
    }

    private void requireTradedAccounts() {
        for (String account : accounts) {
            if (configuration.get().strategies().stream()
                    .noneMatch(strategy -> strategy.accounts().contains(account))) {
                throw new InvalidInputException("no strategy trades --account '" + account + "'");
            }
        }
    }

    private ClientOptions.Builder buildOptions(int strategyId, GroupRoute route) {
        KeyDirectory keys = new KeyDirectory(configuration.get());
        return ClientOptions.builder(keys.loadKey(keys.getObserverKeyFile(strategyId)), List.of(route))
                .tls(configuration.get().createTlsClient());
    }

    /** Only the file has the addresses of a group that the accounts gain. */
    private void rereadConfiguration(DropCopy dropCopy, DropCopyPrinter printer) {
        if (!isFollowing || System.nanoTime() - fileCheckTimeNs < FILE_CHECK_INTERVAL.toNanos()) {
            return;
        }
        fileCheckTimeNs = System.nanoTime();
        long modificationTimeMs = configuration.getFile().toFile().lastModified();
        if (modificationTimeMs != lastModificationTimeMs) {
            lastModificationTimeMs = modificationTimeMs;
            try {
                dropCopy.addStrategies(ClusterConfiguration.read(configuration.getFile()));
            } catch (InvalidInputException failure) {
                printer.printWarning("the changed configuration is ignored: " + failure.getMessage());
            }
        }
    }

    /** A gap ends --follow too, once the retained events are printed. */
    private boolean isFinished(DropCopy dropCopy, DropCopyPrinter printer) {
        boolean continues = isFollowing && !printer.hasGap();
        Optional<String> pendingSource = dropCopy.findPendingSource();
        if (dropCopy.getReplayedEventCount() > lastEventCount && !isFollowing) {
            progress.printIfDue(() -> "read " + dropCopy.getReplayedEventCount() + " events");
        }
        if (pendingSource.isEmpty() || dropCopy.getReplayedEventCount() > lastEventCount) {
            lastEventCount = dropCopy.getReplayedEventCount();
            progressTimeNs = System.nanoTime();
        } else if (System.nanoTime() - progressTimeNs > timeout.toNanos()) {
            printer.listOmissions().forEach(printer::printWarning);
            if (!continues) {
                throw new AdminException(Outcome.UNKNOWN, pendingSource.get());
            }
            printer.printWarning(pendingSource.get());
            progressTimeNs = System.nanoTime();
        }
        return pendingSource.isEmpty() && !continues;
    }
}
