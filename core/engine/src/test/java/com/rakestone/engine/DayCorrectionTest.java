package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.FIRST_DAY;
import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.AcceptedLogon;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.TradingDays;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.LogonEntryEncoder;
import com.rakestone.protocol.sbe.Reason;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reverting a close, and correcting a date. */
class DayCorrectionTest {
    private static final int NEXT_DAY = 20270115;
    private static final int MISTYPED_DAY = 22070111;

    private final EngineFixture fixture = new EngineFixture();
    private final FakeVenue venue = fixture.getVenue(1);

    @Test
    void reopenedDayKeepsSequencesAndFilledNotional() {
        fixture.setLimit(LimitType.MAX_GROSS_NOTIONAL, 300);
        venue.fillOrder(fixture.openOrder(buy(1, 10, 20)), 10, 20);
        closeDay(fixture);
        assertRefused(fixture, new Command.OpenDay(FIRST_DAY), "'day reopen'");

        fixture.applyCommand(new Command.ReopenDay(FIRST_DAY));

        Event outcome = fixture.submitOrder(buy(2, 10, 20));
        assertDenied(outcome, Reason.NOTIONAL_LIMIT, 300, 200, 200);
        assertThat(outcome.sequence).isEqualTo(5);
    }

    @Test
    void reopenedDayAdmitsOrdersOnlyForVenuesThatConfirmedTheClose() {
        for (int count = 0; count < 2; count++) {
            fixture.applyCommand(new Command.CloseDay());
            fixture.applyCommand(new Command.ReopenDay(FIRST_DAY));
        }
        assertThat(venue.listRequests()).hasSize(1);
        assertDenied(fixture.submitOrder(buy(1, 10, 20)), Reason.DAY_CLOSED);

        venue.confirmRequests();

        assertAcked(fixture.submitOrder(buy(2, 10, 20)));
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {MISTYPED_DAY, 20270211, 20260111})
    void implausibleDateNeedsConfirmation(int tradingDay) {
        closeDay(fixture);

        assertRefused(fixture, new Command.OpenDay(tradingDay), "--confirm-date");
    }

    @Test
    void correctedDayKeepsWhatTheMistypedDayTraded() {
        closeDay(fixture);
        fixture.applyCommand(new Command.OpenConfirmedDay(MISTYPED_DAY));
        fixture.logOnStrategies();
        TestOrder order = fixture.openOrder(buy(1, 10, 20));
        venue.fillOrder(order, 10, 20);

        rollDay(fixture, NEXT_DAY);

        assertThat(fixture.getExposure().filledNotional()).isEqualTo(200);
        fixture.applyEntry(
                venue.prepareFill(order, 10, 20).type(EventType.BUSTED).tradingDay(MISTYPED_DAY));
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.PREVIOUS_DAY_EXECUTION);
        closeDay(fixture);
        assertRefused(fixture, new Command.OpenConfirmedDay(MISTYPED_DAY), "IDs would be reused");
        assertRefused(fixture, new Command.OpenConfirmedDay(FIRST_DAY), "IDs would be reused");
    }

    @Test
    void mistypedDayWithoutTradingLeavesItsDateAndThePreviousEventsAvailable() {
        venue.fillOrder(fixture.openOrder(buy(1, 10, 20)), 10, 20);

        IntStream.of(NEXT_DAY + 1, NEXT_DAY, NEXT_DAY + 1).forEach(day -> rollDay(fixture, day));

        fixture.applyEntry(fixture.prepareLogon(1).tradingDay(TradingDays.PREVIOUS));
        assertThat(fixture.output.logons).last().isEqualTo(new AcceptedLogon(1, 1, 0, 0, 4, 1, FIRST_DAY));
    }

    @Test
    void executionHistoryOfADayWithoutTradingIsEmpty() {
        EngineFixture group = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS));
        IntStream.of(NEXT_DAY + 1, NEXT_DAY).forEach(day -> rollDay(group, day));
        LogonEntryEncoder logon = group.prepareLogon(1).tradingDay(NEXT_DAY + 1).lastSequence(2);
        logon.flags().observer(true).executionHistory(true);

        group.applyEntry(logon);

        assertThat(group.output.logons.contains(new AcceptedLogon(1, 1, 0, 0, 2, 0, NEXT_DAY + 1)))
                .isTrue();
    }

    @Test
    void dateWithoutRequestStaysAvailable() {
        EngineFixture group = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS));
        IntStream.of(NEXT_DAY, NEXT_DAY + 1).forEach(day -> rollDay(group, day));
        closeDay(group);

        assertThat(group.sendCommand(new Command.OpenDay(NEXT_DAY)).status()).isEqualTo(CommandResult.Status.APPLIED);
    }

    @Test
    void loadedPositionReplacesExecutionOfEarlierDay() {
        TestOrder order = fixture.openOrder(buy(1, 10, 20));
        venue.fillOrder(order, 10, 20);
        rollDay(fixture, NEXT_DAY);
        fixture.applyEntry(
                venue.prepareFill(order, 4, 20).type(EventType.BUSTED).tradingDay(FIRST_DAY));
        List<OpeningPosition> positions = List.of(new OpeningPosition("MAIN", "XYZ", 6));

        fixture.applyCommand(new Command.LoadPositions(positions, NEXT_DAY));

        assertThat(fixture.getExposure().positions().get(0).position()).isEqualTo(6);
        assertRefused(fixture, new Command.LoadPositions(positions, FIRST_DAY), "20270108 to be OPEN");
        assertRefused(fixture, new Command.LoadClosingPositions(positions, NEXT_DAY), "20270115 to be CLOSED");
    }

    @Test
    void allocationsFlowAgainAfterHomeGroupCorrectsItsDate() {
        GroupsFixture groups = openMistypedDayInHomeGroup();
        groups.getGroups().forEach(group -> group.setLimit(LimitType.MAX_LONG_POSITION, 50));

        groups.getGroups().forEach(group -> rollDay(group, NEXT_DAY));
        groups.exchangeMessages();

        assertThat(groups.hasPendingCut()).isFalse();
        assertAcked(groups.submitOrder(2, buy(1, 50, 20)));
    }

    @Test
    void dayCannotReopenWithAllocationFromLaterDay() {
        assertRefused(openMistypedDayInHomeGroup().getGroup(2), new Command.ReopenDay(FIRST_DAY), "already opened");
    }

    private static GroupsFixture openMistypedDayInHomeGroup() {
        GroupsFixture groups = new GroupsFixture();
        groups.getGroups().forEach(DayCorrectionTest::closeDay);
        groups.getGroup(GroupsFixture.HOME).applyCommand(new Command.OpenConfirmedDay(MISTYPED_DAY));
        groups.setLimit(LimitType.MAX_LONG_POSITION, 100);
        return groups;
    }

    private static void closeDay(EngineFixture group) {
        group.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(1, 4).forEach(venueId -> group.getVenue(venueId).confirmRequests());
    }

    private static void rollDay(EngineFixture group, int tradingDay) {
        closeDay(group);
        group.applyCommand(new Command.OpenDay(tradingDay));
        group.logOnStrategies();
    }

    private static void assertRefused(EngineFixture group, Command command, String expectedDetail) {
        CommandResult result = group.sendCommand(command);
        assertThat(result.status()).isEqualTo(CommandResult.Status.REFUSED);
        assertThat(result.detail()).contains(expectedDetail);
    }
}
