package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.config.Layout;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.simulation.cluster.VenueNode;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The history of journal/allocations.md: a sale at one venue is busted after the other has got the headroom that it freed. */
class SharedBustScenarioTest extends ClusterScenario {
    private static final long SELL_PRICE = RESTING_PRICE;

    private VenueNode bustVenue;
    private VenueNode buyVenue;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void isolatedGroupExceedsTheLimitByAtMostTheBustUntilItIsFrozen(boolean isBustInHomeGroup) {
        moveHeadroomOfSale(isBustInHomeGroup);
        setGroupsPartitioned(true);
        awaitBust();

        TraceRow order = sendBuy();
        assertThat(awaitOutcome(order).type).isEqualTo(EventType.ACKED);
        assertThat(awaitOutcome(sendBuy()).reason).isEqualTo(Reason.ALLOCATION_UNAVAILABLE);
        assertThat(awaitOutcome(sendOrder(strategy, bustVenue, RESTING_PRICE)).type)
                .isEqualTo(EventType.DENIED);

        setGroupsPartitioned(false);
        cluster.runFor(Duration.ofSeconds(2));
        cancelOrder(order);
        assertThat(awaitOutcome(sendBuy()).reason).isEqualTo(Reason.POSITION_LIMIT);
        invariants.settleAndCheck();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reachableGroupIsFrozenWithoutATimeout(boolean isBustInHomeGroup) {
        moveHeadroomOfSale(isBustInHomeGroup);
        awaitBust();
        cluster.runFor(Duration.ofMillis(10));

        assertThat(awaitOutcome(sendBuy()).reason).isEqualTo(Reason.POSITION_LIMIT);
        invariants.settleAndCheck();
    }

    /** The long limit is two orders. Leaves {@link #buyVenue} with two working buys and an allocation of three. */
    private void moveHeadroomOfSale(boolean isBustInHomeGroup) {
        options.builder.layout(Layout.PER_VENUE);
        options.limits =
                account -> new AccountLimits(account, 1L << 50, 2 * QUANTITY, 2 * QUANTITY, 1000, QUANTITY, 1L << 40);
        startCluster("bust_probability=1");
        bustVenue = isBustInHomeGroup ? venue : otherVenue;
        buyVenue = isBustInHomeGroup ? otherVenue : venue;
        awaitEvent(sendOrder(strategy, bustVenue, Side.SELL, SELL_PRICE), EventType.FILLED);
        bustVenue.setPaused(true);
        awaitEvent(sendBuy(), EventType.ACCEPTED);
        awaitEvent(sendBuy(), EventType.ACCEPTED);
        cancelOrder(sendBuy());
    }

    private void awaitBust() {
        bustVenue.setPaused(false);
        cluster.runUntil(
                () -> strategy.getLog().getEvents().stream().anyMatch(row -> row.event.type == EventType.BUSTED));
    }

    private TraceRow sendBuy() {
        return sendOrder(strategy, buyVenue, RESTING_PRICE);
    }

    private void cancelOrder(TraceRow order) {
        sendCancel(order);
        awaitEvent(order, EventType.CANCELED);
    }

    private void setGroupsPartitioned(boolean isPartitioned) {
        group.replicas()
                .forEach(replica ->
                        cluster.setPartitioned(replica, cluster.getGroup(2).replicas(), isPartitioned));
    }
}
