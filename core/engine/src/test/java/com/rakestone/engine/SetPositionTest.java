package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.FIRST_DAY;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.state.DoubtfulPositionTable;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A buy of 10 has filled. The limits must hold whether or not 'positions set' includes an unreported execution. */
class SetPositionTest {
    private static final TestOrder FILLED_BUY = buy(1, 10, 20);

    private final DayScenario scenario = new DayScenario();
    private final EngineFixture fixture = scenario.fixture;

    @BeforeEach
    void fillBuy() {
        fixture.getVenue(1).fillOrder(fixture.openOrder(FILLED_BUY), 10, 20);
    }

    @Test
    void fillOfAnOrderThatWasOpenIsInDoubt() {
        TestOrder order = fixture.openOrder(buy(2, 5, 20));
        setPosition(15);

        fixture.getVenue(1).fillOrder(order, 5, 20);

        assertPositionRange(15, 20);
        assertThat(fixture.engine.getSummary().alarms())
                .extracting(Alarm::kind)
                .containsExactly(Alarm.Kind.PREVIOUS_DAY_EXECUTION);
    }

    @Test
    void fillOfALaterOrderIsNotInDoubt() {
        fixture.getVenue(1).fillOrder(fixture.openOrder(buy(2, 5, 20)), 5, 20);
        TestOrder earlierOrder = fixture.openOrder(buy(3, 5, 20));
        fixture.applyCommand(createLoad(100, 15, false));
        fixture.getVenue(1).fillOrder(earlierOrder, 5, 20);
        fixture.applyCommand(new Command.ClearBreaks());

        fixture.getVenue(1).fillOrder(fixture.openOrder(buy(4, 5, 20)), 5, 20);

        assertPositionRange(125, 125);
        assertThat(fixture.engine.getSummary().alarms()).isEmpty();
    }

    @Test
    void bustIsInDoubt() {
        setPosition(6);

        fixture.getVenue(1).bustFill(FILLED_BUY, 4, 20);

        assertPositionRange(2, 6);
    }

    @Test
    @ExpectedToFail(
            value = "the position that is shown adds an execution in doubt",
            withExceptions = AssertionError.class)
    void bustThatTheSetPositionIncludesIsShownOnce() {
        setPosition(6);

        fixture.getVenue(1).bustFill(FILLED_BUY, 4, 20);

        assertThat(fixture.getExposure().positions().get(0).position())
                .as("the position")
                .isEqualTo(6);
    }

    @Test
    void bustOfAnotherPositionIsNotInDoubt() {
        fixture.applyCommand(new Command.LoadCurrentPositions(
                List.of(new Command.CurrentPosition(new OpeningPosition("MAIN", "ABC", 7), 0, false)), FIRST_DAY));

        fixture.getVenue(1).bustFill(FILLED_BUY, 4, 20);

        assertPositionRange(6, 6);
    }

    @Test
    void fillBetweenTheQueryAndTheCommandIsInDoubt() {
        fixture.getVenue(1).fillOrder(fixture.openOrder(buy(2, 5, 20)), 5, 20);

        setPosition(15);

        assertPositionRange(15, 20);
    }

    @Test
    void bustThatIsReportedOnTheNextDayIsInDoubt() {
        setPosition(6);
        scenario.rollDay(FIRST_DAY + 1);

        scenario.reportExecution(buy(1, 4, 20), FIRST_DAY, EventType.BUSTED);

        assertPositionRange(2, 6);
    }

    @Test
    void bustAfterACorrectionOfTheDateIsInDoubt() {
        setPosition(6);
        scenario.closeDay();
        fixture.applyCommand(new Command.CorrectDay(FIRST_DAY + 1, false));

        scenario.reportExecution(buy(1, 4, 20), FIRST_DAY, EventType.BUSTED);

        assertPositionRange(2, 6);
    }

    @Test
    void bustOfTheNextDaysFillIsNotInDoubt() {
        setPosition(6);
        scenario.rollDay(FIRST_DAY + 1);
        fixture.getVenue(1).fillOrder(fixture.openOrder(FILLED_BUY), 10, 20);

        scenario.reportExecution(buy(1, 4, 20), FIRST_DAY + 1, EventType.BUSTED);

        assertPositionRange(12, 12);
    }

