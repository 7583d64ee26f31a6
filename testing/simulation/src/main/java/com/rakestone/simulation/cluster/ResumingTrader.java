package com.rakestone.simulation.cluster;

import com.rakestone.client.ClientListener;
import com.rakestone.client.ClientOptions;
import com.rakestone.client.ClientTerminatedException;
import com.rakestone.client.GatewayClient;
import com.rakestone.client.GroupRoute;
import com.rakestone.client.NewOrder;
import com.rakestone.client.ResumePoint;
import com.rakestone.config.StrategyClients;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.simulation.fault.Choices;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;

/**
 * A careless strategy for runs with a restore. It keeps trying its saved resume points, and reuses earlier client order IDs.
 * Only when a group refuses it does it discard its events and replay the day.
 */
public final class ResumingTrader implements ClusterListener, ClientListener {
    private static final long MAX_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(30);
    private static final int MAX_PENDING_COUNT = 16;

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final int strategyId;
    private final boolean isObserver;
    private final String host;
    private final List<String> venues;
    private final Map<Integer, List<Event>> eventsByGroup = new TreeMap<>();

    private GatewayClient client;
    private boolean isTerminated;
    private boolean isSuperseded;
    private boolean isTrading;
    private boolean canMove;
    private long highestId;
    private long nextRequestTimeNs;

    public ResumingTrader(SimulatedCluster cluster, int strategyId, boolean isObserver) {
        this.cluster = cluster;
        this.strategyId = strategyId;
        this.isObserver = isObserver;
        random = cluster.getRandom();
        host = "resuming-" + strategyId + "-" + random.nextInt(Integer.MAX_VALUE);
        venues = buildRoutes().stream()
                .flatMap(route -> route.venueIds().keySet().stream())
                .sorted()
                .toList();
        client = createClient(groupId -> ResumePoint.START_OF_DAY);
    }

    /** Accepts UNKNOWN_STRATEGY as a termination, for a run that moves the strategy between groups. */
    public void allowMoves() {
        canMove = true;
    }

    public int getStrategyId() {
        return strategyId;
    }

    public String getAccount() {
        return cluster.getConfiguration().getStrategy(strategyId).accounts().get(0);
    }

    /** Returns the sequenced events that the strategy believes to be those of the day. */
    public Map<Integer, List<Event>> getEventsByGroup() {
        return eventsByGroup;
    }

    public void setTrading(boolean isTrading) {
        this.isTrading = isTrading;
    }

    public boolean isIdle() {
        return !isTerminated && client.isReady() && client.getPendingRequestCount() == 0;
    }

    /** Starts a new instance after the events received so far. */
    public void restartInstance() {
        if (!isTerminated) {
            GatewayClient previous = client;
            client = createClient(previous::getResumePoint);
        }
    }

    /** Makes the next step discard the events, and replay the day through the routes of the current file. */
    public void requestReplay() {
        isTerminated = true;
    }

    /** Sends an order with an unused ID to each venue, and returns the IDs. */
    public List<Long> sendProbeOrders() {
        return venues.stream()
                .map(venue -> {
                    submitOrder(++highestId);
                    return highestId;
                })
                .toList();
    }

    @Override
    public void onStep() {
        if (isSuperseded) {
            isSuperseded = false;
            restartInstance();
        }
        if (isTerminated) {
            isTerminated = false;
            eventsByGroup.clear();
            client = createClient(groupId -> ResumePoint.START_OF_DAY);
        }
        if (isTrading
                && cluster.getTimeNs() >= nextRequestTimeNs
                && client.getPendingRequestCount() < MAX_PENDING_COUNT) {
            nextRequestTimeNs = cluster.getTimeNs() + random.nextLong(MAX_INTERVAL_NS);
            sendRequest();
        }
        client.pollAt(cluster.getTimeNs());
    }

    @Override
    public void onEvent(int groupId, Event event) {
        if (event.sequence != 0) {
            Event copy = new Event();
            copy.copyFrom(event);
            eventsByGroup.computeIfAbsent(groupId, id -> new ArrayList<>()).add(copy);
        }
    }

    @Override
    public void onTerminated(ClientTerminatedException termination) {
        switch (termination.getReason()) {
            case INVALID_SEQUENCE, WRONG_TRADING_DAY -> isTerminated = true;
            case UNKNOWN_STRATEGY -> {
                if (!canMove) {
                    throw termination;
                }
                isTerminated = true;
            }
            case SESSION_SUPERSEDED -> isSuperseded = true;
            default -> throw termination;
        }
    }

    private void sendRequest() {
        boolean isReuse = highestId > 0 && client.getPendingRequestCount() == 0 && random.nextInt(3) == 0;
        long clientOrderId = isReuse ? highestId + 1 - Choices.drawLogUniform(random, 1, highestId) : ++highestId;
        long targetId = clientOrderId - (long) venues.size() * random.nextInt(1, 4);
        switch (targetId > 0 ? random.nextInt(4) : 2) {
            case 0 -> client.cancelOrder(selectVenue(clientOrderId), clientOrderId, targetId);
            case 1 ->
                client.replaceOrder(
                        selectVenue(clientOrderId),
                        clientOrderId,
                        targetId,
                        random.nextInt(1, 90),
                        drawPrice(),
                        cluster.getSymbols()
                                .get((int) (clientOrderId % cluster.getSymbols().size()))
                                .getScale());
            default -> submitOrder(clientOrderId);
        }
    }

    private void submitOrder(long clientOrderId) {
        SymbolDefinition symbol = Choices.pickElement(random, cluster.getSymbols());
        client.submitOrder(new NewOrder()
                .setClientOrderId(clientOrderId)
                .setVenue(selectVenue(clientOrderId))
                .setAccount(getAccount())
                .setSymbol(symbol.symbol())
                .setScale(symbol.getScale())
                .setSide(random.nextBoolean() ? Side.BUY : Side.SELL)
                .setQuantity(random.nextInt(1, 90))
                .setPrice(drawPrice())
                .setTimeInForce(TimeInForce.DAY));
    }

    private String selectVenue(long clientOrderId) {
        return venues.get((int) (clientOrderId % venues.size()));
    }

    private long drawPrice() {
        return ClusterOptions.REFERENCE_PRICE + random.nextInt(-8, 9) * ClusterOptions.TICK_SIZE;
    }

    private List<GroupRoute> buildRoutes() {
        return StrategyClients.buildRoutes(cluster.getConfiguration(), strategyId);
    }

    private GatewayClient createClient(IntFunction<ResumePoint> resumePointsByGroup) {
        List<GroupRoute> routes = buildRoutes();
        cluster.getNetwork().crashHost(host);
        ClientOptions.Builder builder = ClientOptions.builder(
                        cluster.deriveCredential(cluster.getStrategyPrincipal(strategyId)), routes)
                .observer(isObserver)
                .maxPendingRequests(4 * MAX_PENDING_COUNT)
                .bufferCapacity(4096);
        routes.forEach(route -> builder.resumeFrom(route.groupId(), resumePointsByGroup.apply(route.groupId())));
        return new GatewayClient(builder.build(), this, cluster.getNetwork().createContext(host, random));
    }
}
