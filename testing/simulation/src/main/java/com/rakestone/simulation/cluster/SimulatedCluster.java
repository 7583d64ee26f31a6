package com.rakestone.simulation.cluster;

import com.rakestone.config.Address;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.Routes;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.engine.api.OutboundQueue;
import com.rakestone.gateway.GatewayIdentity;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.transport.ClusterSecret;
import com.rakestone.transport.Credential;
import com.rakestone.transport.Principal;
import com.rakestone.transport.memory.Link;
import com.rakestone.transport.memory.MemoryNetwork;
import com.rakestone.transport.memory.StreamObserver;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/** A whole cluster that runs in steps on the calling thread. The seed, the options and the calls determine the run. */
public final class SimulatedCluster {
    private static final Logger LOG = LoggerFactory.getLogger(SimulatedCluster.class);
    private static final long WALL_CLOCK_ORIGIN_NS =
            TimeUnit.SECONDS.toNanos(Instant.parse("2030-01-07T14:30:00Z").getEpochSecond());
    static final long MAX_IDLE_STEP_NS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final Duration CONDITION_TIMEOUT = Duration.ofSeconds(15);
    /** Longer than any report or event takes from a venue to a strategy without faults. */
    private static final Duration SETTLING_PERIOD = Duration.ofMillis(60);

    private final List<ClusterListener> listeners = new CopyOnWriteArrayList<>();
    private final Map<String, Node> nodesByHost = new HashMap<>();
    private final List<Node> nodes = new ArrayList<>();
    private final List<StrategyNode> strategies = new ArrayList<>();
    private final ClusterOptions options;
    private final SplittableRandom random;
    private final NavigableMap<Integer, ClusterConfiguration> configurationsByDay = new TreeMap<>();
    private final ClusterSecret secret;
    private final MemoryNetwork network;
    private final List<VenueNode> venues = new ArrayList<>();
    private final List<ReplicaGroup> groups = new ArrayList<>();
    private final Operator operator;
    private ClusterConfiguration configuration;
    private long timeNs;
    private long stepNs;

    /** Formats the disks and starts every process. No step has run yet. */
    public SimulatedCluster(long seed, ClusterOptions options) {
        this.options = options;
        stepNs = options.busyStepNs;
        random = new SplittableRandom(seed);
        AtomicInteger lastPort = new AtomicInteger();
        configuration =
                options.builder.build(1, Path.of("/simulation"), () -> Address.ofLoopback(lastPort.incrementAndGet()));
        configurationsByDay.put(ClusterOptions.FIRST_TRADING_DAY, configuration);
        secret = ClusterSecret.generate(configuration.clusterId(), random);
        network = new MemoryNetwork(this::getTimeNs, options.getSocketCapacity());
        network.setObserverFactory(this::createObserver);
        if (!configuration.listOuchVenueNames().isEmpty()) {
            addListener(new OuchTrace());
        }
        configuration.venues().forEach(this::addVenue);
        configuration.groups().forEach(group -> groups.add(createGroup(group.id())));
        configuration.strategies().stream()
                .filter(strategy -> strategy.fix().isEmpty())
                .forEach(strategy -> addStrategyInstance(strategy.id()));
        operator = new Operator(this);
    }

    /** Starts an instance of a configured strategy on a host of its own. */
    public StrategyNode addStrategyInstance(int strategyId) {
        StrategyNode strategy = addNode(new StrategyNode(this, "strategy-" + (strategies.size() + 1), strategyId));
        strategies.add(strategy);
        return strategy;
    }

    /** Replaces every host's file, and starts the added venues and strategies. A gateway reads it at its next start. */
    public void setConfiguration(ClusterConfiguration edited) {
        ClusterConfiguration old = configuration;
        configuration = edited;
        if (retainsRoutes(getDayConfiguration(getTradingDay()))) {
            configurationsByDay.put(getTradingDay(), edited);
        }
        operator.reloadConfiguration();
        strategies.forEach(StrategyNode::reloadConfiguration);
        getVenues().forEach(venue -> venue.reloadConfiguration(edited.getVenue(venue.getId())));
        edited.venues().stream().skip(old.venues().size()).forEach(this::addVenue);
        edited.strategies().stream()
                .skip(old.strategies().size())
                .map(strategy -> addStrategyInstance(strategy.id()))
                .forEach(strategy -> notifyListeners(listener -> listener.onStrategyAdded(strategy)));
    }

    /** Formats and starts a group that {@link #setConfiguration} has added. The invariants do not watch it. */
    public void addGroup(int groupId) {
        options.addedGroupIds = Set.of(groupId);
        groups.add(createGroup(groupId));
    }

    /** Stops the strategies' own hosts for good, for a run with other clients. */
    public void removeStrategies() {
        strategies.forEach(Node::kill);
        nodes.removeAll(strategies);
        strategies.clear();
    }

    /** Stops a group for good. */
    public void removeGroup(ReplicaGroup group) {
        group.allGateways().forEach(Node::kill);
        nodes.removeAll(group.allGateways());
        groups.remove(group);
    }

