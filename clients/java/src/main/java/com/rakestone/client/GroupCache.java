package com.rakestone.client;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Side;

/** One group's part of an {@link OrderCache}, for the life of one client. */
final class GroupCache {

    final CachedOrders orders = new CachedOrders();
    final RiskStatus riskStatus;
    final SessionIdentity identity;
    boolean isClosed;

    /** Of the current logon. A gateway of release 0.3.0 sends only the current offset, in its risk status. */
    WallClockOffsets offsets = new WallClockOffsets();

    private final PositionSums accountPositions = new PositionSums();
    private final PositionSums ownPositions;
    private long unattributedExecutionCount;

    /** All groups share {@code ownPositions}. */
    GroupCache(GroupRoute route, SessionIdentity identity, PositionSums ownPositions) {
        this.identity = identity;
        this.ownPositions = ownPositions;
        riskStatus = new RiskStatus(route);
    }

    void loadImage(StateImage image) {
        orders.loadImage(image);
        accountPositions.clear();
        image.positions().forEach(accountPositions::addPosition);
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
            StateImage.Position change = new StateImage.Position(
                    order.account(), order.symbol(), isIncrease ? event.quantity : -event.quantity, event.getScale());
            ownPositions.addPosition(change);
            accountPositions.addPosition(change);
        } else if (event.type == EventType.FILLED || event.type == EventType.BUSTED) {
            unattributedExecutionCount++;
        }
    }

    long getAccountPosition(String account, String symbol) {
        return accountPositions
                .findPosition(account, symbol)
                .map(StateImage.Position::quantity)
                .orElse(0L);
    }

    long getUnattributedExecutionCount() {
        return unattributedExecutionCount;
    }
}
