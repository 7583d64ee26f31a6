package com.rakestone.cli.strategy;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.Outcome;
import com.rakestone.cli.Converters;
import com.rakestone.cli.ExitCodes;
import com.rakestone.client.ClientListener;
import com.rakestone.client.ClientTerminatedException;
import com.rakestone.client.GatewayClient;
import com.rakestone.client.GroupRoute;
import com.rakestone.client.TerminationReason;
import com.rakestone.config.InvalidInputException;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.TradingRules;
import com.rakestone.protocol.sbe.EventType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Sends one request and waits for its outcome. It logs on as the strategy, which has only one instance at a time. */
abstract class RequestCommand extends StrategyCommand {
    static final String SUPERSEDE_WARNING =
            "This logs on as the strategy, and is refused while an instance of it runs. With --supersede, or before version 4, that instance is disconnected with SESSION_SUPERSEDED and must be restarted. To cancel a running strategy's orders, use 'kill --strategy'.";

    private static final Set<EventType> VENUE_REJECTS =
            Set.of(EventType.REJECTED, EventType.CANCEL_REJECTED, EventType.REPLACE_REJECTED);

    final RecordingListener listener = new RecordingListener(this::printEvent);

    @Option(
            names = {"--id", "--client-order-id"},
            paramLabel = "ID",
            description = "The request's client order ID; repeat it to retry. By default, the next free one.")
    @Nullable
    Long requestId;

