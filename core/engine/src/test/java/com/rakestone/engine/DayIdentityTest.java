package com.rakestone.engine;

import static com.rakestone.engine.DayScenario.CORRECT_DAY;
import static com.rakestone.engine.DayScenario.MISTYPED_DAY;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.sbe.ColdStartEntryEncoder;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.LogonEntryEncoder;
import com.rakestone.protocol.sbe.Reason;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Dates that repeat or decrease, in a group that has lost no history. */
class DayIdentityTest {
    @Test
    void reopenedDateRefusesResumePointOfItsEarlierOpening() {
        EngineFixture fixture = reopenDateAfterOneEvent();

        assertThat(isAccepted(fixture, prepareObserver(fixture, 1))).isFalse();
        LogonEntryEncoder cache = prepareObserver(fixture, 1);
        cache.flags().stateImage(true).executionHistory(true);
        assertThat(isAccepted(fixture, cache)).isFalse();
    }

    @Test
    void reopenedDateAcceptsEveryPointThatIsNotOfItsEarlierOpening() {
        EngineFixture fixture = reopenDateAfterOneEvent();

        assertThat(isAccepted(fixture, prepareObserver(fixture, 0))).isTrue();
        assertThat(isAccepted(fixture, prepareObserver(fixture, 2))).isTrue();
        assertThat(isAccepted(fixture, fixture.prepareLogon(1).instanceNumber(2).lastSequence(1)))
                .isTrue();
    }

    @Test
    void observerResumesOnlyInTheOpeningInWhichItLoggedOn() {
        DayScenario scenario = new DayScenario();
        EngineFixture fixture = scenario.fixture;
        List.of(CORRECT_DAY, MISTYPED_DAY, CORRECT_DAY).forEach(scenario::rollDay);
        fixture.getVenue(1).markDown();
        fixture.applyEntry(prepareObserver(fixture, 0));
        long instanceNumber =
                fixture.output.logons.get(fixture.output.logons.size() - 1).instanceNumber();

        fixture.failOver();
        assertThat(isAccepted(fixture, prepareObserver(fixture, 1).instanceNumber(instanceNumber)))
                .isTrue();

        fixture.getVenue(1).reconcileSession(3);
        List.of(MISTYPED_DAY, CORRECT_DAY).forEach(scenario::rollDay);
        fixture.submitOrder(buy(1, 10, 20));
        assertThat(isAccepted(fixture, prepareObserver(fixture, 1).instanceNumber(instanceNumber)))
                .isFalse();
    }

    @Test
    void instanceOfEarlierOpeningCannotResume() {
        DayScenario scenario = new DayScenario();
        EngineFixture fixture = scenario.fixture;
        List.of(CORRECT_DAY, MISTYPED_DAY).forEach(scenario::rollDay);
        scenario.closeDay();
        fixture.applyCommand(new Command.OpenDay(CORRECT_DAY));
        fixture.getVenue(1).markDown();

        assertThat(isAccepted(
                        fixture,
                        fixture.prepareLogon(1)
                                .instanceNumber(1)
                                .tradingDay(CORRECT_DAY)
                                .lastSequence(1)))
                .isFalse();
    }

    @Test
    void lateFillOfMistypedDateCountsInCorrectedDay() {
        DayScenario scenario = correctDateAfterOneOrder();

        scenario.reportExecution(buy(1, 10, 20), MISTYPED_DAY, EventType.FILLED);

        assertThat(scenario.getFilledNotional()).isEqualTo(200);
    }

    @Test
    void loadedPositionReplacesLateFillOfMistypedDate() {
        DayScenario scenario = correctDateAfterOneOrder();
        scenario.rollDay(CORRECT_DAY + 1);
        scenario.reportExecution(buy(1, 10, 20), MISTYPED_DAY, EventType.FILLED);

        scenario.fixture.applyCommand(
                new Command.LoadPositions(List.of(new OpeningPosition("MAIN", "XYZ", 10)), CORRECT_DAY + 1));

        assertThat(scenario.fixture.getExposure().positions().get(0).position()).isEqualTo(10);
        assertThat(scenario.getFilledNotional()).isZero();
    }

