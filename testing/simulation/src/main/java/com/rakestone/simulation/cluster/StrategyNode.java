package com.rakestone.simulation.cluster;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.EventRow;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.client.ClientListener;
import com.rakestone.client.ClientOptions;
import com.rakestone.client.ClientTerminatedException;
import com.rakestone.client.GatewayClient;
import com.rakestone.client.GroupRoute;
import com.rakestone.client.NewOrder;
import com.rakestone.client.ResumePoint;
import com.rakestone.client.SendResult;
import com.rakestone.client.TerminationReason;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.StrategyClients;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.transport.Principal;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A strategy's host. After a restart, the strategy catches up on its events and then repeats unanswered requests. */
public final class StrategyNode extends Node {
    private final int strategyId;
    private final List<StrategyLog> logs = new ArrayList<>();
    private final Queue<TraceRow> unsentRequests = new ArrayDeque<>();
    private List<GroupRoute> routes;
    private Principal principal;
    private StrategyLog log;
    private Consumer<ClientOptions.Builder> clientSettings = builder -> {};
    private LongUnaryOperator resumeSequenceSelector = LongUnaryOperator.identity();
    private long sendTimeoutNs;
    private @Nullable GatewayClient client;
    private boolean hasCaughtUp;
    private @Nullable TerminationReason terminationReason;
    private boolean hasReadWholeDay;

    StrategyNode(SimulatedCluster cluster, String host, int strategyId) {
        super(cluster, host);
        this.strategyId = strategyId;
        log = new StrategyLog(cluster.getTradingDay());
        logs.add(log);
        routes = buildRoutes();
        principal = cluster.getStrategyPrincipal(strategyId);
    }

    public int getStrategyId() {
        return strategyId;
    }

    public boolean hasRoute(int groupId) {
        return routes.stream().anyMatch(route -> route.groupId() == groupId);
    }

    /** Returns false until the next day if the strategy was added after the routes of a closed day had changed. */
    public boolean canTrade() {
        return cluster.getDayConfiguration(log.getTradingDay()).strategies().stream()
                .anyMatch(strategy -> strategy.id() == strategyId);
    }

    public List<String> listVenueNames() {
        return routes.stream()
                .flatMap(route -> route.venueIds().keySet().stream())
                .sorted()
                .toList();
    }

    /** Returns one log for each trading day. */
    public List<StrategyLog> getLogs() {
        return logs;
    }

    public StrategyLog getLog() {
        return log;
    }

    /** Sets what maps the last recorded sequence to the one after which a later instance resumes. */
    public void setResumeSequenceSelector(LongUnaryOperator selector) {
        resumeSequenceSelector = selector;
    }

    /** Adjusts the options of later instances. */
    public void setClientSettings(Consumer<ClientOptions.Builder> clientSettings) {
        this.clientSettings = clientSettings;
    }

    /** Gives each order a send deadline this long after its intended send time. */
    public void setSendTimeout(Duration timeout) {
        sendTimeoutNs = timeout.toNanos();
    }

    /** Sends {@code request} once the strategy runs. No unanswered request may have the same ID. */
    public void sendRequest(TraceRow request) {
        TraceRow row = new TraceRow().copyFrom(request);
        row.strategyId = strategyId;
        row.timeUs = TimeUnit.NANOSECONDS.toMicros(cluster.getTimeNs());
        queueRequest(row);
    }

    /** Sends a new request a second time before it is answered. Its ID must not be used again. */
    public void sendDuplicate(TraceRow request) {
        log.recordDuplicate(request.clientOrderId);
        unsentRequests.add(new TraceRow().copyFrom(request));
    }

    /** Returns whether every logon is accepted and every request is answered. */
    public boolean isIdle() {
        return client != null
                && client.isReady()
                && !isDayOver()
                && log.getUnansweredRequests().isEmpty();
    }

    /** Returns why the current instance has stopped for good, or null. */
    public @Nullable TerminationReason getTerminationReason() {
        return terminationReason;
    }

    /** Replaces the instance and the log with those of a new trading day. */
    public void startTradingDay(int newTradingDay) {
        kill();
        log = new StrategyLog(newTradingDay);
        logs.add(log);
        routes = buildRoutes();
        start();
    }

    /** Restarts a running instance if its routes or its key have changed. */
    void reloadConfiguration() {
        List<GroupRoute> oldRoutes = routes;
        Principal oldPrincipal = principal;
        routes = buildRoutes();
        principal = cluster.getStrategyPrincipal(strategyId);
        if (isRunning() && !(routes.equals(oldRoutes) && principal.equals(oldPrincipal))) {
            restart();
        }
    }

    @Override
    public boolean isRunning() {
        return client != null;
    }

    String describeState() {
        return this + ": " + log.getUnansweredRequests().size() + " unanswered requests, "
                + (client == null ? "not running" : client.describeStatus());
    }