    /** Lets each strategy start {@code tradingDay} once it has read the events of its current day. */
    public void announceTradingDay(int tradingDay) {
        configurationsByDay.put(tradingDay, configuration);
    }

    /** Starts a gateway with an empty disk on a new host, at its addresses in {@code edited}. {@code old} keeps running. */
    public GatewayNode replaceGateway(GatewayNode old, ClusterConfiguration edited) {
        setConfiguration(edited);
        ReplicaGroup group = getGroup(old.getGroupId());
        GatewayIdentity identity = new GatewayIdentity(
                edited, secret, group.id(), old.getIdentity().replicaId());
        GatewayNode gateway = addNode(new GatewayNode(this, old.getHost() + "-moved", identity));
        old.markReplaced();
        group.replicas().set(identity.replicaId(), gateway);
        group.allGateways().add(gateway);
        return gateway;
    }

    /** Starts an observer, with the strategy's current key, on a host of its own. */
    public ObserverNode addObserver(int strategyId) {
        return addNode(new ObserverNode(this, "observer-" + nodes.size(), getStrategyPrincipal(strategyId)));
    }

    /** Adds an observer unless one has the strategy's current key. */
    public void restartObserver(int strategyId) {
        nodes.stream()
                .filter(node -> node instanceof ObserverNode observer
                        && observer.getPrincipal().equals(getStrategyPrincipal(strategyId)))
                .findFirst()
                .ifPresentOrElse(Node::restart, () -> addObserver(strategyId));
    }

    public void removeListener(ClusterListener listener) {
        listeners.remove(listener);
    }

    public void addListener(ClusterListener listener) {
        listeners.add(listener);
    }

    /** Runs every process once, in a rotating order, and advances the clock: further after each idle step. */
    public void runStep() {
        int workCount = 0;
        int firstIndex = random.nextInt(nodes.size());
        for (int offset = 0; offset < nodes.size(); offset++) {
            Node node = nodes.get((firstIndex + offset) % nodes.size());
            setLogContext(node.getHost());
            workCount += node.isPaused() ? 0 : node.runStep();
        }
        stepNs = workCount > 0 ? options.busyStepNs : Math.min(2 * stepNs, MAX_IDLE_STEP_NS);
        timeNs += stepNs;
        setLogContext("simulator");
        notifyListeners(ClusterListener::onStep);
    }

    public void runFor(Duration duration) {
        long endTimeNs = timeNs + duration.toNanos();
        while (timeNs < endTimeNs) {
            runStep();
        }
    }

    /** Returns the simulated time until {@code condition} held. Throws if that takes over 15 seconds. */
    public Duration runUntil(BooleanSupplier condition) {
        long startTimeNs = timeNs;
        while (!condition.getAsBoolean()) {
            if (timeNs - startTimeNs > CONDITION_TIMEOUT.toNanos()) {
                throw new AssertionError(
                        "NO_PROGRESS: the condition is false after " + CONDITION_TIMEOUT + "\n" + describeState());
            }
            runStep();
        }
        return Duration.ofNanos(timeNs - startTimeNs);
    }

    /** Runs until the running replicas have converged and every request has its answer. */
    public void runUntilSettled() {
        runUntil(() -> {
            if (!isSettled()) {
                return false;
            }
            runFor(SETTLING_PERIOD);
            return isSettled();
        });
    }

    public boolean isSettled() {
        return strategies.stream().allMatch(strategy -> strategy.isIdle() || !strategy.isRunning())
                && groups.stream().allMatch(ReplicaGroup::isSettled)
                && configuration.sessions().stream()
                        .allMatch(session -> !session.hasProtocolTable() || isSessionOpen(session));
    }

    public boolean hasOnlySimulatedProtocol() {
        return venues.stream().allMatch(VenueNode::hasSimulatedProtocol);
    }

    public boolean hasFixVenue() {
        return venues.stream().anyMatch(VenueNode::isFix);
    }

    /** An idle FIX or OUCH session can be without its logon for seconds before the gateway reports it as down. */
    private boolean isSessionOpen(SessionConfiguration session) {
        GatewayNode primary = getGroup(session.group()).findPrimary().orElseThrow();
        boolean hasLogon = venues.stream().anyMatch(venue -> venue.hasLogon(session.id(), primary.getHost()));
        if (session.ouch().isPresent()) {
            return hasLogon || session.isStandby();
        }
        OutboundQueue queue = primary.getEngine().getOutboundQueue(session.id());
        if (queue.isStandingBy()) {
            return true;
        }
        return queue.getPhase() == OutboundQueue.Phase.OPEN && hasLogon;
    }

    public Link getLink(Node source, Node destination) {
        return network.getLink(source.getHost(), destination.getHost());
    }

    /** Blocks or unblocks both directions between {@code node} and each of {@code others}. */
    public void setPartitioned(Node node, List<? extends Node> others, boolean isPartitioned) {
        others.forEach(other -> network.setPartitioned(node.getHost(), other.getHost(), isPartitioned));
    }