    @Option(
            names = "--day",
            paramLabel = "YYYYMMDD",
            converter = Converters.TradingDay.class,
            description =
                    "The trading day of --id. The request is sent only in that day. Without it, an ID that only the previous day has used is refused.")
    @Nullable
    Integer requestDay;

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            description = "The timeout of the venue's first report after the ack (default: 1).")
    Duration reportTimeout = Duration.ofSeconds(1);

    @Option(names = "--supersede", description = "Disconnect the strategy's running instance, if it has one.")
    boolean supersedesInstance;

    /** Queues the request and returns the number of groups that will answer it. */
    abstract int sendRequest(GatewayClient client, long clientOrderId);

    /** Throws for a usage error. It precedes the logon, which may supersede the running instance. */
    void validateRequest() {}

    /** Returns the venue of the request, if the command line names it. */
    abstract Optional<String> getVenue();

    /** Returns the ID under which the venue's report will arrive. */
    long getReportedId(long clientOrderId) {
        return clientOrderId;
    }

    /** The request may have been acked. */
    @Override
    final Outcome getWriteFailureOutcome() {
        return Outcome.UNKNOWN;
    }

    @Override
    final int runClient() {
        validateRequest();
        Map<Integer, Integer> checkedDaysByGroupId = checkRequestDay();
        long minAllocatedId = requestId == null ? findNextIdOfOtherGroups() : 1;
        try (GatewayClient client = GatewayClient.connect(
                buildOptions(selectRoutes())
                        .checkPreviousDay(false) // RetryDayCheck has done that, and respects --day.
                        .manual(true)
                        .yielding(!supersedesInstance)
                        .build(),
                listener)) {
            awaitLogon(client);
            checkedDaysByGroupId.forEach((groupId, checkedDay) -> {
                if (client.getResumePoint(groupId).tradingDay() != checkedDay) {
                    throw new AdminException(
                            Outcome.REFUSED, "trading day " + checkedDay + " has ended; nothing was sent");
                }
            });
            long clientOrderId =
                    requestId == null ? Math.max(minAllocatedId, client.allocateClientOrderId()) : requestId;
            List<Event> answers = awaitAnswers(client, clientOrderId, sendRequest(client, clientOrderId));
            if (answers.stream().anyMatch(answer -> answer.type != EventType.ACKED)) {
                return ExitCodes.REFUSED;
            }
            boolean isRetry = answers.get(0).sequence == 0;
            return !isRetry && isRejectedByVenue(client, clientOrderId) ? ExitCodes.REFUSED : ExitCodes.DONE;
        }
    }

    /** Returns the default scale for an unknown symbol, whose request the gateway denies, and for a gateway that has no other. */
    final Scale queryScale(GatewayClient client, String venue, String symbol) {
        CompletableFuture<Scale> scale = client.queryRules(venue, symbol)
                .thenApply(rules -> rules.map(TradingRules::scale).orElse(Scale.DEFAULT))
                .exceptionally(failure -> Scale.DEFAULT);
        awaitCondition(client, scale::isDone, "nothing was sent, because the symbol's decimals are unknown");
        return scale.join();
    }

    /** Runs {@code check} as an observer if the logon may supersede an instance, so that a usage error does not. */
    final void checkBeforeSuperseding(Consumer<GatewayClient> check, ClientListener observerListener) {
        if (supersedesInstance) {
            try (GatewayClient observer = GatewayClient.connect(
                    buildOptions(selectRoutes()).observer(true).build(), observerListener)) {
                awaitReady(observer);
                check.accept(observer);
            }
        }
    }

    private void awaitLogon(GatewayClient client) {
        try {
            awaitReady(client);
        } catch (ClientTerminatedException termination) {
            if (supersedesInstance || termination.getReason() != TerminationReason.SESSION_SUPERSEDED) {
                throw termination;
            }
            throw new AdminException(
                    Outcome.REFUSED,
                    "strategy " + strategyId + " has a running instance; nothing was sent. Stop it, or add --supersede"
                            + " to disconnect it. 'kill --strategy " + strategyId + "' cancels its orders");
        }
    }

    /** Returns only the venue's group if it is known, so that the other groups' logons are not superseded. */
    final List<GroupRoute> selectRoutes() {
        List<GroupRoute> routes = buildRoutes().stream()
                .filter(route -> getVenue().map(route.venueIds()::containsKey).orElse(true))
                .toList();
        if (routes.isEmpty()) {
            throw new InvalidInputException("strategy " + strategyId + " has no route to venue '"
                    + getVenue().orElse("") + "'");
        }
        return routes;
    }

    private Map<Integer, Integer> checkRequestDay() {
        if (requestId != null) {
            RetryDayCheck check = new RetryDayCheck(this, requestId, requestDay);
            return selectRoutes().stream().collect(Collectors.toMap(GroupRoute::groupId, check::requireCurrentDay));
        }
        if (requestDay != null) {
            throw new InvalidInputException("--day " + requestDay + " needs --id");
        }
        return Map.of();
    }

    /** Returns an ID above those that the strategy has used in the groups that do not receive the request. */
    private long findNextIdOfOtherGroups() {
        List<GroupRoute> otherRoutes = new ArrayList<>(buildRoutes());
        otherRoutes.removeAll(selectRoutes());
        if (otherRoutes.isEmpty()) {
            return 1;
        }
        try (GatewayClient observer =
                GatewayClient.connect(buildOptions(otherRoutes).observer(true).build(), (groupId, event) -> {})) {
            awaitCondition(
                    observer,
                    observer::isReady,
                    "nothing was sent, because the used IDs of another group are unknown; choose an ID with --id");
            return observer.allocateClientOrderId();
        }
    }

    private List<Event> awaitAnswers(GatewayClient client, long clientOrderId, int answerCount) {
        int tradingDay = client.getResumePoint(selectRoutes().get(0).groupId()).tradingDay();
        String message = "the outcome is unknown; retry with --id " + clientOrderId + " --day " + tradingDay;
        try {
            awaitCondition(client, () -> listener.getAnswers(clientOrderId).size() >= answerCount, message);
        } catch (ClientTerminatedException termination) {
            throw new AdminException(Outcome.UNKNOWN, message + " (" + termination.getMessage() + ")");
        } catch (AdminException timeoutFailure) {
            client.close(Duration.ZERO);
            throw timeoutFailure;
        }
        return listener.getAnswers(clientOrderId);
    }

    private boolean isRejectedByVenue(GatewayClient client, long clientOrderId) {
        long reportedId = getReportedId(clientOrderId);
        try {
            client.pollUntil(
                    () -> listener.findVenueReport(clientOrderId, reportedId).isPresent(), reportTimeout);
        } catch (ClientTerminatedException termination) {
            getErrorOutput().println("rakestone: disconnected after the ack: " + termination.getMessage());
        }
        return listener.findVenueReport(clientOrderId, reportedId)
                .filter(report -> VENUE_REJECTS.contains(report.type))
                .isPresent();
    }
}
