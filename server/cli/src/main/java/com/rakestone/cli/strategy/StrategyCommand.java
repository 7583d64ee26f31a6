package com.rakestone.cli.strategy;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.Outcome;
import com.rakestone.cli.BaseCommand;
import com.rakestone.cli.ConfigurationOption;
import com.rakestone.cli.ProgressPrinter;
import com.rakestone.client.ClientListener;
import com.rakestone.client.ClientOptions;
import com.rakestone.client.ClientTerminatedException;
import com.rakestone.client.GatewayClient;
import com.rakestone.client.GroupRoute;
import com.rakestone.client.ResumePoint;
import com.rakestone.client.TerminationReason;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.KeyDirectory;
import com.rakestone.config.StrategyClients;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.TradingDays;
import com.rakestone.transport.Credential;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that connects as a strategy and prints its events, one per line. */
abstract class StrategyCommand extends BaseCommand {
    @Mixin
    final ConfigurationOption configuration = new ConfigurationOption();

    @Option(names = "--strategy", required = true, paramLabel = "ID")
    int strategyId;

    @Option(
            names = "--key",
            paramLabel = "FILE",
            description = "The strategy's key. By default, the one in the key directory.")
    @Nullable
    Path keyFile;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "The timeout of the gateway's answer (default: 10).")
    Duration timeout = Duration.ofSeconds(10);

    @Option(names = "--json", description = "Print one JSON object per line.")
    boolean isJson;

    /** Returns the exit code. */
    abstract int runClient();

    @Override
    public final Integer call() {
        try {
            int exitCode = runClient();
            requireWrittenOutput(getOutput(), getWriteFailureOutcome());
            return exitCode;
        } catch (ClientTerminatedException termination) {
            throw new AdminException(Outcome.REFUSED, String.valueOf(termination.getMessage()));
        }
    }

    Outcome getWriteFailureOutcome() {
        return Outcome.REFUSED;
    }

    static void requireWrittenOutput(PrintWriter output, Outcome failureOutcome) {
        if (output.checkError()) {
            throw new AdminException(failureOutcome, "the output is incomplete, because a write to it failed");
        }
    }

    final List<GroupRoute> buildRoutes() {
        return StrategyClients.buildRoutes(configuration.get(), strategyId);
    }

    final ClientOptions.Builder buildOptions(List<GroupRoute> routes) {
        KeyDirectory keys = new KeyDirectory(configuration.get());
        Path file = keyFile == null ? keys.getStrategyKeyFile(strategyId) : keyFile;
        Credential credential = keys.loadKey(file);
        if (credential.getPrincipal().id() != strategyId) {
            throw new InvalidInputException(
                    file + " is the key of " + credential.getPrincipal() + ", not of strategy " + strategyId);
        }
        return ClientOptions.builder(credential, routes)
                .tls(configuration.get().createTlsClient())
                .maxPendingRequests(1);
    }

    final void awaitReady(GatewayClient client) {
        awaitCondition(client, client::isReady, "no primary accepted the logon");
    }

    final void awaitCondition(GatewayClient client, BooleanSupplier condition, String timeoutMessage) {
        if (!client.pollUntil(condition, timeout)) {
            throw new AdminException(Outcome.UNKNOWN, timeoutMessage + " (" + client.describeStatus() + ")");
        }
    }

    /** Delivers the stored events as an observer. The timeout applies to a pause in the replay, not to all of it. */
    final void replayEvents(
            ClientOptions.Builder options, ClientListener listener, Consumer<GatewayClient> afterReplay) {
        AtomicLong eventCount = new AtomicLong();
        ProgressPrinter progress = new ProgressPrinter(this::getErrorOutput);
        ClientListener countingListener = new ClientListener() {
            @Override
            public void onEvent(int groupId, Event event) {
                eventCount.incrementAndGet();
                listener.onEvent(groupId, event);
            }

            @Override
            public void onSearchProgress(int groupId, long remainingCount) {
                eventCount.incrementAndGet();
                listener.onSearchProgress(groupId, remainingCount);
                progress.printIfDue(() -> "group " + groupId + " has " + remainingCount + " events left to search");
            }
        };
        try (GatewayClient client = GatewayClient.connect(options.observer(true).build(), countingListener)) {
            while (!client.isReady() && !getOutput().checkError()) {
                long previousCount = eventCount.get();
                awaitCondition(
                        client,
                        () -> client.isReady() || eventCount.get() > previousCount,
                        "no primary sent the events");
            }
            afterReplay.accept(client);
        }
    }

    /** As {@link #replayEvents}, for one group's events after {@code resumePoint}, whose day may have ended. */
    final void replayDay(GroupRoute route, ResumePoint resumePoint, ClientListener listener) {
        try {
            replayEvents(buildOptions(List.of(route)).resumeFrom(route.groupId(), resumePoint), listener, client -> {});
        } catch (ClientTerminatedException termination) {
            requireEndOfDay(termination);
            if (resolveTradingDay(route, TradingDays.PREVIOUS) != resumePoint.tradingDay()) {
                throw new AdminException(
                        Outcome.REFUSED,
                        "group " + route.groupId()
                                + " ended a later day during the replay, and no longer retains trading day "
                                + resumePoint.tradingDay());
            }
        }
    }

    /** Returns the day that {@code selector} of a {@link ResumePoint} stands for, or 0 if the group has none. */
    final int resolveTradingDay(GroupRoute route, int selector) {
        ClientOptions options = buildOptions(List.of(route))
                .resumeFrom(route.groupId(), new ResumePoint(selector, 0))
                .observer(true)
                .build();
        try (GatewayClient client = GatewayClient.connect(options, (groupId, event) -> {})) {
            try {
                awaitCondition(
                        client,
                        () -> client.getResumePoint(route.groupId()).tradingDay() > 0,
                        "no primary accepted the logon");
            } catch (ClientTerminatedException termination) {
                requireEndOfDay(termination);
            }
            return Math.max(0, client.getResumePoint(route.groupId()).tradingDay());
        }
    }

    private static void requireEndOfDay(ClientTerminatedException termination) {
        if (termination.getReason() != TerminationReason.WRONG_TRADING_DAY) {
            throw termination;
        }
    }

    final void printEvent(int groupId, Event event) {
        bufferEvent(groupId, event);
        getOutput().flush();
    }

    /** The line leaves with the next {@link PrintWriter#checkError}, which a replay calls after each poll. */
    final void bufferEvent(int groupId, Event event) {
        getOutput()
                .append(isJson ? EventJson.formatEvent(groupId, event) : event + " group=" + groupId)
                .append('\n');
    }
}