    @Test
    void lateFixReportOfMistypedDateIsNoBreak() {
        DayScenario scenario = new DayScenario();
        scenario.rollDay(MISTYPED_DAY);
        scenario.fixture.openOrder(buy(1, 10, 20).withVenue(2));
        scenario.fixture.getVenue(2).fillOrder(buy(1, 10, 20), 10, 20);
        scenario.rollDay(CORRECT_DAY);
        SequencedLink link = new SequencedLink(scenario.fixture);
        link.logOn();
        link.tradingDay = MISTYPED_DAY;

        link.receive(InboundType.CANCELED, 1);

        assertThat(scenario.fixture.getActiveAlarms().contains(Alarm.Kind.VENUE_BREAK))
                .isFalse();
    }

    @Test
    void lateCloseOfMistypedDateProvesNoLossAfterColdStart() {
        DayScenario scenario = new DayScenario();
        EngineFixture fixture = scenario.fixture;
        scenario.rollDay(MISTYPED_DAY);
        fixture.applyCommand(new Command.CloseDay());
        List.of(2, 3, 4).forEach(venueId -> fixture.getVenue(venueId).confirmRequests());
        fixture.applyCommand(new Command.DetachSessions(1));
        fixture.applyCommand(new Command.OpenDay(CORRECT_DAY));
        fixture.startEpoch();
        fixture.applyEntry(new ColdStartEntryEncoder().wrap(fixture.body, 0));

        scenario.reportClose(1, MISTYPED_DAY, 2);

        assertThat(fixture.engine.getTradingDay()).isEqualTo(20270115);
        assertThat(fixture.engine.getJournalGeneration() == 0).isEqualTo(20270115 == CORRECT_DAY);
    }

    @Test
    void correctionToLaterDateContinuesFilledNotional() {
        DayScenario scenario = new DayScenario();
        EngineFixture fixture = scenario.fixture;
        fixture.getVenue(1).fillOrder(fixture.openOrder(buy(1, 10, 20)), 10, 20);
        scenario.closeDay();

        fixture.applyCommand(new Command.CorrectDay(CORRECT_DAY, false));

        assertThat(fixture.engine.getTradingDay()).isEqualTo(CORRECT_DAY);
        assertThat(scenario.getFilledNotional()).isEqualTo(200);
        scenario.reportExecution(buy(1, 4, 20), EngineFixture.FIRST_DAY, EventType.BUSTED);
        assertThat(scenario.getFilledNotional()).isEqualTo(120);
    }

    /** The first opening has one event, DAY_CLOSED. The second has three. */
    private static EngineFixture reopenDateAfterOneEvent() {
        DayScenario scenario = new DayScenario();
        List.of(CORRECT_DAY, MISTYPED_DAY, CORRECT_DAY).forEach(scenario::rollDay);
        scenario.fixture.getVenue(1).fillOrder(scenario.fixture.openOrder(buy(1, 10, 20)), 10, 20);
        return scenario.fixture;
    }

    private static DayScenario correctDateAfterOneOrder() {
        DayScenario scenario = new DayScenario();
        scenario.rollDay(MISTYPED_DAY);
        scenario.fixture.getVenue(1).cancelUnsolicited(scenario.fixture.openOrder(buy(1, 10, 20)), Reason.DAY_EXPIRED);
        scenario.rollDay(CORRECT_DAY);
        return scenario;
    }

    private static LogonEntryEncoder prepareObserver(EngineFixture fixture, long lastSequence) {
        LogonEntryEncoder logon =
                fixture.prepareLogon(1).instanceId(99).tradingDay(CORRECT_DAY).lastSequence(lastSequence);
        logon.flags().observer(true);
        return logon;
    }

    private static boolean isAccepted(EngineFixture fixture, LogonEntryEncoder logon) {
        int logonCount = fixture.output.logons.size();
        fixture.applyEntry(logon);
        return fixture.output.logons.size() > logonCount;
    }
}
