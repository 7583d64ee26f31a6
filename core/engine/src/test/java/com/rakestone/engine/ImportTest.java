package com.rakestone.engine;

import static com.rakestone.engine.Importer.createRow;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.ImportOutcome.Status;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.ledger.RecentExecutionTable;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Order 1 buys 100 at 20, and is accepted. */
class ImportTest {
    private static final long FILL_ID = 1001;
    private static final Command.ImportedExecution FILL = createRow(1, FILL_ID, false, 40, 20);
    private static final Command.ImportedExecution BUST = createRow(1, FILL_ID, true, 40, 20);

    private final EngineFixture fixture = new EngineFixture();
    private final SequencedLink link = new SequencedLink(fixture);
    private final Importer importer = new Importer(fixture);

    @BeforeEach
    void openOrder() {
        link.logOn();
        fixture.submitOrder(buy(1, 100, 20));
        link.receive(InboundType.ACCEPTED, 1);
    }

    @Test
    void fillOfAWorkingOrderReleasesItsReservationOnce() {
        assertThat(importer.importRows(FILL, FILL)).containsExactly(Status.BOOKED, Status.KNOWN);

        assertThat(reportFill()).isEmpty();
        assertPosition(40);
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(60 * 20);
    }

    @Test
    void reportBetweenALookupAndItsResultRepeatsTheLookup() {
        fixture.applyCommand(new Command.ImportExecutions(List.of(FILL), false));
        importer.searchHistory();
        reportFill();
        importer.journalResults();

        assertThat(importer.finishImport()).containsExactly(Status.KNOWN);
        assertPosition(40);
    }

    @Test
    void fillsAtZeroAndNegativePricesAreBookedOnce() {
        Command.ImportedExecution[] rows = {createRow(1, 7, false, 10, 0), createRow(1, 8, false, 20, -5)};

        assertThat(importer.importRows(rows)).containsExactly(Status.BOOKED, Status.BOOKED);
        assertThat(importer.importRows(rows)).containsExactly(Status.KNOWN, Status.KNOWN);
        assertPosition(30);
    }

    @Test
    void dryRunBooksNothing() {
        fixture.applyCommand(new Command.ImportExecutions(List.of(FILL), true));

        assertThat(importer.finishImport()).containsExactly(Status.NEW);
        assertPosition(0);
    }

    @Test
    void commandDuringAnotherImportChangesNothing() {
        fixture.applyCommand(new Command.ImportExecutions(List.of(FILL), false));

        assertThat(fixture.applyCommand(new Command.ImportExecutions(List.of(BUST), true))
                        .data())
                .isEqualTo(new ResultData.ImportProgress(0, List.of()));
        assertThat(importer.finishImport()).containsExactly(Status.BOOKED);
    }

    @Test
    void invalidRowRefusesItsCommand() {
        CommandResult result =
                fixture.sendCommand(new Command.ImportExecutions(List.of(FILL, createRow(1, 2, false, 0, 20)), false));

        assertThat(result.detail()).contains("quantity");
        assertThat(fixture.engine.getImportLookups().isEmpty()).isTrue();
    }

    @Test
    void bustThatAScheduledResetHasDiscardedIsBooked() {
        reportFill();
        link.receive(InboundType.CANCELED, 1);
        fixture.applyCommand(new Command.CloseDay());

        assertThat(importer.importRows(FILL, BUST)).containsExactly(Status.KNOWN, Status.BOOKED);
        assertPosition(0);
        assertThat(fixture.getExposure().filledNotional()).isZero();
    }

    @Test
    void sessionBustsAFillThatOnlyAnImportHasStated() {
        importer.importRows(FILL);

        assertThat(link.receiveExecution(InboundType.BUSTED, 1, 1002, FILL_ID, 0))
                .singleElement()
                .matches(event -> event.quantity == 40);
        assertPosition(0);
    }

    @Test
    void reportOfAnImportedBustStillReservesWhatItRestores() {
        link.receiveExecution(InboundType.FILLED, 1, FILL_ID, 0, 100);
        importer.importRows(createRow(1, FILL_ID, true, 100, 20));

        List<Event> events = link.receive(InboundType.BUSTED, 1, message -> {
            message.referencedExecutionId = FILL_ID;
            message.hasOrderState = true;
            message.orderStatus = VenueOrderStatus.WORKING;
            message.cumulativeQuantity = 0;
            message.leavesQuantity = 100;
            message.orderPrice = 20;
        });

        assertThat(events).noneMatch(event -> event.type == EventType.BUSTED);
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(100 * 20);
    }

