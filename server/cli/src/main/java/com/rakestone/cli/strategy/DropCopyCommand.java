package com.rakestone.cli.strategy;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.Outcome;
import com.rakestone.cli.BaseCommand;
import com.rakestone.cli.ConfigurationOption;
import com.rakestone.cli.ExitCodes;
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
import com.rakestone.config.StrategyConfiguration;
import com.rakestone.protocol.Event;
import com.rakestone.transport.TransportContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** {@code rakestone drop-copy}. It observes each strategy that may trade one of the accounts. */
@Command(
        name = "drop-copy",
        description = {
            "Print the day's events of accounts as JSON lines, with their strategies' read-only observer keys.",
            "A denial does not name its account, so those of a strategy with further accounts are omitted."
        })
public final class DropCopyCommand extends BaseCommand {
    private static final long MAX_BLOCK_MS = 20;

    @Mixin
    final ConfigurationOption configuration = new ConfigurationOption();

    @Option(names = "--account", required = true, split = ",", paramLabel = "NAME", description = "May be repeated.")
    Set<String> accounts = new TreeSet<>();

    @Option(names = "--follow", description = "Keep printing new events, also in later trading days.")
    boolean isFollowing;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description =
                    "How long a group may be unreachable before the command fails or, with --follow, warns (default: 10).")
    Duration timeout = Duration.ofSeconds(10);

    private long progressTimeNs = System.nanoTime();

    @Override
    public Integer call() {
        List<Observer> observers = new ArrayList<>();
        TransportContext context = TransportContext.createTcp();
        try {
            selectStrategies().forEach(strategy -> observers.add(new Observer(strategy, context)));
            while (!getOutput().checkError() && (!checkProgress(observers) || isFollowing)) {
                context.poller().poll();
                if (observers.stream()
                                .mapToInt(observer -> observer.client.poll())
                                .sum()
                        == 0) {
                    context.poller().await(MAX_BLOCK_MS);
                }
            }
        } finally {
            observers.forEach(observer -> observer.client.close());
            context.poller().close();
        }
        return ExitCodes.DONE;
    }

    private List<StrategyConfiguration> selectStrategies() {
        List<StrategyConfiguration> strategies = configuration.get().strategies().stream()
                .filter(strategy -> !Collections.disjoint(accounts, strategy.accounts()))
                .toList();
        for (String account : accounts) {
            if (strategies.stream().noneMatch(strategy -> strategy.accounts().contains(account))) {
                throw new InvalidInputException("no strategy trades --account '" + account + "'");
            }
        }
        return strategies;
    }

    /** Returns whether every observer has the events up to its logon. */
    private boolean checkProgress(List<Observer> observers) {
        Optional<Observer> waiting = observers.stream()
                .filter(observer -> !observer.client.isReady())
                .findFirst();
        if (waiting.isEmpty()) {
            progressTimeNs = System.nanoTime();
        } else if (System.nanoTime() - progressTimeNs > timeout.toNanos()) {
            String message = "no primary sent the events of strategy "
                    + waiting.get().strategy.id() + " (" + waiting.get().client.describeStatus() + ")";
            if (!isFollowing) {
                throw new AdminException(Outcome.UNKNOWN, message);
            }
            getErrorOutput().println("rakestone: " + message);
            progressTimeNs = System.nanoTime();
        }
        return waiting.isEmpty();
    }

    private final class Observer implements ClientListener {
        final StrategyConfiguration strategy;
        GatewayClient client;

        private final ClientOptions.Builder options;
        private final List<GroupRoute> routes;
        private final TransportContext context;
        private final boolean hasOnlySelectedAccounts;

        Observer(StrategyConfiguration strategy, TransportContext context) {
            this.strategy = strategy;
            this.context = context;
            hasOnlySelectedAccounts = accounts.containsAll(strategy.accounts());
            KeyDirectory keys = new KeyDirectory(configuration.get());
            routes = StrategyClients.buildRoutes(configuration.get(), strategy.id());
            options = ClientOptions.builder(keys.loadKey(keys.getObserverKeyFile(strategy.id())), routes)
                    .tls(configuration.get().createTlsClient())
                    .observer(true)
                    .replayFromStartOfDay()
                    .maxPendingRequests(1);
            client = new GatewayClient(options.build(), this, context);
        }

        @Override
        public void onEvent(int groupId, Event event) {
            progressTimeNs = System.nanoTime();
            if (!isSelected(event)) {
                return;
            }
            ObjectNode line = StrategyCommand.convertToJson(groupId, event)
                    .put("strategy", strategy.id())
                    .put("trading_day", client.getResumePoint(groupId).tradingDay());
            getOutput().println(line);
        }

        /** An execution without names may belong to a selected account. */
        private boolean isSelected(Event event) {
            if (event.executedOrder != null) {
                return accounts.contains(event.executedOrder.account());
            }
            return event.order == null
                    ? hasOnlySelectedAccounts || event.executionId != 0
                    : accounts.contains(event.order.account());
        }

        @Override
        public void onTerminated(ClientTerminatedException termination) {
            if (termination.getReason() != TerminationReason.WRONG_TRADING_DAY) {
                throw new AdminException(
                        Outcome.REFUSED, "strategy " + strategy.id() + ": " + termination.getMessage());
            }
            routes.forEach(route -> options.resumeFrom(route.groupId(), client.getResumePoint(route.groupId())));
            options.resumeFrom(termination.getGroupId(), ResumePoint.START_OF_DAY);
            client = new GatewayClient(options.build(), this, context);
        }
    }
}
