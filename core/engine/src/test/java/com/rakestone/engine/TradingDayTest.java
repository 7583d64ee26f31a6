package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.EventAssertions.assertEvents;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.AcceptedLogon;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.TradingDays;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.LogoutReason;
import com.rakestone.protocol.sbe.Reason;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TradingDayTest {
    private static final int NEXT_DAY = 20270111;

    private final EngineFixture fixture = new EngineFixture();
    private final FakeVenue venue = fixture.getVenue(1);
    private final TestOrder order = fixture.openOrder(buy(1, 10, 20));

    @Test
    void dayClosesOnlyAfterEveryRequestIsAnswered() {
        fixture.applyCommand(new Command.CloseDay());
        assertDenied(fixture.submitOrder(buy(2, 10, 20)), Reason.DAY_CLOSED);
        assertAcked(fixture.cancelOrder(3, 1));
        assertEvents(venue.fillOrder(order, 4, 20), "FILLED 1");
        IntStream.rangeClosed(2, 4).forEach(venueId -> fixture.getVenue(venueId).confirmRequests());
        venue.cancelUnsolicited(order, Reason.DAY_EXPIRED);
        assertEvents(venue.answerRequest(true), "DAY_CLOSED 0", "DAY_CLOSED 0");
        assertThat(fixture.sendCommand(new Command.OpenDay(NEXT_DAY)).detail())
                .contains("session 1 (VENUE1) has not confirmed");
        venue.answerRequest(false);
        assertThat(fixture.engine.getSummary().dayState()).isEqualTo(EngineSummary.DayState.CLOSED);
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    @Test
    void nextDayKeepsPositionsLimitsAndHaltsAndRestartsSequences() {
        fixture.setLimit(LimitType.MAX_LONG_POSITION, 15);
        fixture.applyCommand(new Command.Halt(HaltTarget.ofSymbol("ABC")));
        fillAndOpenNextDay();
        assertThat(fixture.getExposure().filledNotional()).isZero();
        fixture.logOnStrategies();
        Event outcome = fixture.submitOrder(order);
        assertDenied(outcome, Reason.POSITION_LIMIT, 15, 10, 10);
        assertThat(outcome.sequence).isEqualTo(1);
        assertDenied(fixture.submitOrder(buy(2, 1, 20).withNames("MAIN", "ABC")), Reason.HALTED);
    }

    @Test
    void retryFromPreviousDayCannotTrade() {
        fillAndOpenNextDay();
        fixture.applyEntry(fixture.prepareLogon(1).tradingDay(EngineFixture.FIRST_DAY));
        assertThat(fixture.output.logouts)
                .hasSize(2)
                .allMatch(logout -> logout.reason() == LogoutReason.WRONG_TRADING_DAY);
        assertThat(fixture.output.logons)
                .last()
                .extracting(AcceptedLogon::logonNumber)
                .isEqualTo(0);
        assertThat(fixture.applyEntry(fixture.prepareOrder(order))).isEmpty();
        assertThat(venue.listRequests()).isEmpty();
    }

    @Test
    void bustFromPreviousDayChangesPositionButNotNotional() {
        fillAndOpenNextDay();
        fixture.logOnStrategies();
        venue.fillOrder(fixture.openOrder(order), 3, 20);
        assertEvents(
                fixture.applyEntry(
                        venue.prepareFill(order, 10, 20).type(EventType.BUSTED).tradingDay(EngineFixture.FIRST_DAY)),
                "BUSTED -1 PREVIOUS_DAY");
        assertThat(fixture.getExposure().filledNotional()).isEqualTo(60);
        assertThat(fixture.getExposure().positions().get(0).position()).isEqualTo(3);
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.PREVIOUS_DAY_EXECUTION);
    }

    @ParameterizedTest
    @ValueSource(ints = {20270107, 20270230, 0, NEXT_DAY})
    void openDayIsRefusedForInvalidDateOrWhileDayIsOpen(int tradingDay) {
        assertThat(fixture.sendCommand(new Command.OpenDay(tradingDay)).status())
                .isEqualTo(CommandResult.Status.REFUSED);
    }

    @Test
    void openingOnTheDaysOwnDateIsRecorded() {
        EngineFixture group = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS));
        group.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(1, 4).forEach(venueId -> group.getVenue(venueId).confirmRequests());
        group.advanceTime(TimeUnit.DAYS.toNanos(TradingDays.toDate(NEXT_DAY).toEpochDay()) - group.wallClockNs);
        group.applyCommand(new Command.OpenDay(NEXT_DAY));

        ResultData.GroupState state = (ResultData.GroupState)
                group.sendCommand(new Command.QueryGroupState()).data();

        assertThat(state.isDayOpenedOnItsDate()).isTrue();
    }

    private void fillAndOpenNextDay() {
        venue.fillOrder(order, 10, 20);
        fixture.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(1, 4).forEach(venueId -> fixture.getVenue(venueId).confirmRequests());
        fixture.applyCommand(new Command.OpenDay(NEXT_DAY));
    }
}
