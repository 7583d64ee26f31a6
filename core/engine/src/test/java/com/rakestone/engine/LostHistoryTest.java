package com.rakestone.engine;

import static com.rakestone.engine.DayScenario.CORRECT_DAY;
import static com.rakestone.engine.DayScenario.MISTYPED_DAY;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.AcceptedLogon;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.Valuation;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.LogonEntryEncoder;
import com.rakestone.protocol.sbe.LogoutReason;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.RestoreEntryEncoder;
import com.rakestone.protocol.sbe.SequenceResetPolicy;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a restore recovers from the venues' reports. Unless a test says otherwise, the backup has a closed day. */
class LostHistoryTest {
    private static final TestOrder ORDER = buy(5, 10, 20);

    @Test
    void closeOfMistypedDateOpensNoDay() {
        DayScenario scenario = restoreClosedDay();

        scenario.reportClose(1, MISTYPED_DAY, 2);
        scenario.reportTrade(ORDER, CORRECT_DAY);
        scenario.reportClose(2, MISTYPED_DAY, 2);

        assertThat(scenario.fixture.engine.getTradingDay()).isEqualTo(20270115);
        assertCorrectDay(scenario, 200);
    }

    @Test
    void orderOfEarlierDateCorrectsMistypedDateWithOrders() {
        DayScenario scenario = restoreClosedDay();

        scenario.reportTrade(buy(1, 1, 20), MISTYPED_DAY);
        scenario.reportTrade(ORDER, CORRECT_DAY);
        scenario.reportTrade(buy(2, 1, 20).withVenue(2), MISTYPED_DAY);

        assertCorrectDay(scenario, 240);
        scenario.closeDay();
        assertThat(scenario.fixture
                        .sendCommand(new Command.OpenDay(MISTYPED_DAY))
                        .detail())
                .contains("IDs would be reused");
    }

    @Test
    void mistypedDateOfBackupIsCorrected() {
        DayScenario scenario = new DayScenario();
        scenario.rollDay(MISTYPED_DAY);
        scenario.startRestore();

        scenario.reportTrade(ORDER, CORRECT_DAY);

        assertCorrectDay(scenario, 200);
    }

    @Test
    void correctDayReturnsAfterSlowerSessionHasReportedMistypedDate() {
        DayScenario scenario = restoreClosedDay();

        scenario.reportTrade(ORDER, CORRECT_DAY);
        scenario.reportTrade(buy(1, 1, 20).withVenue(2), MISTYPED_DAY);
        scenario.reportTrade(buy(2, 1, 20).withVenue(2), CORRECT_DAY);

        assertCorrectDay(scenario, 240);
    }

    @Test
    void operatorCorrectsDateIfNoSessionHasOrdersOfBothDates() {
        DayScenario scenario = restoreClosedDay();
        scenario.reportTrade(buy(1, 1, 20).withVenue(2), MISTYPED_DAY);
        scenario.reportTrade(ORDER, CORRECT_DAY);
        scenario.finishReplay();

        scenario.closeDay();
        scenario.fixture.applyCommand(new Command.OpenDay(CORRECT_DAY));

        scenario.fixture.applyCommand(new Command.ConfirmRestore());
        scenario.fixture.logOnStrategies();
        assertRetryIsFenced(scenario, 220);
    }

    @Test
    void datesThatNoSessionOrdersNeedTheOperator() {
        DayScenario scenario = restoreClosedDay();
        scenario.reportTrade(buy(1, 1, 20).withVenue(2), MISTYPED_DAY);
        scenario.reportTrade(ORDER, CORRECT_DAY);
        scenario.finishReplay();
        scenario.fixture.applyCommand(new Command.OpenDay(MISTYPED_DAY));

        assertThat(scenario.fixture.sendCommand(new Command.ConfirmRestore()).status())
                .isEqualTo(CommandResult.Status.REFUSED);

        scenario.fixture.applyCommand(new Command.OpenConfirmedDay(MISTYPED_DAY));
        scenario.fixture.applyCommand(new Command.ConfirmRestore());
    }

    @Test
    void fillOfALostDayIsNotTransferredForAnAccountThatHadLeft() {
        DayScenario scenario = new DayScenario();
        scenario.closeDay();
        Topology base = EngineFixture.createTopology(Capacities.DEFAULTS);
        scenario.fixture.applyCommand(new Command.ApplyTopology(new Topology(
                base.rulesVersion(), base.capacities(), base.sessions(), List.of(), List.of(), base.sharing())));
        scenario.startRestore();

        scenario.reportTrade(ORDER, CORRECT_DAY);

        assertThat(scenario.fixture.getActiveAlarms()).doesNotContain(Alarm.Kind.MOVED_ACCOUNT_EXECUTION);
    }

