package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.FIRST_DAY;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.sbe.EventType;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A buy of 10 fills, the day closes, and a position load precedes the buy's busts. */
class LateExecutionTest {
    private DayScenario scenario = new DayScenario();

    @Test
    void bustThatALoadedPositionIncludesIsCountedOnce() {
        scenario = new DayScenario();
        loadOpeningPosition(6);

        bustFill(4);

        assertThat(getPosition()).isEqualTo(6);
    }

    @ParameterizedTest
    @CsvSource({"10, 4, 6", "110, 4, 106", "6, 3, 3"})
    void bustThatDiffersFromTheLoadsChangeIsAdded(long loadedPosition, long bustedQuantity, long expectedPosition) {
        loadOpeningPosition(loadedPosition);

        bustFill(bustedQuantity);

        assertThat(getPosition()).isEqualTo(expectedPosition);
    }

    @Test
    void changeIsExplainedOnceByTheSumOfTheBusts() {
        loadOpeningPosition(6);

        bustFill(1);
        bustFill(3);
        assertThat(getPosition()).isEqualTo(6);
        bustFill(4);
        assertThat(getPosition()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void closingPositionIncludesABustOfItsDay(boolean isRolled) {
        loadClosingPosition(6);
        if (isRolled) {
            scenario.fixture.applyCommand(new Command.OpenDay(FIRST_DAY + 1));
        }

        bustFill(4);

        assertThat(getPosition()).isEqualTo(6);
    }

    @Test
    void fillOfAReopenedDayIsAddedToAClosingPosition() {
        loadClosingPosition(20);
        scenario.fixture.applyCommand(new Command.ReopenDay(FIRST_DAY));

        fillBuy(2);

        assertThat(getPosition()).isEqualTo(30);
    }

    @Test
    void transferredBustThatALoadedPositionIncludesIsCountedOnce() {
        loadOpeningPosition(6);

        scenario.fixture.applyCommand(new Command.AdjustPosition(new OpeningPosition("MAIN", "XYZ", -4)));

        assertThat(getPosition()).isEqualTo(6);
    }

    @Test
    void bustThatALoadBeforeTheMoveIncludesTransfersNoChange() {
        loadClosingPosition(6);
        scenario.fixture.applyCommand(new Command.ApplyTopology(MovedEventTest.createTopologyWithoutMain()));

        bustFill(4);

        ResultData state =
                scenario.fixture.applyCommand(new Command.QueryGroupState()).data();
        assertThat(((ResultData.GroupState) state).movedExecutions())
                .extracting(execution -> execution.change().position())
                .containsExactly(-4L, 4L);
    }

    @Test
    void eveningAndMorningLoadsEachIncludeABust() {
        loadClosingPosition(6);
        scenario.fixture.applyCommand(new Command.OpenDay(FIRST_DAY + 3));
        scenario.fixture.applyCommand(new Command.LoadPositions(List.of(new OpeningPosition("MAIN", "XYZ", 5))));

        bustFill(4);
        bustFill(1);

        assertThat(getPosition()).isEqualTo(5);
    }

    /** The file has the bust of 4, and a buy of 100 that did not pass the gateway. */
    @Test
    @ExpectedToFail(value = "a file does not say which executions it includes", withExceptions = AssertionError.class)
    void bustThatALoadIncludesBesideAnotherChangeIsCountedOnce() {
        loadOpeningPosition(106);

        bustFill(4);

        assertThat(getPosition()).isEqualTo(106);
    }

    /** The file has a sale of 4 that did not pass the gateway, and lacks the bust. */
    @Test
    @ExpectedToFail(value = "a file does not say which executions it includes", withExceptions = AssertionError.class)
    void bustThatEqualsAnUnrelatedChangeIsAdded() {
        loadOpeningPosition(6);

        bustFill(4);

        assertThat(getPosition()).isEqualTo(2);
    }

    @Test
    @ExpectedToFail(
            value = "a member group does not know the change that its home group has loaded",
            withExceptions = AssertionError.class)
    void bustInAMemberGroupThatALoadIncludesIsCountedOnce() {
        GroupsFixture groups = new GroupsFixture();
        FakeVenue venue = groups.getGroup(2).getVenue(1);
        TestOrder order = buy(1, 10, 20);
        groups.submitOrder(2, order);
        venue.confirmRequests();
        venue.fillOrder(order, 10, 20);
        groups.applyCommand(new Command.CloseDay());
        groups.getGroups()
                .forEach(group -> IntStream.rangeClosed(1, 4)
                        .forEach(venueId -> group.getVenue(venueId).confirmRequests()));
        groups.applyCommand(new Command.OpenDay(FIRST_DAY + 1));
        // For a file of 6, the member keeps its 10 and the home group books the rest.
        groups.getGroup(GroupsFixture.HOME)
                .applyCommand(new Command.LoadPositions(List.of(new OpeningPosition("MAIN", "XYZ", -4))));

        groups.getGroup(2)
                .applyEntry(
                        venue.prepareFill(order, 4, 20).type(EventType.BUSTED).tradingDay(FIRST_DAY));
        groups.exchangeMessages();

        assertThat(groups.getGroups().stream()
                        .flatMap(group -> group.getExposure().positions().stream())
                        .mapToLong(row -> row.position())
                        .sum())
                .as("the firm-wide position")
                .isEqualTo(6);
    }

    private void loadOpeningPosition(long position) {
        fillBuy(1);
        scenario.rollDay(FIRST_DAY + 1);
        scenario.fixture.applyCommand(new Command.LoadPositions(List.of(new OpeningPosition("MAIN", "XYZ", position))));
    }

    private void loadClosingPosition(long position) {
        fillBuy(1);
        scenario.closeDay();
        scenario.fixture.applyCommand(
                new Command.LoadClosingPositions(List.of(new OpeningPosition("MAIN", "XYZ", position)), FIRST_DAY));
    }

    private void fillBuy(long clientOrderId) {
        scenario.fixture.getVenue(1).fillOrder(scenario.fixture.openOrder(buy(clientOrderId, 10, 20)), 10, 20);
    }

    private void bustFill(long quantity) {
        scenario.reportExecution(buy(1, quantity, 20), FIRST_DAY, EventType.BUSTED);
    }

    private long getPosition() {
        return scenario.fixture.getExposure().positions().get(0).position();
    }
}