    public void resetConnections(Node first, Node second) {
        network.resetConnections(first.getHost(), second.getHost());
    }

    /** Returns the first symbol's definition for an unknown name. */
    public SymbolDefinition getSymbol(String name) {
        return options.symbols.stream()
                .filter(symbol -> symbol.symbol().equals(name))
                .findFirst()
                .orElse(options.symbols.get(0));
    }

    public Scale getScale(String symbol) {
        return getSymbol(symbol).getScale();
    }

    public List<SymbolDefinition> getSymbols() {
        return options.symbols;
    }

    public LimitTable getInitialLimits() {
        return new LimitTable(listAccounts().stream().map(options.limits).toList(), List.of());
    }

    public List<String> listAccounts() {
        return configuration.strategies().stream()
                .flatMap(strategy -> strategy.accounts().stream())
                .distinct()
                .toList();
    }

    /** Returns the configuration whose routes the orders of {@code tradingDay} have used. */
    public ClusterConfiguration getDayConfiguration(int tradingDay) {
        return Objects.requireNonNull(configurationsByDay.floorEntry(tradingDay))
                .getValue();
    }

    ClusterSecret getSecret() {
        return secret;
    }

    public int getTradingDay() {
        return configurationsByDay.lastKey();
    }

    Principal getStrategyPrincipal(int strategyId) {
        return new Principal(
                Role.STRATEGY, strategyId, configuration.getStrategy(strategyId).keyGeneration());
    }

    /** Returns the time since the start. Strategies and venues use it as their monotonic clock. */
    public long getTimeNs() {
        return timeNs;
    }

    public long getWallClockTimeNs() {
        return WALL_CLOCK_ORIGIN_NS + timeNs;
    }

    public RandomGenerator getRandom() {
        return random;
    }

    public ClusterConfiguration getConfiguration() {
        return configuration;
    }

    public MemoryNetwork getNetwork() {
        return network;
    }

    public List<Node> getNodes() {
        return nodes;
    }

    public List<ReplicaGroup> getGroups() {
        return groups;
    }

    public ReplicaGroup getGroup(int groupId) {
        return groups.stream()
                .filter(group -> group.id() == groupId)
                .findFirst()
                .orElseThrow();
    }

    public List<VenueNode> getVenues() {
        return venues;
    }

    public List<StrategyNode> getStrategies() {
        return strategies;
    }

    public Operator getOperator() {
        return operator;
    }

    public ClusterOptions getOptions() {
        return options;
    }

    public Credential deriveCredential(Principal principal) {
        return secret.deriveCredential(principal);
    }

    void notifyListeners(Consumer<ClusterListener> callback) {
        listeners.forEach(callback);
    }

    public String describeState() {
        return Stream.concat(
                        groups.stream()
                                .flatMap(group -> Stream.concat(
                                        group.replicas().stream().map(GatewayNode::describeState),
                                        group.findPrimary().stream()
                                                .map(primary ->
                                                        primary.getEngine().getSummary())
                                                .map(summary ->
                                                        "primary: " + summary.sessions() + " " + summary.alarms()))),
                        strategies.stream().map(StrategyNode::describeState))
                .collect(Collectors.joining("\n"));
    }

    private boolean retainsRoutes(ClusterConfiguration old) {
        Routes oldRoutes = old.buildRoutes();
        Routes routes = configuration.buildRoutes();
        return listAccounts().stream()
                .allMatch(account -> oldRoutes.getSessions(account).stream()
                        .allMatch(oldSession -> routes.findSession(account, oldSession.venue())
                                .filter(session -> session.group() == oldSession.group())
                                .isPresent()));
    }

    private ReplicaGroup createGroup(int groupId) {
        List<GatewayNode> replicas = IntStream.range(
                        0, configuration.getGroup(groupId).countMembers())
                .mapToObj(replicaId -> new GatewayIdentity(configuration, secret, groupId, replicaId))
                .map(identity ->
                        addNode(new GatewayNode(this, "gateway-" + groupId + "-" + identity.replicaId(), identity)))
                .toList();
        return new ReplicaGroup(groupId, new ArrayList<>(replicas), new ArrayList<>(replicas));
    }

    private void addVenue(VenueConfiguration venue) {
        venues.add(addNode(new VenueNode(this, venue)));
    }

    private <T extends Node> T addNode(T node) {
        nodes.add(node);
        nodesByHost.put(node.getHost(), node);
        node.start();
        return node;
    }

    private StreamObserver createObserver(String sourceHost, String destinationHost) {
        Node source = nodesByHost.get(sourceHost);
        Node destination = nodesByHost.get(destinationHost);
        return source == null || destination == null
                ? StreamObserver.NONE
                : new FrameObserver(source, destination, listeners, this::getTimeNs);
    }

    private void setLogContext(String host) {
        if (LOG.isInfoEnabled()) {
            MDC.put("time_us", Long.toString(TimeUnit.NANOSECONDS.toMicros(timeNs)));
            MDC.put("host", host);
        }
    }
}
