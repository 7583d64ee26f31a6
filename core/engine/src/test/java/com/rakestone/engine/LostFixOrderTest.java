package com.rakestone.engine;

import static com.rakestone.protocol.sbe.VenueOrderStatus.WORKING;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.ImportOutcome;
import com.rakestone.engine.api.KeyIdentity;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.fix.SequencedSessionTable;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.RestoreEntryEncoder;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.protocol.sbe.SequenceResetPolicy;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The orders that a backup lacks, at a FIX venue. {@code FixRestoreScenarioTest} has the statements that need the event store. */
class LostFixOrderTest {

    /** No replay proves that it has shown every order, so the contract does not depend on what it shows. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void confirmationNeedsTheCancelsAndThenALaterStatement(boolean showsOrder) {
        ReportingVenue venue = startReplay();
        EngineFixture fixture = venue.fixture;
        if (showsOrder) {
            acceptOrder(venue, 1);
        }
        assertThat(finishReplay(venue)).isEmpty();

        assertThat(sendConfirmation(venue).detail()).contains("may have working orders");
        assertThat(sendStatement(venue, fixture.wallClockNs, 0).detail()).contains("confirm-cancels");
        long earlierTimeNs = fixture.wallClockNs - 1;
        fixture.applyCommand(new Command.ConfirmCancels(1));
        assertThat(sendConfirmation(venue).detail()).contains("waits for the statement");
        assertThat(sendStatement(venue, earlierTimeNs, 0).detail()).contains("precedes the confirmed cancels");
        fixture.applyCommand(new Command.ReconcileRestore(1, fixture.wallClockNs, 0, true));
        assertThat(sendConfirmation(venue).detail()).contains("waits for the statement");
        fixture.logOnStrategies();
        EventAssertions.assertDenied(fixture.submitOrder(TestOrder.buy(2, 1, 20)), Reason.HALTED);

        sendStatement(venue, fixture.wallClockNs, 0);
        assertThat(sendConfirmation(venue).status()).isEqualTo(CommandResult.Status.APPLIED);
    }

    @Test
    void statementMustFollowTheReplayAndHaveItsFills() {
        ReportingVenue venue = startReplay();
        venue.fixture.applyCommand(new Command.ConfirmCancels(1));
        venue.sendFill(1, 71, 10, 10, 0);

        assertThat(sendStatement(venue, venue.fixture.wallClockNs, 1).detail()).contains("waits for the fills");
        finishReplay(venue);
        assertThat(sendStatement(venue, venue.fixture.wallClockNs, 0).detail()).contains("has 0 of the 1 fills");
        assertThat(sendStatement(venue, venue.fixture.wallClockNs, 1).affectedCount())
                .isOne();
    }

    @Test
    void statementMustFollowAnExecutionThatOnlyItCanBook() {
        ReportingVenue venue = startReplay();
        venue.fixture.applyCommand(new Command.ConfirmCancels(1));
        long cutoffNs = venue.fixture.wallClockNs;
        finishReplay(venue);
        venue.fixture.advanceTime(1);

        venue.sendReport(InboundType.CORRECTED, 1, VenueOrderStatus.FILLED, 4, 0, venue.setTerms(72, 71, 4));

        assertThat(sendStatement(venue, cutoffNs, 0).detail()).contains("precedes an unbooked execution");
        assertThat(venue.fixture.engine.getSummary().sessions().get(0).hasBreak())
                .isFalse();
    }

    @Test
    void reportOfAnUnopenedDateKeepsItsNumber() {
        ReportingVenue venue = startReplay();
        long number = venue.link.nextInboundNumber;
        venue.link.tradingDay = DayScenario.CORRECT_DAY;

        assertThat(venue.sendFill(1, 71, 10, 10, 0)).isEmpty();
        venue.fixture.applyCommand(new Command.OpenDay(DayScenario.CORRECT_DAY));
        DayScenario.resumeSession(venue.fixture, 1);
        venue.link.connect();
        venue.link.receive(InboundType.LOGON, 0);
        venue.link.nextInboundNumber = number;

        EventAssertions.assertEvents(venue.sendFill(1, 71, 10, 10, 0), "FILLED 1");
        assertThat(venue.fixture.getExposure().filledNotional()).isEqualTo(200);
    }

    @Test
    void fillWithoutAccountIsBookedOnceByTheStatementIfItsStrategyHasSeveral() {
        ReportingVenue venue = startReplay();

        sendFill(venue, 2, "");
        assertThat(venue.fixture.getActiveAlarms()).contains(Alarm.Kind.MALFORMED_ENTRY);
        new Importer(venue.fixture).importRows(createRow(EngineFixture.FIRST_DAY, 2, "MAIN"));

        assertThat(venue.fixture.output.events)
                .filteredOn(event -> event.type == EventType.FILLED)
                .hasSize(1);
        assertThat(venue.fixture.getExposure().positions()).anyMatch(row -> row.position() == 10);
    }

    @Test
    void importedFillFencesItsIdAndIsNotBookedAgainByTheReplay() {
        ReportingVenue venue = startReplay();
        new Importer(venue.fixture).importRows(createRow(EngineFixture.FIRST_DAY, 1, "MAIN"));
        assertThat(venue.fixture.getState().strategies.isUsedId(1, 1)).isTrue();

        // The report has the ID of a lost replace.
        venue.sendFill(2, 71, 10, 10, 0);

        assertThat(venue.fixture.getExposure().filledNotional()).isEqualTo(200);
    }

    @Test
    void sessionsCorrectionOfAnImportedFillIsBooked() {
        ReportingVenue venue = startReplay();
        new Importer(venue.fixture).importRows(createRow(EngineFixture.FIRST_DAY, 1, "MAIN"));

        venue.sendReport(InboundType.CORRECTED, 1, VenueOrderStatus.FILLED, 4, 0, venue.setTerms(72, 71, 4));

        assertThat(venue.fixture.getExposure().filledNotional()).isEqualTo(80);
    }

    @ParameterizedTest
    @CsvSource({"BUSTED, 10, 0", "CORRECTED, 4, 80"})
    void changeWithoutAccountOfAnImportedFillIsBookedToItsAccount(InboundType type, long quantity, long notional) {
        ReportingVenue venue = startReplay();
        new Importer(venue.fixture).importRows(createRow(EngineFixture.FIRST_DAY, 2, "MAIN"));

        venue.link.receive(type, 1, venue.setTerms(72, 71, quantity).andThen(message -> {
            message.strategyId = 2;
            message.accountId = InboundMessage.UNKNOWN_ID;
        }));

        assertThat(venue.fixture.getExposure().filledNotional()).isEqualTo(notional);
        assertThat(venue.fixture.getActiveAlarms()).doesNotContain(Alarm.Kind.MALFORMED_ENTRY);
    }

    @Test
    void bustThatPrecedesItsImportedFillLeavesNoFilledNotional() {
        ReportingVenue venue = startReplay();
        venue.sendReport(InboundType.BUSTED, 1, VenueOrderStatus.CANCELED, 0, 0, venue.setTerms(72, 71, 10));

        new Importer(venue.fixture).importRows(createRow(EngineFixture.FIRST_DAY, 1, "MAIN"));

        assertThat(venue.fixture.output.events)
                .filteredOn(event -> event.executionId != 0)
                .extracting(event -> event.type)
                .containsExactly(EventType.BUSTED, EventType.FILLED);
        assertThat(venue.fixture.getExposure().filledNotional()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"20270107, MAIN", "20270115, MAIN", "20270108, ''", "20270108, ABSENT"})
    void rowOfADayOrAnAccountThatTheRestoreLacksIsNotBooked(int tradingDay, String account) {
        ReportingVenue venue = startReplay();

        assertThat(new Importer(venue.fixture).importRows(createRow(tradingDay, 1, account)))
                .containsExactly(ImportOutcome.Status.UNKNOWN_ORDER);
    }

    /** The event history may have had the fill. */
    @Test
    void rowOfALostDayThatTheHistoryNoLongerCoversIsNotBooked() {
        ReportingVenue venue = startReplay();
        venue.fixture.applyCommand(new Command.OpenDay(EngineFixture.FIRST_DAY + 1));
        venue.sendFill(1, 71, 10, 10, 0);
        venue.fixture.applyCommand(new Command.OpenDay(EngineFixture.FIRST_DAY + 2));
        venue.fixture.output.events.clear();

        assertThat(new Importer(venue.fixture).importRows(createRow(EngineFixture.FIRST_DAY, 1, "MAIN")))
                .containsExactly(ImportOutcome.Status.UNKNOWN_ORDER);
    }