    @Test
    void secondSetEndsTheDoubt() {
        setPosition(6);
        fixture.getVenue(1).bustFill(FILLED_BUY, 4, 20);

        fixture.applyCommand(createLoad(0, 6, false));

        assertPositionRange(6, 6);
    }

    @Test
    void keptRowChangesNeitherThePositionNorItsDoubt() {
        setPosition(6);
        fixture.getVenue(1).bustFill(FILLED_BUY, 4, 20);

        fixture.applyCommand(createLoad(0, 6, true));

        assertPositionRange(2, 6);
    }

    @Test
    void fillThatARestoreRecoversAfterALoadIsInDoubt() {
        scenario.startRestore();
        fixture.applyCommand(new Command.DerivedLoad(
                new Command.LoadPositions(List.of(new OpeningPosition("MAIN", "XYZ", 5)), FIRST_DAY), 1));

        scenario.reportTrade(buy(2, 5, 20), FIRST_DAY);
        scenario.finishReplay();

        assertPositionRange(15, 20);
    }

    @Test
    void loadDuringAnEarlierRestorePutsNoFillInDoubt() {
        scenario.startRestore();
        fixture.applyCommand(new Command.DerivedLoad(new Command.LoadPositions(List.of(), FIRST_DAY), 1));
        scenario.confirmRestore();
        scenario.startRestore();

        scenario.reportTrade(buy(2, 5, 20), FIRST_DAY);

        assertPositionRange(15, 15);
    }

    @Test
    void fillsOfMoreSetPositionsThanTheTableHoldsHaltNoAccount() {
        fillSetPositions(DoubtfulPositionTable.MAX_ROW_COUNT + 1);

        assertThat(fixture.submitOrder(buy(2, 1, 20)).reason).isEqualTo(Reason.NONE);
        assertThat(fixture.engine.getSummary().alarms())
                .extracting(Alarm::kind)
                .contains(Alarm.Kind.RECONCILIATION_NEEDED);
    }

    @Test
    @ExpectedToFail(value = "only 8,192 set positions are reserved", withExceptions = AssertionError.class)
    void everySetPositionInDoubtIsReserved() {
        int positionCount = DoubtfulPositionTable.MAX_ROW_COUNT / 2 + 1;
        fillSetPositions(positionCount);

        assertThat(fixture.engine.getExposure("MAIN").positions().stream()
                        .mapToLong(row -> row.workingSellQuantity())
                        .sum())
                .as("the reserved quantity")
                .isEqualTo(positionCount);
    }

    /** Each position has a working buy of 1 at the command, which then fills. */
    private void fillSetPositions(int positionCount) {
        List<TestOrder> orders = IntStream.range(0, positionCount)
                .mapToObj(index -> buy(index + 10, 1, 20).withNames("MAIN", "S" + index))
                .toList();
        fixture.applyCommand(new Command.ApplySymbols(orders.stream()
                .map(order -> new SymbolDefinition(order.symbol(), 20, 1, 1, 5000))
                .toList()));
        orders.forEach(fixture::openOrder);
        fixture.applyCommand(new Command.LoadCurrentPositions(
                orders.stream()
                        .map(order ->
                                new Command.CurrentPosition(new OpeningPosition("MAIN", order.symbol(), 0), 0, false))
                        .toList(),
                FIRST_DAY));
        orders.forEach(order -> fixture.getVenue(1).fillOrder(order, 1, 20));
    }

    /** The client has read the first fill only. */
    private void setPosition(long position) {
        fixture.applyCommand(createLoad(position - FILLED_BUY.quantity(), FILLED_BUY.quantity(), false));
    }

    private static Command createLoad(long openingQuantity, long filledQuantity, boolean isKept) {
        return new Command.LoadCurrentPositions(
                List.of(new Command.CurrentPosition(
                        new OpeningPosition("MAIN", "XYZ", openingQuantity), filledQuantity, isKept)),
                FIRST_DAY);
    }

    private void assertPositionRange(long lowestPosition, long highestPosition) {
        assertThat(fixture.getExposure().positions())
                .filteredOn(row -> row.symbol().equals("XYZ"))
                .map(row ->
                        List.of(row.position() - row.workingSellQuantity(), row.position() + row.workingBuyQuantity()))
                .containsExactly(List.of(lowestPosition, highestPosition));
    }
}