    @Test
    void fillThatWasRecoveredWithoutAnIdGetsItsIdAndPrice() {
        link.receiveExecution(InboundType.FILLED, 1, 0, 0, 60);
        link.receive(InboundType.CANCELED, 1);

        importer.importRows(createRow(1, FILL_ID, false, 40, 18), createRow(1, 1002, false, 30, 19));

        assertPosition(70);
        assertThat(fixture.getExposure().filledNotional()).isEqualTo(40 * 18 + 30 * 19);
    }

    @Test
    void rowsThatCannotBeDecidedAreNotBooked() {
        reportFill();

        assertThat(importer.importRows(
                        createRow(7, FILL_ID, false, 40, 20),
                        createRow(1, FILL_ID, true, 41, 20),
                        createRow(1, 1002, false, 61, 20),
                        createRow(1, 1003, true, 10, 20)))
                .containsExactly(Status.UNKNOWN_ORDER, Status.OTHER_TERMS, Status.ORDER_WORKING, Status.ORDER_WORKING);
        assertPosition(40);
    }

    @Test
    void fillThatMayCorrectABustedOneWaitsForTheEndOfItsOrder() {
        Command.ImportedExecution correction = createRow(1, 1002, false, 40, 19);
        reportFill();

        assertThat(importer.importRows(BUST, correction)).containsExactly(Status.BOOKED, Status.ORDER_WORKING);
        // The venue has not stated whether the bust has restored its 40.
        assertThat(fixture.getExposure().workingNotional()).isEqualTo((60 + 40) * 20);
        link.receive(InboundType.CANCELED, 1);
        assertThat(importer.importRows(BUST, correction)).containsExactly(Status.KNOWN, Status.BOOKED);
    }

    @Test
    void orderAtASimulatedVenueIsUnknown() {
        fixture.submitOrder(buy(2, 10, 20).withVenue(2));

        assertThat(importer.importRows(createRow(2, FILL_ID, false, 10, 20))).containsExactly(Status.UNKNOWN_ORDER);
    }

    @Test
    void reportAfterTheEvictionOfEveryRecentExecutionRepeatsItsImport() {
        importer.importRows(FILL);
        fixture.submitOrder(buy(9, 2 * RecentExecutionTable.MAX_ROW_COUNT, 20));
        for (int count = 0; count <= RecentExecutionTable.MAX_ROW_COUNT; count++) {
            link.receiveExecution(InboundType.FILLED, 9, 10_000 + count, 0, 1);
        }

        assertThat(reportFill()).isEmpty();
        assertThat(fixture.engine.getSessionLookups().isEmpty()).isTrue();
    }

    @Test
    void importRefusesToForgetAnExecutionOfARetainedDay() {
        link.receive(InboundType.CANCELED, 1);
        int chunkLength = Command.ImportExecutions.MAX_ROW_COUNT;
        for (int start = 0; start < Command.ImportExecutions.MAX_BOOKED_COUNT; start += chunkLength) {
            importer.importRows(IntStream.range(start, start + chunkLength)
                    .mapToObj(index -> createRow(1, 10_000 + index, false, 1, 20))
                    .toArray(Command.ImportedExecution[]::new));
            // The importer's lookups scan these.
            fixture.output.events.removeIf(event -> event.type == EventType.FILLED);
        }

        assertThat(importer.importRows(FILL)).containsExactly(Status.CAPACITY);
        assertThat(link.receiveExecution(InboundType.FILLED, 1, 10_000, 0, 1)).isEmpty();
    }

    private List<Event> reportFill() {
        return link.receiveExecution(InboundType.FILLED, 1, FILL_ID, 0, 40);
    }

    private void assertPosition(long expected) {
        assertThat(fixture.getExposure().positions().stream()
                        .mapToLong(row -> row.position())
                        .sum())
                .isEqualTo(expected);
        assertThat(fixture.getActiveAlarms()).doesNotContain(Alarm.Kind.VENUE_BREAK);
    }
}
