package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.ImportOutcome;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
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

/** A FIX venue has filled order 1, and its reports are lost. */
class MissedFillTest {
    private final ReportingVenue venue = new ReportingVenue();
    private final EngineFixture fixture = venue.fixture;
    private final SequencedLink link = venue.link;

    @Test
    void statusFilledBooksNothingUntilTheVenueStatesCumQty() {
        venue.openOrder(1, 10);
        resyncAfterReset();

        assertThat(describeEvents(venue.rejectCancel(VenueOrderStatus.FILLED, Reason.TOO_LATE)))
                .isEmpty();
        assertThat(venue.getWorkingNotional()).isEqualTo(200);
        assertThat(venue.awaitStatusRequests()).isOne();

        assertThat(describeEvents(sendStatus(6, message -> message.averagePrice = 19)))
                .containsExactly("FILLED 1 6 at 19", "CANCELED 1 4 at 0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sellWithAnEarlierFillKeepsItsReservedNotional(boolean hasEnded) {
        fixture.submitOrder(TestOrder.sell(1, 10, 20));
        long reservedPrice = venue.getWorkingNotional() / 10;
        link.receive(InboundType.ACCEPTED, 1);
        link.receive(InboundType.FILLED, 1, venue.setTerms(71, 0, 1).andThen(fill -> fill.side = Side.SELL));
        resyncAfterReset();

        endOrder(1, 9, hasEnded, message -> message.averagePrice = 21);

        assertThat(reservedPrice).isGreaterThan(21);
        assertThat(fixture.getExposure().filledNotional()).isEqualTo(20 + 8 * reservedPrice);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void buyIsValuedAtTheHighestPriceOfItsUnansweredReplaces(boolean hasEnded) {
        venue.openOrder(1, 10);
        venue.sendFill(1, 71, 1, 1, 9);
        fixture.replaceOrder(TestOrder.buy(2, 10, 25), 1);
        resyncAfterReset();

        endOrder(2, 9, hasEnded, message -> {});

        assertThat(fixture.getExposure().filledNotional()).isEqualTo(20 + 8 * 25);
    }

    @Test
    void answerWithTheTermsOfAnUnansweredReplaceConfirmsIt() {
        venue.openOrder(1, 10);
        fixture.replaceOrder(TestOrder.buy(2, 20, 20), 1);
        resyncAfterReset();

        assertThat(describeEvents(endOrder(2, 15, false, message -> message.orderQuantity = 20)))
                .containsExactly("REPLACED 2 20 at 20", "FILLED 2 15 at 20", "CANCELED 2 5 at 0");
        assertThat(venue.getWorkingNotional()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void orderThatEndedWithUnreportedFillsStaysReservedUntilAStatement(boolean isDetached) {
        venue.openOrder(1, 10);
        fixture.cancelOrder(2, 1);
        endOrder(1, 4, false, message -> {});
        if (isDetached) {
            detachSession();
        }
        fixture.applyCommand(new Command.ResyncSessions(1));

        for (int count = 0; count < 4; count++) {
            venue.passTimeouts(1);
            venue.rejectCancel(VenueOrderStatus.CANCELED, Reason.TOO_LATE);
        }
        venue.passTimeouts(3);

        assertThat(describeEvents(fixture.output.events)).containsExactly("CANCELED 1 10 at 0");
        assertThat(venue.getWorkingNotional()).isEqualTo(200);
        assertThat(venue.settleExecutions()).isZero();
        assertThat(venue.getWorkingNotional()).isZero();
    }

    @Test
    void detachedOrderThatEndsWithUnreportedFillsStaysReserved() {
        venue.openOrder(1, 10);
        detachSession();
        link.fireTimer(200);

        endOrder(1, 4, false, message -> {});
        venue.passTimeouts(3);

        assertThat(describeEvents(fixture.output.events)).containsExactly("CANCELED 1 10 at 0");
        assertThat(venue.getWorkingNotional()).isEqualTo(200);
    }

    @Test
    void statementThatLacksARecoveredFillSettlesNothing() {
        venue.openOrder(1, 10);
        resyncAfterReset();
        endOrder(1, 9, false, message -> {});
        importFill(6, 0);

        assertThat(fixture.sendCommand(new Command.SettleExecutions(1, fixture.wallClockNs, false))
                        .detail())
                .contains("lacks quantity 3 of order 1", "--bust-recovered-fills");
        assertThat(getPosition()).isEqualTo(9);
    }

    @Test
    void statementBustsWhatItsRowsLeaveOfARecoveredFillBeforeItsCutoff() {
        venue.openOrder(1, 10);
        long earlierTimeNs = fixture.wallClockNs;
        fixture.advanceTime(1);
        resyncAfterReset();
        endOrder(1, 9, false, message -> {});
        importFill(6, 0);

        assertThat(fixture.applyCommand(new Command.SettleExecutions(1, earlierTimeNs, false))
                        .affectedCount())
                .isOne();
        assertThat(getPosition()).isEqualTo(9);

        assertThat(venue.settleExecutions()).isZero();
        assertThat(venue.settleExecutions()).isZero();
        assertThat(getPosition()).isEqualTo(6);
        assertThat(fixture.getExposure().filledNotional()).isEqualTo(6 * 20);

        resendFill(72, 3, 9, 0);
        assertThat(getPosition()).isEqualTo(9);
    }

    /** A fill of 4 precedes the cutoff, and the file includes it. The session may bust it afterwards. */
    @ParameterizedTest
    @CsvSource({
        // isLoadedFirst, isBusted, isResent
        "true, false, false",
        "true, false, true",
        "true, true, false",
        "true, true, true",
        "false, false, false",
        "false, false, true",
        "false, true, false",
        "false, true, true"
    })
    void recoveredFillCountsOnceWithALoadedPosition(boolean isLoadedFirst, boolean isBusted, boolean isResent) {
        venue.openOrder(1, 10);
        long fillTimeNs = fixture.wallClockNs;
        detachSession();
        if (isLoadedFirst) {
            loadPosition(4);
        }
        fixture.applyCommand(new Command.OpenDay(EngineFixture.FIRST_DAY + 1));
        link.resetPolicy = SequenceResetPolicy.VENUE_SCHEDULE;
        logOnWithNumberOne();
        logOnWithNumberOne();
        link.confirmSlots();
        link.fireTimer(200);
        endOrder(1, 4, false, message -> {});
        link.fireTimer(200);
        if (!isLoadedFirst) {
            loadPosition(4);
        }
        if (isBusted) {
            link.receive(
                    InboundType.BUSTED,
                    1,
                    venue.setTerms(81, 71, 4).andThen(bust -> bust.transactTimeNs = fixture.wallClockNs));
        }

        if (isResent) {
            resendFill(71, 4, 4, fillTimeNs);
        } else {
            importFill(4, fillTimeNs);
        }

        assertThat(describeEvents(fixture.output.events))
                .filteredOn(event -> event.startsWith("FILLED"))
                .hasSize(2);
        assertThat(getPosition()).isEqualTo(isBusted ? 0 : 4);
    }

    @Test
    void orderBeyondTheCapacityForRecoveredFillsStaysReserved() {
        int orderCount = 8193;
        IntStream.rangeClosed(1, orderCount).forEach(orderId -> {
            fixture.advanceTime(1_000_000);
            venue.openOrder(orderId, 2);
        });
        resyncAfterReset();

        IntStream.rangeClosed(1, orderCount).forEach(orderId -> endOrder(orderId, 1, false, message -> {}));

        assertThat(getPosition()).isEqualTo(orderCount - 1);
        assertThat(venue.getWorkingNotional()).isEqualTo(2 * 20);
    }

    private void resendFill(long executionId, long quantity, long cumulativeQuantity, long timeNs) {
        venue.sendReport(
                InboundType.FILLED,
                1,
                VenueOrderStatus.WORKING,
                cumulativeQuantity,
                10 - cumulativeQuantity,
                venue.setTerms(executionId, 0, quantity).andThen(fill -> {
                    fill.isPossibleResend = true;
                    fill.transactTimeNs = timeNs;
                }));
    }

    private void importFill(long quantity, long timeNs) {
        assertThat(new Importer(fixture)
                        .importRows(new Command.ImportedExecution(
                                EngineFixture.FIRST_DAY, 1, 1, "71", false, quantity, 20, timeNs)))
                .containsExactly(ImportOutcome.Status.BOOKED);
    }

    private void loadPosition(long quantity) {
        fixture.advanceTime(1000);
        long journalIndex = ((ResultData.LaterExecutions) fixture.applyCommand(new Command.QueryLaterExecutions(0))
                        .data())
                .journalIndex();
        fixture.applyCommand(new Command.LoadPositionsAsOf(
                List.of(new OpeningPosition("MAIN", "XYZ", quantity)),
                List.of(),
                0,
                fixture.getState().getDayState() == EngineSummary.DayState.CLOSED,
                new Command.Cutoff(fixture.wallClockNs, journalIndex, false)));
        fixture.advanceTime(1000);
    }

    private long getPosition() {
        return fixture.getExposure().positions().stream()
                .mapToLong(ResultData.PositionExposure::position)
                .sum();
    }

    private static List<String> describeEvents(List<Event> events) {
        return events.stream()
                .filter(event -> event.type != EventType.ACKED && event.quantity != 0)
                .map(event -> event.type + " " + event.clientOrderId + " " + event.quantity + " at " + event.price)
                .toList();
    }

    /** Answers the latest cancel, which names {@code versionId}. If the order {@code hasEnded}, its status follows a reject. */
    private List<Event> endOrder(
            long versionId, long cumulativeQuantity, boolean hasEnded, Consumer<InboundMessage> modifier) {
        if (hasEnded) {
            venue.rejectCancel(VenueOrderStatus.CANCELED, Reason.TOO_LATE);
            venue.rejectCancel(VenueOrderStatus.CANCELED, Reason.TOO_LATE);
            assertThat(venue.awaitStatusRequests()).isPositive();
            return sendStatus(cumulativeQuantity, modifier);
        }
        venue.takeRequests();
        return venue.sendReport(
                InboundType.CANCELED,
                versionId,
                VenueOrderStatus.CANCELED,
                cumulativeQuantity,
                0,
                modifier.andThen(message -> {
                    message.originalId.setId(link.tradingDay, 1, versionId);
                    message.requestId.setId(new FixOrderId());
                }));
    }

    private List<Event> sendStatus(long cumulativeQuantity, Consumer<InboundMessage> modifier) {
        return venue.sendReport(InboundType.STATUS, 1, VenueOrderStatus.FILLED, cumulativeQuantity, 0, modifier);
    }

    private void detachSession() {
        fixture.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(2, 4).forEach(venueId -> fixture.getVenue(venueId).confirmRequests());
        fixture.applyCommand(new Command.DetachSessions(1));
    }

    private void resyncAfterReset() {
        logOnWithNumberOne();
        fixture.applyCommand(new Command.ResyncSessions(1));
        logOnWithNumberOne();
        link.confirmSlots();
        link.fireTimer(200);
    }

    private void logOnWithNumberOne() {
        link.connect();
        link.nextInboundNumber = 1;
        link.receive(InboundType.LOGON, 0);
    }
}