    @Test
    void orderThatABustReopensAfterTheConfirmedCancelsIsCanceled() {
        ReportingVenue venue = startReplay();
        venue.sendFill(1, 71, 10, 10, 0);
        finishReplay(venue);
        venue.fixture.applyCommand(new Command.ConfirmCancels(1));

        venue.sendReport(InboundType.BUSTED, 1, WORKING, 0, 10, venue.setTerms(72, 71, 10));
        venue.link.fireTimer(200);

        assertThat(venue.takeRequests()).containsExactly("CANCEL 0 of 1");
    }

    @Test
    void fillWithoutAccountIsBookedToItsStrategysOnlyAccount() {
        ReportingVenue venue = startReplay();

        sendFill(venue, 1, "");

        assertThat(venue.fixture.getExposure().filledNotional()).isEqualTo(200);
        assertThat(venue.fixture.getExposure().positions().stream()
                        .mapToLong(row -> row.position())
                        .sum())
                .isEqualTo(200 / 20);
    }

    @Test
    void flaggedRepetitionUnderALostCancelsIdIsBookedOnce() {
        ReportingVenue venue = startReplay();
        venue.sendFill(1, 71, 4, 4, 6);

        venue.sendReport(
                InboundType.FILLED, 2, WORKING, 4, 6, venue.setTerms(71, 0, 4).andThen(message -> {
                    message.isPossibleResend = true;
                    message.originalId.setId(venue.link.tradingDay, 1, 1);
                }));

        assertThat(venue.fixture.getExposure().positions().get(0).position()).isEqualTo(4);
    }

