package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.FIRST_DAY;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.ImportOutcome.Status;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.state.CutoffTable;
import com.rakestone.engine.state.LateExecutionTable;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolTerms;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A buy has filled in the executions 71 to 74, of 1 to 4, and its day has closed. Times are in seconds after that. */
class PositionCutoffTest {
    private static final long LIMIT = 200;
    private static final long SECOND_NS = 1_000_000_000;
    private static final int NO_TIME = Integer.MIN_VALUE;

    private final ReportingVenue venue = new ReportingVenue();
    private final EngineFixture fixture = venue.fixture;
    private long closeTimeNs;

    @BeforeEach
    void fillBuyAndCloseDay() {
        fixture.setLimit(LimitType.MAX_LONG_POSITION, LIMIT);
        fixture.setLimit(LimitType.MAX_SHORT_POSITION, LIMIT);
        venue.openOrder(1, 10);
        IntStream.rangeClosed(1, 4)
                .forEach(quantity -> venue.link.receiveExecution(InboundType.FILLED, 1, 70 + quantity, 0, quantity));
        closeDay();
        closeTimeNs = fixture.wallClockNs;
        fixture.advanceTime(100 * SECOND_NS);
    }

    /** The file may also have a trade that did not pass the gateway, whose quantity may equal the bust's. */
    @ParameterizedTest
    @CsvSource({"6, 10, 6", "106, 10, 106", "10, 11, 6", "6, 11, 2", "110, 11, 106"})
    void limitsCountABustExactlyOnce(long loadedPosition, int bustTime, long expectedPosition) {
        openDay(FIRST_DAY + 1);
        loadPosition(loadedPosition, 10, true);

        bustFill(74, bustTime);

        assertLimitsCount(expectedPosition);
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void positionIsIndependentOfTheOrderOfReportsLoadsAndRolls(int seed) {
        Random random = new Random(seed);
        List<Integer> bustTimes = random.ints(4, 1, 20).boxed().toList();
        List<Runnable> steps = new ArrayList<>();
        IntStream.range(0, 4).forEach(index -> steps.add(() -> bustFill(71 + index, bustTimes.get(index))));
        int[] lastCutoff = new int[1];
        steps.addAll(Collections.nCopies(2, () -> {
            lastCutoff[0] = random.nextInt(21);
            loadPosition(100, lastCutoff[0], random.nextBoolean());
        }));
        steps.add(() -> openDay(FIRST_DAY + 1));
        Collections.shuffle(steps, random);

        steps.forEach(Runnable::run);

        assertLimitsCount(100
                - IntStream.range(0, 4)
                        .filter(index -> bustTimes.get(index) > lastCutoff[0])
                        .map(index -> index + 1)
                        .sum());
    }

    static IntStream streamSeeds() {
        return IntStream.range(0, 40);
    }

    @Test
    void loadWithoutACutoffIncludesExactlyTheBookedExecutions() {
        bustFill(71, 10);
        openDay(FIRST_DAY + 1);
        fixture.applyCommand(new Command.LoadPositions(List.of(new OpeningPosition("MAIN", "XYZ", 9))));

        bustFill(74, 10);

        assertLimitsCount(5);
    }

    @Test
    void partialLoadLeavesTheOtherPositionsWithoutACutoff() {
        openDay(FIRST_DAY + 1);
        fixture.applyCommand(createLoad(List.of(new OpeningPosition("OTHER", "ABC", 5)), 20, false));

        bustFill(74, 10);

        assertLimitsCount(6);
    }

    @Test
    void adjustmentKeepsTheCutoff() {
        openDay(FIRST_DAY + 1);
        loadPosition(6, 20, true);
        fixture.applyCommand(new Command.LoadCurrentPositions(
                List.of(new Command.CurrentPosition(new OpeningPosition("MAIN", "XYZ", 56), 0, false)), FIRST_DAY + 1));

        bustFill(74, 10);
        bustFill(71, 30);

        assertLimitsCount(55);
    }

    @ParameterizedTest
    @CsvSource({"10, 7", "30, 4"})
    void bothPartsOfACorrectionAreOnOneSideOfTheCutoff(int time, long expectedPosition) {
        openDay(FIRST_DAY + 1);
        loadPosition(7, 20, true);

        sendExecution(InboundType.CORRECTED, 1, 90, 74, 1, time);

        assertLimitsCount(expectedPosition);
    }

    /** The venue's clock is behind, so that the fill seems to precede the cutoff. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fillOfAnOrderFromAfterTheLoadIsAlwaysAdded(boolean isReopened) {
        loadPosition(6, 20, true);
        continueDay(isReopened ? new Command.ReopenDay(FIRST_DAY) : new Command.OpenDay(FIRST_DAY + 1));
        venue.link.tradingDay = fixture.getState().group.getTradingDay();
        venue.openOrder(2, 5);

        sendExecution(InboundType.FILLED, 2, 80, 0, 5, 10);

        assertLimitsCount(11);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, -1})
    void dayThatContinuesKeepsTheCutoffOfItsClosingLoad(int correction) {
        loadPosition(6, 20, true);
        continueDay(
                correction == 0
                        ? new Command.ReopenDay(FIRST_DAY)
                        : new Command.CorrectDay(FIRST_DAY + correction, true));

        bustFill(74, 10);
        bustFill(71, 30);

        assertLimitsCount(5);
    }

    @Test
    void openingLoadIncludesNoExecutionOfItsOwnDay() {
        openDay(FIRST_DAY + 1);
        venue.link.tradingDay = FIRST_DAY + 1;
        venue.openOrder(1, 5);
        sendExecution(InboundType.FILLED, 1, 80, 0, 5, 10);
        loadPosition(6, 20, true);
        closeDay();
        openDay(FIRST_DAY + 2);

        bustFill(80, 11);

        assertLimitsCount(6);
    }

    @Test
    void executionWithoutATimeIsAddedAndNamedInAnAlarm() {
        loadPosition(6, 20, true);

        bustFill(74, NO_TIME);

        assertThat(getPosition()).isEqualTo(2);
        assertThat(fixture.engine.getSummary().alarms())
                .extracting(Alarm::detail)
                .anyMatch(text -> text.contains("executionId 74 has no time"));
    }

    @Test
    @ExpectedToFail(value = "only the venue knows when it made the bust", withExceptions = AssertionError.class)
    void bustWithoutATimeThatALoadIncludesIsCountedOnce() {
        loadPosition(6, 20, true);

        bustFill(74, NO_TIME);

        assertThat(getPosition()).isEqualTo(6);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cutoffBeforeTheLastFillIsRefused(boolean isRolled) {
        if (isRolled) {
            openDay(FIRST_DAY + 1);
        }

        assertRefusal(createLoad(-60), "may precede executions");
    }

    @Test
    void cutoffBeforeTheBookingOfAnExecutionWithoutATimeIsRefused() {
        bustFill(74, NO_TIME);

        assertThat(fixture.sendCommand(new Command.QueryLaterExecutions(toTimeNs(99)))
                        .detail())
                .contains("may precede executions");
    }

    @Test
    void cutoffBeforeAnEvictedExecutionIsRefused() {
        for (int index = 0; index <= LateExecutionTable.MAX_ROW_COUNT / 2; index++) {
            sendExecution(InboundType.CORRECTED, 1, 75 + index, 74 + index, 4, index == 0 ? 10 : 30);
        }

        assertRefusal(createLoad(9), "may precede executions");
        loadPosition(100, 10, true);
        assertThat(getPosition()).isEqualTo(100);
    }

    @Test
    void cutoffBeforeAnExecutionInAFormerScaleIsRefused() {
        IntStream.rangeClosed(71, 74).forEach(executionId -> bustFill(executionId, 30));
        openDay(FIRST_DAY + 1);
        SymbolTerms terms = new SymbolTerms(new Scale(4, 3), false, 0, List.of());
        fixture.applyCommand(
                new Command.ApplySymbols(List.of(new SymbolDefinition("XYZ", 20, 1, 1, 5000).withTerms(terms))));
        assertRefusal(createLoad(29), "may precede executions");
        assertThat(queryLaterExecutions(toTimeNs(30)).changes()).isEmpty();
    }

    @Test
    void alarmHasTheQuantityInTheSymbolsDecimals() {
        IntStream.rangeClosed(71, 74).forEach(executionId -> bustFill(executionId, 30));
        openDay(FIRST_DAY + 1);
        venue.link.tradingDay = FIRST_DAY + 1;
        Scale scale = new Scale(4, 3);
        fixture.applyCommand(new Command.ApplySymbols(
                List.of(new SymbolDefinition("XYZ", 20, 1, 1, 5000).withTerms(SymbolTerms.ofScale(scale)))));
        fixture.applyFrame(EngineFixture.encodeOrder(
                fixture.prepareOrder(TestOrder.buy(2, 2000, 20)), OrderInstructions.NONE.withScale(scale)));
        venue.takeRequests();
        venue.link.receive(InboundType.ACCEPTED, 2);
        venue.link.receive(InboundType.CANCELED, 2);
        closeDay();
        loadPosition(0, 40, true);

        sendExecution(InboundType.FILLED, 2, 75, 0, 2, 35);

        assertThat(fixture.engine.getSummary().alarms())
                .extracting(Alarm::detail)
                .anyMatch(text -> text.contains("precedes the cutoff") && text.endsWith("in XYZ by 2"));
    }

    @Test
    void cutoffInTheFutureIsRefused() {
        assertRefusal(createLoad(200), "is not in the past");
    }

    @Test
    void loadIsRefusedIfAnExecutionFollowsItsQuery() {
        Command load = createLoad(20);
        bustFill(74, 30);

        assertRefusal(load, "repeat the load");
    }

    @Test
    void completeLoadFreesTheCutoffsOfPartialLoads() {
        List<SymbolDefinition> symbols = IntStream.range(0, CutoffTable.MAX_ROW_COUNT)
                .mapToObj(index -> new SymbolDefinition("S" + index, 20, 1, 1, 5000))
                .toList();
        fixture.applyCommand(new Command.ApplySymbols(symbols));
        fixture.applyCommand(createLoad(
                symbols.stream()
                        .map(row -> new OpeningPosition("OTHER", row.symbol(), 0))
                        .toList(),
                10,
                false));
        assertRefusal(createLoad(10), "load all positions");

        loadPosition(6, 10, true);

        fixture.applyCommand(createLoad(10));
    }

    @ParameterizedTest
    @CsvSource({"10, BOOKED, 6", "30, BOOKED, 2", NO_TIME + ", TIME_UNKNOWN, 6"})
    void importComparesTheStatementsTimeWithTheCutoff(int time, Status expectedStatus, long expectedPosition) {
        loadPosition(6, 20, true);

        assertThat(new Importer(fixture)
                        .importRows(new Command.ImportedExecution(FIRST_DAY, 1, 1, "74", true, 4, 20, toTimeNs(time))))
                .containsExactly(expectedStatus);

        assertThat(getPosition()).isEqualTo(expectedPosition);
    }

    @Test
    void importOfABustNeedsTheTimeOfItsFill() {
        loadPosition(6, 20, true);

        assertThat(new Importer(fixture)
                        .importRows(new Command.ImportedExecution(FIRST_DAY, 1, 1, "99", true, 4, 20, toTimeNs(30))))
                .containsExactly(Status.TIME_UNKNOWN);
    }

    private void assertRefusal(Command load, String expectedDetail) {
        long position = getPosition();
        assertThat(fixture.sendCommand(load).detail()).contains(expectedDetail);
        assertThat(getPosition()).isEqualTo(position);
    }

    private void assertLimitsCount(long position) {
        assertThat(getPosition()).isEqualTo(position);
        assertThat(List.of(
                        fixture.submitOrder(buy(11, LIMIT - position + 1, 20).withVenue(2)).reason,
                        fixture.submitOrder(buy(12, LIMIT - position, 20).withVenue(2)).reason,
                        fixture.submitOrder(sell(13, LIMIT + position + 1, 21).withVenue(2)).reason,
                        fixture.submitOrder(sell(14, LIMIT + position, 21).withVenue(2)).reason))
                .containsExactly(Reason.POSITION_LIMIT, Reason.NONE, Reason.POSITION_LIMIT, Reason.NONE);
    }

    /** Adds the later executions, as the client does. */
    private void loadPosition(long quantity, int cutoffTime, boolean isComplete) {
        long laterQuantity = queryLaterExecutions(toTimeNs(cutoffTime)).changes().stream()
                .mapToLong(OpeningPosition::position)
                .sum();
        fixture.applyCommand(createLoad(
                List.of(new OpeningPosition("MAIN", "XYZ", quantity + laterQuantity)), cutoffTime, isComplete));
    }

    private Command createLoad(int cutoffTime) {
        return createLoad(List.of(new OpeningPosition("MAIN", "XYZ", 100)), cutoffTime, false);
    }

    private Command createLoad(List<OpeningPosition> positions, int cutoffTime, boolean isComplete) {
        return new Command.LoadPositionsAsOf(
                positions,
                List.of(),
                0,
                fixture.getState().getDayState() == EngineSummary.DayState.CLOSED,
                new Command.Cutoff(toTimeNs(cutoffTime), queryLaterExecutions(0).journalIndex(), isComplete));
    }

    private ResultData.LaterExecutions queryLaterExecutions(long cutoffNs) {
        return (ResultData.LaterExecutions)
                fixture.applyCommand(new Command.QueryLaterExecutions(cutoffNs)).data();
    }

    private void bustFill(long executionId, int time) {
        sendExecution(InboundType.BUSTED, 1, executionId + 100, executionId, 0, time);
    }

    private void sendExecution(
            InboundType type, long orderId, long executionId, long referencedId, long quantity, int time) {
        venue.link.receive(
                type,
                orderId,
                venue.setTerms(executionId, referencedId, quantity)
                        .andThen(message -> message.transactTimeNs = toTimeNs(time)));
    }

    private long toTimeNs(int time) {
        return time == NO_TIME ? 0 : closeTimeNs + time * SECOND_NS;
    }

    private void closeDay() {
        fixture.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(2, 4).forEach(venueId -> fixture.getVenue(venueId).confirmRequests());
        venue.link.fireTimer(0);
    }

    private void openDay(int tradingDay) {
        continueDay(new Command.OpenDay(tradingDay));
    }

    private void continueDay(Command command) {
        fixture.applyCommand(command);
        fixture.logOnStrategies();
    }

    private long getPosition() {
        return fixture.getExposure().positions().stream()
                .filter(row -> row.symbol().equals("XYZ"))
                .mapToLong(ResultData.PositionExposure::position)
                .sum();
    }
}
