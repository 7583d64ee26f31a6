package com.rakestone.client;

import com.rakestone.protocol.OrderState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A strategy's orders, positions and halts. A client that has it in {@link ClientOptions.Builder#cache} updates it with
 * each request, and before it delivers each event. It is complete once that client is ready, and belongs to its thread.
 *
 * <p>After a client has ended, for example with the trading day, the next one can take the same cache over.
 */
public final class OrderCache {
    private final PositionSums ownPositions = new PositionSums();
    private final Map<Integer, GroupCache> groupsById = new TreeMap<>();
    private Map<Integer, ResumePoint> startPoints;

    /** Creates a cache whose own positions count the executions from the start of the current trading day. */
    public OrderCache() {
        this(PositionCheckpoint.ofOpeningPositions(List.of()));
    }

    /** Creates a cache whose own positions continue from {@code checkpoint}. */
    public OrderCache(PositionCheckpoint checkpoint) {
        checkpoint.positions().forEach(ownPositions::addPosition);
        startPoints = checkpoint.resumePoints();
    }

    /** Returns the open or recently finished order to which the request {@code clientOrderId} belongs, or null. */
    public @Nullable OrderState findOrder(long clientOrderId) {
        for (GroupCache group : groupsById.values()) {
            OrderState order = group.orders.findOrder(clientOrderId);
            if (order != null) {
                return order;
            }
        }
        return null;
    }

    /** Returns the pending and the working orders. */
    public List<OrderState> listOpenOrders() {
        return groupsById.values().stream()
                .flatMap(group -> group.orders.streamOpenOrders())
                .toList();
    }

    /** Returns the strategy's own position: its fills minus its busted fills. It is negative if short, and in the scale of the last fill. */
    public long getPosition(String account, String symbol) {
        return ownPositions
                .findPosition(account, symbol)
                .map(StateImage.Position::quantity)
                .orElse(0L);
    }

    /**
     * Returns the account's position at the client's start, plus the strategy's executions since. It lacks what other
     * strategies and operators have changed since.
     */
    public long getAccountPosition(String account, String symbol) {

        return groupsById.values().stream()
                .mapToLong(group -> group.getAccountPosition(account, symbol))
                .sum();
    }

    /** Returns whether a halt or a kill covers an order of the strategy with these names. */
    public boolean isHalted(String venue, String account, String symbol) {
        return groupsById.values().stream().anyMatch(group -> group.riskStatus.isHalted(venue, account, symbol));
    }

    /**
     * Returns how many executions the current client has not added to a position: those from before the activation of
     * version 3, and those whose account or symbol the gateway does not know.
     */
    public long getUnattributedExecutionCount() {
        return groupsById.values().stream()
                .mapToLong(GroupCache::getUnattributedExecutionCount)
                .sum();
    }

    /** Returns what a later process needs to continue the own positions. It is consistent at any time. */
    public PositionCheckpoint createCheckpoint() {
        Map<Integer, ResumePoint> resumePoints = new HashMap<>(startPoints);
        groupsById.forEach((groupId, group) -> resumePoints.put(groupId, group.identity.getCachePoint()));
        resumePoints.values().removeIf(ResumePoint.START_OF_DAY::equals);
        return new PositionCheckpoint(ownPositions.listOpenPositions(), resumePoints);
    }

    /** Discards the state of the previous client, except for the own positions. */
    void beginClient(List<GroupRoute> routes) {
        if (groupsById.values().stream().anyMatch(group -> !group.isClosed)) {
            throw new IllegalStateException("cache belongs to another client; close that client first");
        }
        Map<Integer, ResumePoint> resumePoints = createCheckpoint().resumePoints();
        List<Integer> groupIds = routes.stream().map(GroupRoute::groupId).toList();
        if (!groupIds.containsAll(resumePoints.keySet())) {
            throw new IllegalArgumentException("cache has resume points of groups "
                    + new TreeSet<>(resumePoints.keySet()) + ", but routes has " + groupIds);
        }
        startPoints = resumePoints;
        groupsById.clear();
    }

    /** A group that the checkpoint lacks may have executions of the checkpoint's day. */
    ResumePoint getStartPoint(int groupId) {
        int firstDay = startPoints.values().stream()
                .mapToInt(ResumePoint::tradingDay)
                .min()
                .orElse(0);
        return startPoints.getOrDefault(groupId, new ResumePoint(firstDay, 0));
    }

    GroupCache addGroup(GroupRoute route, SessionIdentity identity) {
        GroupCache group = new GroupCache(route, identity, ownPositions);
        groupsById.put(route.groupId(), group);
        return group;
    }
}
