package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.sbe.Reason;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Known issues of commands and limits. Each test ends with the assertion that a fix would satisfy. */
class OpenCommandIssuesTest {
    private final EngineFixture fixture = new EngineFixture();

    @Test
    @ExpectedToFail(
            value = "a cancel that names an evicted replace ID is denied",
            withExceptions = AssertionError.class)
    void cancelFindsItsOrderByAnEvictedId() {
        int aliasCapacity = 20_000;
        EngineFixture small =
                new EngineFixture(new Capacities(64, aliasCapacity, 4, 4, 4, 16, 1_000_000, 100_000, 500));
        small.openOrder(buy(1, 10, 20));
        for (int id = 2; id <= 2 * aliasCapacity; id++) {
            small.replaceOrder(buy(id, 10, 20), id - 1);
            small.getVenue(1).confirmRequests();
        }

        assertThat(small.cancelOrder(2 * aliasCapacity + 1, 2).reason)
                .as("the cancel's reason")
                .isEqualTo(Reason.NONE);
    }

    @Test
    @ExpectedToFail(
            value = "a band rise that is not retried leaves sells at its valuation",
            withExceptions = AssertionError.class)
    void abandonedBandRiseChangesNoValuation() {
        LongStream.rangeClosed(1, 9000).forEach(id -> fixture.submitOrder(sell(id, 1, 20)));

        fixture.sendCommand(new Command.SetReferencePrices(Map.of("XYZ", 40L)));
        fixture.finishPendingWork();

        assertThat(fixture.getExposure().workingNotional())
                .as("the working notional")
                .isEqualTo(9000 * 30);
    }

    @Test
    @ExpectedToFail(value = "the breaker sees only its own group's orders", withExceptions = AssertionError.class)
    void ordersThatAlternateBetweenGroupsAreNotIdentical() {
        GroupsFixture groups = new GroupsFixture();
        groups.applyCommand(
                new Command.SetScopeLimits(HaltTarget.ofStrategy(1), Map.of(ScopeLimitType.MAX_IDENTICAL_ORDERS, 1L)));
        groups.submitOrder(1, buy(1, 1, 20));
        groups.submitOrder(2, buy(2, 1, 20).withVenue(2));

        assertThat(groups.submitOrder(1, buy(3, 1, 20)).reason)
                .as("the order's reason")
                .isEqualTo(Reason.NONE);
    }
}