    /** Version 3 has recorded nothing that identifies a numbering, so the replay skips every number that the backup had. */
    @Test
    void executionsThatTheReplaySkipsAreBookedByTheStatement() {
        ReportingVenue venue = new ReportingVenue();
        venue.openOrder(2, 10);
        venue.sendFill(2, 70, 10, 10, 0);
        venue.fixture.getTable("sequenced_sessions").set(1, SequencedSessionTable.FIRST_REPORT_HASH, 0);
        venue.link.resetPolicy = SequenceResetPolicy.VENUE_SCHEDULE;
        venue.link.nextInboundNumber = 1;
        startReplay(venue);
        assertThat(venue.sendFill(1, 71, 10, 10, 0)).isEmpty();
        assertThat(venue.link.receiveExecution(InboundType.BUSTED, 2, 72, 70, 10))
                .isEmpty();

        new Importer(venue.fixture)
                .importRows(createRow(EngineFixture.FIRST_DAY, 1, "MAIN"), Importer.createRow(2, 70, true, 10, 20));

        assertThat(venue.fixture.output.events)
                .filteredOn(event -> event.executionId != 0)
                .extracting(event -> event.type + " " + event.executionId)
                .containsExactly("FILLED 70", "FILLED 71", "BUSTED 70");
    }