    @Test
    void fillOfAnUndefinedSymbolBlocksTheConfirmation() {
        DayScenario scenario = restoreClosedDay();
        scenario.reportTrade(ORDER.withNames("MAIN", "FUTURE"), CORRECT_DAY);
        scenario.finishReplay();

        assertThat(scenario.fixture.sendCommand(new Command.ConfirmRestore()).detail())
                .contains("undefined symbol 'FUTURE'");

        applyMultiplier(scenario, 50);
        scenario.fixture.applyCommand(new Command.ConfirmRestore());
    }

    @Test
    void confirmationBeforeTheKeysAreJournaledIsRepeated() {
        DayScenario scenario = new DayScenario();
        scenario.fixture.startEpoch();
        scenario.fixture.applyEntry(new RestoreEntryEncoder().wrap(scenario.fixture.body, 0));
        scenario.finishReplay();

        assertThat(scenario.fixture.sendCommand(new Command.ConfirmRestore()).status())
                .isEqualTo(CommandResult.Status.INCOMPLETE);
    }

    @Test
    void repeatedCorrectionContinuesTheFilledNotionalOnce() {
        DayScenario scenario = new DayScenario();
        scenario.rollDay(CORRECT_DAY - 1);
        scenario.fixture.getVenue(1).fillOrder(scenario.fixture.openOrder(buy(1, 1, 20)), 1, 20);
        scenario.startRestore();
        scenario.reportTrade(buy(2, 2, 20), CORRECT_DAY - 1);
        scenario.reportTrade(ORDER, CORRECT_DAY);
        scenario.finishReplay();

        scenario.fixture.sendCommand(new Command.CorrectDay(CORRECT_DAY, true));
        scenario.fixture.sendCommand(new Command.CorrectDay(CORRECT_DAY, true));

        assertThat(scenario.getFilledNotional()).isEqualTo(260);
    }

    @Test
    void slowerSessionAndLateBustDoNotReopenAnEarlierDay() {
        DayScenario scenario = restoreClosedDay();
        TestOrder earlierOrder = buy(9, 1, 20);

        scenario.reportTrade(earlierOrder, CORRECT_DAY - 1);
        scenario.reportTrade(ORDER, CORRECT_DAY);
        scenario.reportExecution(earlierOrder, CORRECT_DAY - 1, EventType.BUSTED);
        scenario.reportTrade(buy(8, 1, 20).withVenue(2), CORRECT_DAY - 1);

        assertCorrectDay(scenario, 200);
        EventAssertions.assertAcked(scenario.fixture.submitOrder(buy(6, 1, 20)));
    }

    @ParameterizedTest
    @ValueSource(ints = {CORRECT_DAY, CORRECT_DAY + 1})
    void resumePointsOfDaysAroundLostCloseAreRefused(int tradingDay) {
        DayScenario scenario = restoreClosedDay();
        scenario.reportClose(1, CORRECT_DAY, 2);
        scenario.confirmRestore();
        List.of(CORRECT_DAY, tradingDay).stream().distinct().forEach(scenario::rollDay);
        scenario.fixture.submitOrder(ORDER);
        LogonEntryEncoder logon =
                scenario.fixture.prepareLogon(1).instanceId(99).lastSequence(1);
        logon.flags().observer(true);

        scenario.fixture.applyEntry(logon);

        assertThat(scenario.fixture.output.logouts)
                .last()
                .isEqualTo(new RecordingOutput.Logout(1, LogoutReason.INVALID_SEQUENCE));
        assertThat(scenario.fixture.output.logons).last().matches(accepted -> accepted.logonNumber() != 0);
    }

    @Test
    void recoveredFillFollowsRepeatedMultiplier() {
        DayScenario scenario = restoreClosedDay();
        scenario.reportTrade(buy(1, 7, 20).withNames("MAIN", "FUTURE"), CORRECT_DAY - 1);
        scenario.reportTrade(ORDER.withNames("MAIN", "FUTURE"), CORRECT_DAY);

        applyMultiplier(scenario, 50);
        scenario.confirmRestore();
        applyMultiplier(scenario, 60);

        assertThat(scenario.getFilledNotional()).isEqualTo(10000);
    }

    @Test
    void fillOfStrategyThatBackupLacksIsPublished() {
        List<Event> events = restoreClosedDay().reportTrade(ORDER.withStrategy(9), CORRECT_DAY);

        assertThat(events).hasSize(1).allMatch(event -> event.type == EventType.FILLED);
    }

    @Test
    void excusedSessionCanBeRemoved() {
        DayScenario scenario = restoreClosedDay();
        Topology base = EngineFixture.createTopology(Capacities.DEFAULTS);
        Command removal = new Command.ApplyTopology(new Topology(
                base.rulesVersion(),
                base.capacities(),
                base.sessions().subList(0, 3),
                base.routes().stream().filter(route -> route.sessionId() != 4).toList(),
                base.strategies(),
                base.sharing()));
        assertThat(scenario.fixture.sendCommand(removal).status()).isEqualTo(CommandResult.Status.REFUSED);

        scenario.fixture.applyCommand(new Command.AcceptJournal());

        assertThat(scenario.fixture.sendCommand(removal).status()).isEqualTo(CommandResult.Status.APPLIED);
    }

