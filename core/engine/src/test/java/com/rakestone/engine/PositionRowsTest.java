package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.table.SlotTable.NO_ROW;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ImageSource;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.ImagePositionDecoder;
import com.rakestone.protocol.sbe.LogonEntryEncoder;
import com.rakestone.protocol.sbe.Reason;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PositionRowsTest {
    private static final int MAX_POSITIONS = 1600;
    private static final int SYMBOL_COUNT = 4000;

    private final EngineFixture fixture =
            new EngineFixture(new Capacities(9999, 999, 4, 9999, 4, MAX_POSITIONS, 99_999, 9999, 500));
    private final FakeVenue venue = fixture.getVenue(1);
    private final State state = fixture.getState();
    private long lastId;

    @BeforeEach
    void addSymbols() {
        fixture.applyCommand(new Command.ApplySymbols(IntStream.range(0, SYMBOL_COUNT)
                .mapToObj(index -> new SymbolDefinition("S" + index, 20, 1, 1, 5000))
                .toList()));
    }

    @Test
    void canceledOrdersDoNotExhaustTheTable() throws IOException {
        placeAndCancelOrders("MAIN", 0, SYMBOL_COUNT);
        Engine restored = new Engine(Capacities.MINIMAL, fixture.history.copy(), new RecordingOutput());
        restored.loadSnapshot(new ByteArrayInputStream(Snapshots.takeSnapshot(fixture.engine)));

        placeAndCancelOrders("OTHER", 0, SYMBOL_COUNT);

        assertThat(fixture.getActiveAlarms()).isEmpty();
        fixture.journal.stream().skip(restored.getAppliedIndex()).forEach(entry -> entry.applyAsBatch(restored));
        assertThat(restored.getDigest()).isEqualTo(fixture.engine.getDigest());
    }

    @Test
    void rowsWithAnOpenOrderAnExecutionOrALimitAreKept() {
        openOrder("MAIN", 0);
        venue.fillOrder(openOrder("MAIN", 1), 1, 20);
        placeAndCancelOrders("MAIN", 2, 4);
        fixture.applyCommand(new Command.SetLimits(
                LimitValues.of("MAIN", "S2", type -> type == LimitType.MAX_LONG_POSITION ? 5 : LimitValues.UNSET)));

        placeAndCancelOrders("OTHER", 0, SYMBOL_COUNT);

        assertThat(state.positions.streamPositions(state.accounts.findId("MAIN")))
                .containsExactly(findPosition(2), findPosition(1), findPosition(0));
        assertThat(findPosition(3)).isEqualTo(NO_ROW);
    }

    @Test
    void rowsInUseDoNotCauseADenial() {
        IntStream.range(0, MAX_POSITIONS * 3 / 4).forEach(symbolIndex -> openOrder("MAIN", symbolIndex));

        placeAndCancelOrders("OTHER", 0, SYMBOL_COUNT);
    }

    @Test
    void stateImageContinuesAfterItsNextRowIsDeleted() {
        venue.fillOrder(openOrder("MAIN", 0), 1, 20);
        placeAndCancelOrders("MAIN", 1, 1000);
        ImageSource images = fixture.engine.getImageSource();
        images.setEnabled(true);
        LogonEntryEncoder logon = fixture.prepareLogon(1).connectionToken(1000);
        logon.flags().observer(true).stateImage(true);
        fixture.applyEntry(logon);
        assertThat(images.continueImage(1000)).isTrue();

        placeAndCancelOrders("OTHER", 0, SYMBOL_COUNT);
        while (images.continueImage(1000)) {}

        assertThat(fixture.output.imageFrames)
                .filteredOn(frame -> Frame.getType(frame, 0) == ImagePositionDecoder.TEMPLATE_ID)
                .hasSize(1);
    }

    @Test
    void rowAtTheStartOfAQuerysNextPageIsKept() {
        placeAndCancelOrders("MAIN", 0, 1200);
        int cursor = ((ResultData.Page) fixture.applyCommand(new Command.QueryExposure("", true))
                        .data())
                .nextCursor();

        placeAndCancelOrders("OTHER", 0, SYMBOL_COUNT);

        assertThat(state.positions.streamPositions(state.accounts.findId("MAIN")))
                .containsExactly(cursor);
    }

    @Test
    void sweepContinuesAfterADayRollHasDeletedItsRows() {
        IntStream.range(0, 200).forEach(symbolIndex -> openOrder("MAIN", symbolIndex));
        placeAndCancelOrders("OTHER", 0, MAX_POSITIONS * 13 / 16 - 198);
        fixture.cancelAll(2, ++lastId);
        venue.confirmRequests();
        fixture.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(1, 4).forEach(venueId -> fixture.getVenue(venueId).confirmRequests());
        fixture.applyCommand(new Command.OpenDay(EngineFixture.FIRST_DAY + 1));
        fixture.logOnStrategies();

        placeAndCancelOrders("OTHER", 0, SYMBOL_COUNT);

        assertThat(state.positions.streamPositions(state.accounts.findId("MAIN")))
                .isEmpty();
        assertThat(state.positions.streamPositions(state.accounts.findId("OTHER")))
                .hasSize(state.positions.size());
    }

    @Test
    void tableThatDeniesOrdersRaisesAnAlarm() {
        int rowCount = MAX_POSITIONS * 7 / 8;
        IntStream.range(1, rowCount).forEach(symbolIndex -> openOrder("MAIN", symbolIndex));
        assertThat(fixture.getActiveAlarms()).isEmpty();

        openOrder("MAIN", 0);

        assertThat(fixture.submitOrder(createOrder("MAIN", rowCount)).reason).isEqualTo(Reason.CAPACITY);
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.LOW_CAPACITY);
    }

    private void placeAndCancelOrders(String account, int startSymbolIndex, int endSymbolIndex) {
        for (int symbolIndex = startSymbolIndex; symbolIndex < endSymbolIndex; symbolIndex++) {
            long orderId = openOrder(account, symbolIndex).id();
            assertAcked(fixture.cancelOrder(2, ++lastId, orderId));
            venue.confirmRequests();
        }
    }

    private TestOrder openOrder(String account, int symbolIndex) {
        TestOrder order = createOrder(account, symbolIndex);
        assertAcked(fixture.submitOrder(order));
        venue.confirmRequests();
        return order;
    }

    private TestOrder createOrder(String account, int symbolIndex) {
        return buy(++lastId, 1, 20).withStrategy(2).withNames(account, "S" + symbolIndex);
    }

    private int findPosition(int symbolIndex) {
        return state.positions.findRow(state.accounts.findId("MAIN"), state.symbols.findId("S" + symbolIndex));
    }
}
