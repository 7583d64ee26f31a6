package com.rakestone.client;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Side;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One group's part of an {@link OrderCache}, for the life of one client. */
final class GroupCache {
    record PositionKey(String account, String symbol) {}

    final CachedOrders orders = new CachedOrders();
    final RiskStatus riskStatus;
    final SessionIdentity identity;
    boolean isClosed;

    /** Of the current logon. A gateway of release 0.3.0 sends only the current offset, in its risk status. */
    WallClockOffsets offsets = new WallClockOffsets();

    private final Map<PositionKey, Long> accountPositions = new HashMap<>();
    private final Map<PositionKey, Long> ownPositions;
    private long unattributedExecutionCount;

    /** All groups share {@code ownPositions}. */
    GroupCache(GroupRoute route, SessionIdentity identity, Map<PositionKey, Long> ownPositions) {
        this.identity = identity;
        this.ownPositions = ownPositions;
        riskStatus = new RiskStatus(route);
    }

    static void addPositions(List<StateImage.Position> positions, Map<PositionKey, Long> sums) {
        positions.forEach(position ->
                sums.merge(new PositionKey(position.account(), position.symbol()), position.quantity(), Long::sum));
    }

    void loadImage(StateImage image) {
        orders.loadImage(image);
        accountPositions.clear();
        addPositions(image.positions(), accountPositions);
    }

    /** Sets the event's order and wall-clock time. */
    void applyEvent(Event event) {
        updatePositions(event);
        event.order = orders.applyEvent(event);
        event.wallClockNs = offsets.isEmpty()
                ? riskStatus.toWallClockNs(event.journalTimeNs)
                : offsets.toWallClockNs(event.journalTimeNs);
    }

    void updatePositions(Event event) {
        Event.ExecutedOrder order = event.executedOrder;
        if (order != null) {
            boolean isIncrease = (order.side() == Side.BUY) == (event.type == EventType.FILLED);
            long change = isIncrease ? event.quantity : -event.quantity;
            PositionKey key = new PositionKey(order.account(), order.symbol());
            ownPositions.merge(key, change, Long::sum);
            accountPositions.merge(key, change, Long::sum);
        } else if (event.type == EventType.FILLED || event.type == EventType.BUSTED) {
            unattributedExecutionCount++;
        }
    }

    long getAccountPosition(PositionKey key) {
        return accountPositions.getOrDefault(key, 0L);
    }

    long getUnattributedExecutionCount() {
        return unattributedExecutionCount;
    }
}