    @Override
    void startProcess() {
        ClientOptions.Builder builder = ClientOptions.builder(cluster.deriveCredential(principal), routes)
                .maxPendingRequests(64 * cluster.getOptions().bufferScale)
                .bufferCapacity(1024 * cluster.getOptions().bufferScale);
        routes.forEach(route -> builder.resumeFrom(
                route.groupId(),
                new ResumePoint(
                        log.getTradingDay(),
                        resumeSequenceSelector.applyAsLong(log.getLastSequence(route.groupId())))));
        clientSettings.accept(builder);
        client = new GatewayClient(builder.build(), new Recorder(), createTransport());
        terminationReason = null;
    }

    @Override
    void discardProcess() {
        client = null;
        hasCaughtUp = false;
        hasReadWholeDay = false;
    }

    @Override
    int runStep() {
        if (client == null) {
            return 0;
        }
        if (terminationReason != null) {
            continueInNextDay();
            return 0;
        }
        if (!hasCaughtUp && client.isReady()) {
            hasCaughtUp = true;
            queueUnansweredRequests();
        }
        while (hasCaughtUp
                && !unsentRequests.isEmpty()
                && offerRequest(client, unsentRequests.element()) == SendResult.QUEUED) {
            unsentRequests.remove();
        }
        return client.pollAt(cluster.getTimeNs());
    }

    private void continueInNextDay() {
        if (hasReadWholeDay) {
            log.discardUnansweredRequests();
            startTradingDay(cluster.getTradingDay());
        } else if (isDayOver()) {
            restart();
        }
    }

    private boolean isDayOver() {
        return log.getTradingDay() < cluster.getTradingDay();
    }

    /** A day's events are in the groups through which it traded, even if the strategy has moved since. */
    private List<GroupRoute> buildRoutes() {
        ClusterConfiguration current = cluster.getConfiguration();
        return StrategyClients.buildRoutes(
                        canTrade() ? cluster.getDayConfiguration(log.getTradingDay()) : current, strategyId)
                .stream()
                .map(route -> new GroupRoute(
                        route.groupId(),
                        current.getGroup(route.groupId()).replicas().stream()
                                .map(replica -> replica.strategyAddress().toSocketAddress())
                                .toList(),
                        route.venueIds()))
                .toList();
    }

    static void requireOperatorCause(ClientTerminatedException termination) {
        switch (termination.getReason()) {
            case SESSION_SUPERSEDED, WRONG_TRADING_DAY, KEY_REVOKED, UNKNOWN_STRATEGY -> {}
            default -> throw termination;
        }
    }

    private void queueUnansweredRequests() {
        unsentRequests.clear();
        Set<Long> cancelAllIds = new HashSet<>();
        for (TraceRow request : List.copyOf(log.getUnansweredRequests())) {
            if (request.action != Action.CANCEL_ALL || cancelAllIds.add(request.clientOrderId)) {
                queueRequest(request);
            }
        }
    }

    /** A cancel-all goes to every group, so it is recorded once for each. */
    private void queueRequest(TraceRow request) {
        unsentRequests.add(request);
        for (GroupRoute route : routes) {
            if (route.venueIds().containsKey(request.venue)) {
                log.recordRequest(route.groupId(), request);
            } else if (request.action == Action.CANCEL_ALL) {
                TraceRow copy = new TraceRow().copyFrom(request);
                copy.venue = Collections.min(route.venueIds().keySet());
                log.recordRequest(route.groupId(), copy);
            }
        }
    }

    private SendResult offerRequest(GatewayClient target, TraceRow row) {
        return switch (row.action) {
            case NEW -> target.submitOrder(createOrder(row));
            case CANCEL -> target.cancelOrder(row.venue, row.clientOrderId, row.origClientOrderId);
            case REPLACE ->
                target.replaceOrder(
                        row.venue, row.clientOrderId, row.origClientOrderId, row.quantity, row.price, row.scale);
            case CANCEL_ALL -> target.cancelAll(row.clientOrderId);
        };
    }

    private NewOrder createOrder(TraceRow row) {
        return new NewOrder()
                .setClientOrderId(row.clientOrderId)
                .setVenue(row.venue)
                .setAccount(row.account)
                .setSymbol(row.symbol)
                .setSide(row.side)
                .setQuantity(row.quantity)
                .setPrice(row.price)
                .setTimeInForce(row.timeInForce)
                .setInstructions(Objects.requireNonNullElse(row.instructions, OrderInstructions.NONE))
                .setScale(row.scale)
                .setSendDeadlineNs(
                        sendTimeoutNs == 0
                                ? 0
                                : log.assignSendDeadline(
                                        row.clientOrderId, cluster.getWallClockTimeNs() + sendTimeoutNs));
    }

    private final class Recorder implements ClientListener {
        @Override
        public void onEvent(int groupId, Event event) {
            EventRow row = StrategyLog.createRow(cluster.getTimeNs(), strategyId, groupId, event);
            if (log.recordEvent(row)) {
                cluster.notifyListeners(listener -> listener.onEvent(StrategyNode.this, row.event));
            }
        }

        @Override
        public void onTerminated(ClientTerminatedException termination) {
            terminationReason = termination.getReason();
            hasReadWholeDay = isDayOver()
                    && (terminationReason == TerminationReason.WRONG_TRADING_DAY
                            || terminationReason == TerminationReason.UNKNOWN_STRATEGY);
            requireOperatorCause(termination);
        }
    }
}
