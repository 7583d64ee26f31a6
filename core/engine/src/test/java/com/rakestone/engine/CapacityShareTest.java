package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.Reason;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CapacityShareTest {
    @ParameterizedTest
    @CsvSource({"16,999,999,999", "999,16,999,999", "999,999,16,999", "999,999,999,16"})
    void newOrdersOfOneStrategyLeaveCapacityForAnother(
            int maxOpenOrders, int maxPositions, int maxOrdersPerSecond, int maxUnansweredRequests) {
        EngineFixture fixture = createFixture(new Capacities(
                maxOpenOrders, 999, 4, 999, 4, maxPositions, maxOrdersPerSecond, maxUnansweredRequests, 500));
        assertLastEighthIsReserved(fixture::submitOrder, Reason.CAPACITY);
    }

    @Test
    void pendingReplacesOfOneStrategyLeaveIdsForAnother() {
        EngineFixture fixture = createFixture(new Capacities(999, 16, 4, 999, 4, 999, 999, 999, 500));
        fixture.openOrder(buy(1, 1, 20));
        fixture.openOrder(buy(1, 1, 20).withStrategy(2));
        assertLastEighthIsReserved(version -> fixture.replaceOrder(version, 1), Reason.REPLACE_CAPACITY);
    }

    @Test
    void oneStrategyLeavesPartOfTheThrottleQueueForAnother() {
        EngineFixture fixture = createFixture(Capacities.DEFAULTS);
        fixture.applyEntry(fixture.getVenue(1).prepareReconciled(0).maxRequestsPerSecond(30));
        assertLastEighthIsReserved(fixture::submitOrder, Reason.VENUE_THROTTLE);
    }

    @Test
    void unansweredCancelsTakeNoCapacity() {
        EngineFixture fixture = createFixture(new Capacities(999, 999, 4, 999, 4, 999, 999, 16, 500));
        IntStream.rangeClosed(1, 20).forEach(id -> fixture.openOrder(buy(id, 1, 20)));
        fixture.cancelAll(1, 21);
        assertLastEighthIsReserved(fixture::submitOrder, Reason.CAPACITY);
    }

    @Test
    void fullQueueOfWaitingRequestsExpiresOnlyThoseOfTheLargestHolder() {
        GroupsFixture groups = new GroupsFixture();
        groups.setLimit(LimitType.MAX_LONG_POSITION, 400);
        groups.sendOrder(2, buy(1, 300, 20).withStrategy(2));
        IntStream.range(2, 10_000).forEach(id -> groups.sendOrder(2, buy(id, 300, 20)));
        assertThat(groups.getGroup(2).output.events).isNotEmpty().noneMatch(event -> event.clientOrderId == 1);
    }

    private static EngineFixture createFixture(Capacities capacities) {
        EngineFixture fixture = new EngineFixture(capacities);
        fixture.applyCommand(new Command.ApplySymbols(IntStream.range(0, 16)
                .mapToObj(index -> new SymbolDefinition("S" + index, 20, 1, 1, 5000))
                .toList()));
        return fixture;
    }

    /** The capacity under test must be 16. */
    private static void assertLastEighthIsReserved(Function<TestOrder, Event> sender, Reason reason) {
        IntStream.range(0, 14).forEach(index -> assertAcked(sender.apply(createOrder(index, "MAIN"))));
        assertDenied(sender.apply(createOrder(14, "MAIN")), reason, 14, 14, 1);
        assertAcked(sender.apply(createOrder(15, "OTHER").withStrategy(2)));
    }

    private static TestOrder createOrder(int index, String account) {
        return buy(100 + index, 1, 20).withNames(account, "S" + index);
    }
}