    @Test
    void idOfLostFixCancelIsFenced() {
        DayScenario scenario = new DayScenario();
        SequencedLink link = new SequencedLink(scenario.fixture);
        link.logOn();
        scenario.startRestore();
        link.logOn();

        link.receive(InboundType.CANCELED, 1, message -> {
            message.hasOrderState = true;
            message.requestId.setId(link.tradingDay, 1, 2);
            message.originalId.setId(link.tradingDay, 1, 1);
            message.orderStatus = VenueOrderStatus.CANCELED;
        });

        scenario.fixture.applyEntry(scenario.fixture.prepareLogon(1));
        assertThat(scenario.fixture.output.logons)
                .last()
                .extracting(AcceptedLogon::highestClientOrderId)
                .isEqualTo(2L);
    }

    @Test
    void fixReplaySkipsFillOfMistypedDateInBackup() {
        DayScenario scenario = new DayScenario();
        scenario.rollDay(MISTYPED_DAY);
        scenario.fixture.getVenue(2).fillOrder(scenario.fixture.openOrder(ORDER.withVenue(2)), 10, 20);
        scenario.rollDay(CORRECT_DAY);
        SequencedLink link = new SequencedLink(scenario.fixture);
        link.resetPolicy = SequenceResetPolicy.VENUE_SCHEDULE;
        link.tradingDay = CORRECT_DAY;
        link.logOn();
        scenario.fixture.submitOrder(ORDER);
        link.receive(InboundType.ACCEPTED, ORDER.id());
        link.tradingDay = MISTYPED_DAY;
        link.receiveExecution(InboundType.FILLED, 1, 71, 0, 10);
        scenario.startRestore();
        link.connect();
        link.receive(InboundType.LOGON, 0);
        link.receiveResent(1, InboundType.GAP_FILL, 3);
        link.nextInboundNumber = 3;
        link.tradingDay = CORRECT_DAY;
        link.receive(InboundType.ACCEPTED, ORDER.id());
        link.tradingDay = MISTYPED_DAY;

        // Another execution ID stands for a fill that is too old to be recognized by its ID.
        assertThat(link.receiveExecution(InboundType.FILLED, 1, 99, 0, 10)).hasSize(0);
    }

    @Test
    @ExpectedToFail(
            value = "a denial that only the lost history had is not repeated",
            withExceptions = AssertionError.class)
    void retryOfLostDenialIsNotAcked() {
        DayScenario lost = new DayScenario();
        lost.fixture.setLimit(LimitType.MAX_GROSS_NOTIONAL, 100);
        EventAssertions.assertDenied(lost.fixture.submitOrder(ORDER), Reason.NOTIONAL_LIMIT);
        DayScenario restored = new DayScenario();
        restored.startRestore();
        restored.confirmRestore();

        assertThat(restored.fixture.submitOrder(ORDER).type).isNotEqualTo(EventType.ACKED);
    }

    @Test
    @ExpectedToFail(value = "no report shows which date was opened last", withExceptions = AssertionError.class)
    void correctDayOpensIfNoSessionHasOrdersOfBothDates() {
        DayScenario scenario = restoreClosedDay();

        scenario.reportTrade(buy(1, 1, 20).withVenue(2), MISTYPED_DAY);
        scenario.reportTrade(ORDER, CORRECT_DAY);

        assertThat(scenario.fixture.engine.getTradingDay()).isEqualTo(CORRECT_DAY);
    }

    private static DayScenario restoreClosedDay() {
        DayScenario scenario = new DayScenario();
        scenario.closeDay();
        scenario.startRestore();
        return scenario;
    }

    private static void applyMultiplier(DayScenario scenario, long multiplier) {
        SymbolDefinition future = new SymbolDefinition("FUTURE", 20, 1, 1, 5000);
        scenario.fixture.applyCommand(new Command.ApplySymbols(
                List.of(future.withValuation(new Valuation(multiplier * Prices.SCALE, "", Valuation.UNIT)))));
    }

    private static void assertCorrectDay(DayScenario scenario, long expectedNotional) {
        scenario.confirmRestore();
        assertRetryIsFenced(scenario, expectedNotional);
    }

    private static void assertRetryIsFenced(DayScenario scenario, long expectedNotional) {
        assertThat(scenario.fixture.engine.getTradingDay()).isEqualTo(CORRECT_DAY);
        assertThat(scenario.getFilledNotional()).isEqualTo(expectedNotional);
        assertThat(scenario.fixture.submitOrder(ORDER).type).isEqualTo(EventType.ID_CONFLICT);
    }
}
