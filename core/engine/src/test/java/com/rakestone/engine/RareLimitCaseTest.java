package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.SECOND_NS;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.protocol.reference.LimitType.MAX_GROSS_NOTIONAL;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.sbe.Reason;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Rare cases in which a late retry, a correction or a clock could exceed a limit. */
class RareLimitCaseTest {
    private final DayScenario scenario;
    private final EngineFixture fixture;

    RareLimitCaseTest() {
        scenario = new DayScenario();
        fixture = scenario.fixture;
    }

    @Test
    void lateRetryOfAResumeDoesNotEndALaterKill() {
        fixture.sendCommand(1, new Command.Resume(HaltTarget.FIRM));
        IntStream.range(0, 4096).forEach(count -> fixture.applyCommand(new Command.Kill(HaltTarget.FIRM)));

        CommandResult retry = fixture.sendCommand(1, new Command.Resume(HaltTarget.FIRM));

        assertThat(retry.detail().contains("was applied earlier")).isTrue();
        assertThat(fixture.submitOrder(buy(1, 1, 20)).reason).isEqualTo(Reason.HALTED);
    }

    @Test
    void lateRetryOfATransferIsBookedOnce() {
        Command transfer = new Command.AdjustPosition(new OpeningPosition("MAIN", "XYZ", 4));
        fixture.sendCommand(1, transfer);
        IntStream.range(0, 4096).forEach(count -> fixture.applyCommand(new Command.Halt(HaltTarget.FIRM)));

        assertThat(fixture.sendCommand(1, transfer).isRetry()).isTrue();
    }

    @Test
    void correctionToALaterDateWithoutTheOptionKeepsTheFilledNotional() {
        fixture.setLimit(MAX_GROSS_NOTIONAL, 1000);
        scenario.rollDay(DayScenario.CORRECT_DAY - 1);
        fixture.getVenue(1).fillOrder(fixture.openOrder(buy(1, 45, 20)), 45, 20);

        scenario.rollDay(DayScenario.CORRECT_DAY);

        assertThat(fixture.submitOrder(buy(2, 45, 20)).reason).isEqualTo(Reason.NOTIONAL_LIMIT);
    }

    @Test
    void marketBehindUtcRenewsItsFilledNotional() {
        scenario.rollDay(DayScenario.CORRECT_DAY - 1);
        fixture.getVenue(1).fillOrder(fixture.openOrder(buy(1, 45, 20)), 45, 20);
        fixture.advanceTime(TimeUnit.DAYS.toNanos(1));

        scenario.rollDay(DayScenario.CORRECT_DAY);

        assertThat(scenario.getFilledNotional()).isZero();
    }

    @Test
    void filledNotionalIsImportedOnlyWithoutARoute() {
        long notional = 3L << 31;
        fixture.applyCommand(new Command.BeginAccountImport("MOVED"));

        fixture.sendCommand(new Command.ImportFilledNotional("MOVED", notional));
        fixture.sendCommand(new Command.ImportFilledNotional("MAIN", notional));

        assertThat(fixture.engine.getExposure("MOVED").filledNotional()).isEqualTo(notional);
        assertThat(scenario.getFilledNotional()).isZero();
    }

    @Test
    void cancelOfAnEvictedIdDoesNotReportItsOrderAsUnknown() {
        int aliasCapacity = 17_000;
        int lastId = aliasCapacity + 1000;
        Capacities capacities = new Capacities(64, aliasCapacity, 4, 4, 4, 16, 1_000_000, 100_000, 500);
        EngineFixture small = new EngineFixture(EngineFixture.createTopology(capacities));
        small.openOrder(buy(1, 10, 20));
        for (int id = 2; id <= lastId; id++) {
            small.replaceOrder(buy(id, 10, 20), id - 1);
            small.getVenue(1).confirmRequests();
        }

        assertThat(small.cancelOrder(lastId + 1, 2).reason).isEqualTo(Reason.TARGET_ID_EVICTED);
        assertThat(small.cancelOrder(lastId + 2, lastId + 1).reason).isEqualTo(Reason.UNKNOWN_ORDER);
        assertThat(small.cancelOrder(lastId + 3, 1).reason).isEqualTo(Reason.NONE);
    }

    @Test
    void clockThatIsBehindTheJournalEndsTheEarlierDeadlines() {
        fixture.submitOrder(buy(1, 1, 20));
        fixture.wallClockNs -= 60 * SECOND_NS;

        fixture.failOver();
        fixture.submitOrder(buy(2, 1, 20));

        VenueQueue queue = fixture.getVenue(1).queue;
        assertThat(queue.isWithheld(1, fixture.wallClockNs)).isTrue();
        assertThat(queue.isWithheld(2, fixture.wallClockNs)).isFalse();
    }
}