    @Test
    void fillAboveTheBackupsQuantityIsBookedOnce() {
        ReportingVenue venue = new ReportingVenue();
        venue.openOrder(1, 10);
        finishReplay(startReplay(venue));
        venue.fixture.applyCommand(new Command.ConfirmCancels(1));
        Command.ImportedExecution row = Importer.createRow(1, 71, false, 35, 20);

        assertThat(queryUnfilledQuantity(venue, row)).isEqualTo(ImportOutcome.UNKNOWN_QUANTITY);
        assertThat(new Importer(venue.fixture).importRows(row)).containsExactly(ImportOutcome.Status.BOOKED);
        assertThat(new Importer(venue.fixture).importRows(row)).containsExactly(ImportOutcome.Status.KNOWN);
        assertThat(venue.fixture.getExposure().positions().get(0).position()).isEqualTo(35);
        assertThat(queryUnfilledQuantity(venue, Importer.createRow(1, 72, false, 5, 20)))
                .isEqualTo(ImportOutcome.UNKNOWN_QUANTITY);
    }

    @ParameterizedTest
    @CsvSource({"false, 4, 6", "true, 10, 0"})
    void orderWithoutAPossiblyLostReplaceKeepsItsUnfilledQuantity(
            boolean isRestored, long filledQuantity, long expectedQuantity) {
        ReportingVenue venue = new ReportingVenue();
        venue.openOrder(1, 10);
        venue.sendFill(1, 70, filledQuantity, filledQuantity, expectedQuantity);
        if (isRestored) {
            startReplay(venue);
        }

        assertThat(queryUnfilledQuantity(venue, Importer.createRow(1, 71, false, 35, 20)))
                .isEqualTo(expectedQuantity);
    }

    private static long queryUnfilledQuantity(ReportingVenue venue, Command.ImportedExecution row) {
        venue.fixture.applyCommand(new Command.ImportExecutions(List.of(row), true));
        new Importer(venue.fixture).finishImport();
        ResultData data = venue.fixture.applyCommand(new Command.QueryImport()).data();
        return ((ResultData.ImportProgress) data).rows().get(0).unfilledQuantity();
    }

    private static ReportingVenue startReplay() {
        return startReplay(new ReportingVenue());
    }

    /** The other venues have finished their replays. */
    private static ReportingVenue startReplay(ReportingVenue venue) {
        venue.fixture.startEpoch();
        venue.fixture.applyEntry(new RestoreEntryEncoder().wrap(venue.fixture.body, 0));
        venue.fixture.applyCommand(
                new Command.ApplyKeys(List.of(new KeyIdentity(Role.ADMIN_OPERATE, 1, 1, "operator"))));
        IntStream.rangeClosed(2, 4)
                .forEach(venueId -> venue.fixture.getVenue(venueId).resetSession(0));
        venue.link.connect();
        venue.link.receive(InboundType.LOGON, 0);
        return venue;
    }

    private static CommandResult sendConfirmation(ReportingVenue venue) {
        return venue.fixture.sendCommand(new Command.ConfirmRestore(EngineFixture.FIRST_DAY));
    }

    private static CommandResult sendStatement(ReportingVenue venue, long cutoffNs, int fillCount) {
        return venue.fixture.sendCommand(new Command.ReconcileRestore(1, cutoffNs, fillCount, false));
    }

    private static Command.ImportedExecution createRow(int tradingDay, int strategyId, String account) {
        return new Command.ImportedExecution(
                tradingDay,
                strategyId,
                1,
                "71",
                false,
                10,
                20,
                0,
                new Command.StatedOrder(1, account, "XYZ", Side.BUY));
    }

    private static List<String> finishReplay(ReportingVenue venue) {
        venue.link.confirmSlots();
        venue.link.fireTimer(200);
        return venue.takeRequests();
    }

    private static void acceptOrder(ReportingVenue venue, long orderId) {
        Consumer<InboundMessage> terms = venue.setTerms(0, 0, 0).andThen(message -> message.isPossibleDuplicate = true);
        venue.sendReport(InboundType.ACCEPTED, orderId, WORKING, 0, 10, terms);
    }

    private static void sendFill(ReportingVenue venue, int strategyId, String account) {
        venue.link.receive(InboundType.FILLED, 1, venue.setTerms(71, 0, 10).andThen(message -> {
            message.strategyId = strategyId;
            message.accountId = InboundMessage.UNKNOWN_ID;
            message.unknownAccount = account;
        }));
    }
}
