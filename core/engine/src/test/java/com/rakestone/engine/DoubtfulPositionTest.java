package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.FIRST_DAY;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static com.rakestone.protocol.reference.LimitType.MAX_LONG_POSITION;
import static com.rakestone.protocol.reference.LimitType.MAX_SHORT_POSITION;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.state.DoubtfulPositionTable;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A buy of 10 has filled on the first day. The limits must hold whether or not a loaded position includes its bust. */
class DoubtfulPositionTest {
    private static final long LIMIT = 200;

    private final DayScenario scenario = new DayScenario();
    private final EngineFixture fixture = scenario.fixture;

    @BeforeEach
    void fillBuyAndRollDay() {
        fixture.setLimit(MAX_LONG_POSITION, LIMIT);
        fixture.setLimit(MAX_SHORT_POSITION, LIMIT);
        fixture.getVenue(1).fillOrder(fixture.openOrder(buy(1, 10, 20)), 10, 20);
        scenario.rollDay(FIRST_DAY + 1);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 4, 6, 10, 106})
    void limitsCoverBothPossiblePositions(long loadedPosition) {
        loadPosition(loadedPosition);

        bustFill(4);

        assertPositionRange(loadedPosition - 4, loadedPosition);
    }

    @Test
    void limitsCoverEverySubsetOfTheLateExecutions() {
        loadPosition(6);

        bustFill(7);
        scenario.reportExecution(buy(1, 3, 20), FIRST_DAY, EventType.FILLED);
        bustFill(2);

        assertPositionRange(6 - 7 - 2, 6 + 3);
    }

    @Test
    void reservationOutlastsTheDayOfAFlatPosition() {
        loadPosition(0);
        bustFill(10);

        scenario.rollDay(FIRST_DAY + 2);

        assertPositionRange(-10, 0);
    }

    /** The loaded position excludes the bust, so the true position is 6. */
    @Test
    @ExpectedToFail(value = "the bust stays reserved until clear-breaks", withExceptions = AssertionError.class)
    void orderThatFitsTheTruePositionIsAcked() {
        loadPosition(10);
        bustFill(4);

        assertThat(fixture.submitOrder(buy(11, LIMIT - 6, 20)).reason).isEqualTo(Reason.NONE);
    }

    @Test
    @ExpectedToFail(value = "a group records only the day of its last load", withExceptions = AssertionError.class)
    void bustOfAPositionThatNoLoadHasIsNotInDoubt() {
        fixture.applyCommand(new Command.LoadPositions(List.of(new OpeningPosition("OTHER", "ABC", 5))));

        bustFill(4);

        assertPositionRange(6, 6);
    }

    @Test
    void bustWithoutALoadIsNotInDoubt() {
        bustFill(4);

        assertPositionRange(6, 6);
    }

    @Test
    void bustOfADayAfterTheLoadIsNotInDoubt() {
        loadPosition(10);
        fixture.getVenue(1).fillOrder(fixture.openOrder(buy(1, 10, 20)), 10, 20);
        scenario.rollDay(FIRST_DAY + 2);

        scenario.reportExecution(buy(1, 4, 20), FIRST_DAY + 1, EventType.BUSTED);

        assertPositionRange(16, 16);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bustOfAContinuedDayIsInDoubtAfterItsClosingLoad(boolean isCorrected) {
        fixture.getVenue(1).fillOrder(fixture.openOrder(buy(1, 10, 20)), 10, 20);
        scenario.closeDay();
        fixture.applyCommand(
                new Command.LoadClosingPositions(List.of(new OpeningPosition("MAIN", "XYZ", 16)), FIRST_DAY + 1));
        fixture.applyCommand(
                isCorrected ? new Command.CorrectDay(FIRST_DAY + 2, true) : new Command.ReopenDay(FIRST_DAY + 1));
        fixture.logOnStrategies();

        scenario.reportExecution(buy(1, 4, 20), FIRST_DAY + 1, EventType.BUSTED);

        assertThat(fixture.getExposure().positions().get(0).position()).isEqualTo(16);
        assertPositionRange(12, 16);
    }

    @Test
    void bustOfACorrectedDayIsNotInDoubtAfterAnOpeningLoad() {
        scenario.rollDay(FIRST_DAY + 3);
        loadPosition(6);
        scenario.closeDay();
        fixture.applyCommand(new Command.CorrectDay(FIRST_DAY + 2, true));
        fixture.logOnStrategies();
        fixture.getVenue(1).fillOrder(fixture.openOrder(buy(1, 10, 20)), 10, 20);

        scenario.reportExecution(buy(1, 4, 20), FIRST_DAY + 2, EventType.BUSTED);

        assertPositionRange(12, 12);
    }

    @Test
    void onlyTheFillOfAnOrderFromBeforeAClosingLoadIsInDoubtInTheReopenedDay() {
        TestOrder order = fixture.openOrder(buy(1, 5, 20));
        fixture.cancelOrder(3, 1);
        fixture.getVenue(1).confirmRequests();
        scenario.closeDay();
        fixture.applyCommand(
                new Command.LoadClosingPositions(List.of(new OpeningPosition("MAIN", "XYZ", 100)), FIRST_DAY + 1));
        fixture.applyCommand(new Command.ReopenDay(FIRST_DAY + 1));
        fixture.getVenue(1).fillOrder(fixture.openOrder(buy(2, 7, 20)), 7, 20);

        scenario.reportExecution(order, FIRST_DAY + 1, EventType.FILLED);

        assertPositionRange(107, 112);
    }

    @ParameterizedTest
    @CsvSource({"10, 0, 0", "7, 3, 0", "12, 0, 2"})
    void correctionPutsOnlyItsDifferenceInDoubt(long quantity, long expectedBuys, long expectedSells) {
        ReportingVenue venue = new ReportingVenue();
        venue.openOrder(1, 10);
        venue.sendFill(1, 71, 10, 10, 0);
        venue.fixture.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(2, 4)
                .forEach(venueId -> venue.fixture.getVenue(venueId).confirmRequests());
        venue.link.fireTimer(0);
        venue.fixture.applyCommand(new Command.OpenDay(FIRST_DAY + 1));
        venue.fixture.applyCommand(new Command.LoadPositions(List.of(new OpeningPosition("MAIN", "XYZ", 10))));

        venue.link.receiveExecution(InboundType.CORRECTED, 1, 72, 71, quantity);

        assertThat(venue.fixture.getExposure().positions())
                .extracting(row -> List.of(row.position(), row.workingBuyQuantity(), row.workingSellQuantity()))
                .containsExactly(List.of(quantity, expectedBuys, expectedSells));
    }

    @Test
    void bustAfterANewFillOfAReopenedDayIsAdded() {
        scenario.closeDay();
        fixture.applyCommand(
                new Command.LoadClosingPositions(List.of(new OpeningPosition("MAIN", "XYZ", 0)), FIRST_DAY + 1));
        fixture.applyCommand(new Command.ReopenDay(FIRST_DAY + 1));
        TestOrder order = fixture.openOrder(buy(1, 10, 20));
        fixture.getVenue(1).fillOrder(order, 10, 20);

        fixture.getVenue(1).bustFill(order, 10, 20);
        fixture.applyCommand(new Command.ClearBreaks());

        assertPositionRange(0, 0);
    }

    @Test
    void transferredBustIsInDoubt() {
        loadPosition(106);

        fixture.applyCommand(new Command.AdjustPosition(new OpeningPosition("MAIN", "XYZ", -4)));

        assertPositionRange(102, 106);
    }

    @Test
    void nextLoadEndsTheDoubt() {
        loadPosition(6);
        bustFill(4);

        loadPosition(2);

        assertPositionRange(2, 2);
    }

    @Test
    void clearBreaksEndsTheDoubt() {
        loadPosition(106);
        bustFill(4);

        fixture.applyCommand(new Command.ClearBreaks());

        assertPositionRange(102, 102);
    }

    @Test
    void accountLeavesOnlyAfterTheDoubtHasEnded() {
        loadPosition(6);
        bustFill(4);
        scenario.closeDay();
        Command move = new Command.ApplyTopology(MovedEventTest.createTopologyWithoutMain());

        assertThat(fixture.sendCommand(move).detail()).contains("in doubt");

        fixture.applyCommand(new Command.ClearBreaks());
        fixture.applyCommand(move);
    }

    @Test
    void accountIsHaltedIfTheTableIsFull() {
        List<SymbolDefinition> symbols = IntStream.range(0, DoubtfulPositionTable.MAX_ROW_COUNT)
                .mapToObj(index -> new SymbolDefinition("S" + index, 20, 1, 1, 5000))
                .toList();
        fixture.applyCommand(new Command.ApplySymbols(symbols));
        loadPosition(6);
        symbols.forEach(symbol -> scenario.reportExecution(
                buy(1, 1, 20).withNames("MAIN", symbol.symbol()), FIRST_DAY, EventType.BUSTED));
        assertThat(fixture.submitOrder(buy(1, 1, 20)).reason).isEqualTo(Reason.NONE);

        bustFill(4);

        assertThat(fixture.submitOrder(buy(2, 1, 20)).reason).isEqualTo(Reason.HALTED);
    }

    @Test
    void memberGroupReservesABustThatItsHomeGroupMayHaveLoaded() {
        GroupsFixture groups = new GroupsFixture();
        groups.setLimit(MAX_LONG_POSITION, LIMIT);
        EngineFixture member = groups.getGroup(2);
        TestOrder order = buy(1, 10, 20);
        groups.submitOrder(2, order);
        member.getVenue(1).confirmRequests();
        member.getVenue(1).fillOrder(order, 10, 20);
        groups.applyCommand(new Command.CloseDay());
        groups.getGroups()
                .forEach(group -> IntStream.rangeClosed(1, 4)
                        .forEach(venueId -> group.getVenue(venueId).confirmRequests()));
        groups.applyCommand(new Command.OpenDay(FIRST_DAY + 1));
        groups.getGroups().forEach(EngineFixture::logOnStrategies);
        groups.getGroup(GroupsFixture.HOME)
                .applyCommand(new Command.LoadPositions(List.of(new OpeningPosition("MAIN", "XYZ", -4))));
        member.applyCommand(new Command.DerivedLoad(new Command.LoadPositions(List.of()), 1));

        member.applyEntry(member.getVenue(1)
                .prepareFill(order, 4, 20)
                .type(EventType.BUSTED)
                .tradingDay(FIRST_DAY));
        groups.exchangeMessages();

        assertThat(groups.submitOrder(GroupsFixture.HOME, buy(1, LIMIT - 5, 20)).reason)
                .isEqualTo(Reason.POSITION_LIMIT);
        assertThat(groups.submitOrder(GroupsFixture.HOME, buy(2, LIMIT - 6, 20)).reason)
                .isEqualTo(Reason.NONE);
    }

    private void assertPositionRange(long lowestPosition, long highestPosition) {
        assertThat(List.of(
                        fixture.submitOrder(buy(11, LIMIT - highestPosition + 1, 20)).reason,
                        fixture.submitOrder(buy(12, LIMIT - highestPosition, 20)).reason,
                        fixture.submitOrder(sell(13, LIMIT + lowestPosition + 1, 20)).reason,
                        fixture.submitOrder(sell(14, LIMIT + lowestPosition, 20)).reason))
                .containsExactly(Reason.POSITION_LIMIT, Reason.NONE, Reason.POSITION_LIMIT, Reason.NONE);
    }

    private void loadPosition(long position) {
        fixture.applyCommand(new Command.LoadPositions(List.of(new OpeningPosition("MAIN", "XYZ", position))));
    }

    private void bustFill(long quantity) {
        scenario.reportExecution(buy(1, quantity, 20), FIRST_DAY, EventType.BUSTED);
    }
}
