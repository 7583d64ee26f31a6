package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ExecutionLookup;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.InvalidOrders;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.OuchReport;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ExecutionLookupEntryEncoder;
import com.rakestone.protocol.sbe.OuchControlType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OuchOrderTest {
    private final EngineFixture fixture = new EngineFixture();
    private final OuchLink link = new OuchLink(fixture, 1).open(1);

    @Test
    void requestsNameTheirPredecessorsBeforeThoseAreAnswered() {
        fixture.submitOrder(buy(7, 100, 20));
        fixture.replaceOrder(buy(8, 200, 21), 7);
        fixture.replaceOrder(buy(9, 50, 21), 8);
        fixture.cancelOrder(10, 9);

        assertThat(link.takeRequests())
                .containsExactly("1 NEW 7", "2 REPLACE 8 of 1", "3 REPLACE 9 of 2", "CANCEL of 3");
        assertThat(link.accept(1, buy(7, 100, 20))).containsExactly("ACCEPTED 7");
        assertThat(fixture.output
                        .events
                        .get(fixture.output.events.size() - 1)
                        .venueDetails
                        .getOrderId())
                .isEqualTo("77");
        assertThat(link.execute(1, 30, 20, 5)).containsExactly("FILLED 7 30");
        assertThat(link.confirmReplace(1, 2, buy(8, 170, 21))).containsExactly("REPLACED 8 200");
        assertThat(link.confirmReplace(2, 3, buy(9, 20, 21))).containsExactly("REPLACED 9 50");
        assertThat(link.cancel(3, 20, Reason.CANCEL_REQUESTED)).containsExactly("CANCELED 9 20 CANCEL_REQUESTED");
        assertSettled();
    }

    @Test
    void lateCancelAndReplaceAreRejectedWhenTheOrderFills() {
        openOrder(1, buy(7, 100, 20));
        fixture.replaceOrder(buy(8, 200, 20), 7);
        fixture.cancelOrder(9, 8);

        assertThat(link.execute(1, 100, 20, 5))
                .containsExactly("FILLED 7 100", "REPLACE_REJECTED 8 TOO_LATE", "CANCEL_REJECTED 9 TOO_LATE");
        assertSettled();
    }

    @Test
    void invalidReplaceCancelsItsOrder() {
        openOrder(1, buy(7, 100, 20));
        fixture.replaceOrder(buy(8, 200, 20), 7);

        assertThat(link.cancel(1, 100, Reason.VENUE_UNSOLICITED))
                .containsExactly("CANCELED 7 100 VENUE_UNSOLICITED", "REPLACE_REJECTED 8 TOO_LATE");
        assertSettled();
    }

    @Test
    void cancelBehindARejectedReplaceIsSentAgainWithTheLiveNumber() {
        openOrder(1, buy(7, 100, 20));
        fixture.replaceOrder(buy(8, 200, 20), 7);
        fixture.replaceOrder(buy(9, 300, 20), 8);
        fixture.cancelOrder(10, 9);
        link.takeRequests();

        assertThat(link.reject(2, 8))
                .containsExactly("REPLACE_REJECTED 8 VENUE_REJECTED", "REPLACE_REJECTED 9 VENUE_REJECTED");
        assertThat(link.takeRequests()).containsExactly("CANCEL of 1");
        assertThat(link.cancel(1, 100, Reason.CANCEL_REQUESTED)).containsExactly("CANCELED 7 100 CANCEL_REQUESTED");
        assertSettled();
    }

    @Test
    void withheldOrderStaysReservedUntilTheVenueConsumesAHigherNumber() {
        fixture.submitOrder(buy(7, 100, 20));
        fixture.advanceTime(4 * EngineFixture.SECOND_NS);
        fixture.failOver();
        link.open(1);
        fixture.submitOrder(buy(8, 10, 20));

        assertThat(link.takeRequests()).containsExactly("1 NEW 7 withheld", "2 NEW 8");
        assertThat(link.fireTimer()).isEmpty();
        assertThat(getWorkingNotional()).isEqualTo(2200);
        assertThat(link.accept(2, buy(8, 10, 20))).containsExactly("CANCELED 7 100 SEND_DEADLINE", "ACCEPTED 8");
        assertThat(getWorkingNotional()).isEqualTo(200);
    }

    @Test
    void deposedPrimaryCanDeliverAWithheldOrderBeforeItsVoid() {
        fixture.submitOrder(buy(7, 100, 20));
        fixture.submitOrder(buy(8, 10, 20));
        fixture.advanceTime(4 * EngineFixture.SECOND_NS);

        assertThat(link.accept(1, buy(7, 100, 20))).containsExactly("ACCEPTED 7");
        assertThat(link.reject(2, OuchReport.VOID_ID)).containsExactly("CANCELED 8 10 SEND_DEADLINE");
        assertThat(getWorkingNotional()).isEqualTo(2000);
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    @Test
    void queryResponseProvesNoOrderUnsent() {
        fixture.submitOrder(buy(7, 100, 20));

        assertThat(link.receive(OuchReport.QUERY_RESPONSE, 2)).isEmpty();
        assertThat(link.accept(1, buy(7, 100, 20))).containsExactly("ACCEPTED 7");
    }

    @Test
    void decrementLeavesTheOrderOpenAndCountsInItsNextReplace() {
        openOrder(1, buy(7, 100, 20));

        assertThat(link.cancel(1, 30, Reason.VENUE_UNSOLICITED)).containsExactly("REPLACED 7 70");
        assertThat(getWorkingNotional()).isEqualTo(1400);
        fixture.replaceOrder(buy(8, 100, 20), 7);
        assertThat(link.confirmReplace(1, 2, buy(8, 70, 20))).containsExactly("REPLACED 8 100", "REPLACED 8 70");
        assertThat(link.execute(2, 70, 20, 5)).containsExactly("FILLED 8 70");
        assertSettled();
    }

    @Test
    void deadStateEndsTheOrderWithoutACanceled() {
        fixture.submitOrder(buy(7, 100, 20));
        fixture.cancelOrder(8, 7);

        assertThat(link.receive(OuchReport.ACCEPTED, 1, report -> {
                    OuchLink.setTerms(report, buy(7, 100, 20));
                    report.code = OuchReport.DEAD;
                }))
                .containsExactly("ACCEPTED 7", "CANCELED 7 100 VENUE_UNSOLICITED", "CANCEL_REJECTED 8 TOO_LATE");
        assertSettled();
    }

    @Test
    void betterPriceKeepsTheReservationAndAWorseOneIsABreak() {
        fixture.submitOrder(buy(7, 100, 20));
        link.accept(1, buy(7, 100, 19));
        link.receive(OuchReport.PRIORITY_UPDATE, 1, report -> report.price = 20);
        assertThat(getWorkingNotional()).isEqualTo(2000);
        assertThat(fixture.getActiveAlarms()).isEmpty();

        link.takeRequests();
        link.receive(OuchReport.PRIORITY_UPDATE, 1, report -> report.price = 21);
        assertThat(getWorkingNotional()).isEqualTo(2100);
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.VENUE_BREAK);
        assertThat(link.takeRequests()).containsExactly("CANCEL of 1");
    }

    @Test
    void pendingCancelKeepsTheReservationAndOutlastsLaterAnswers() {
        openOrder(1, buy(7, 100, 20));
        fixture.cancelOrder(8, 7);

        assertThat(link.receive(OuchReport.CANCEL_PENDING, 1)).isEmpty();
        openOrder(3, buy(9, 1, 20));
        assertThat(getWorkingNotional()).isEqualTo(2020);
        assertThat(link.cancel(1, 100, Reason.CANCEL_REQUESTED)).containsExactly("CANCELED 7 100 CANCEL_REQUESTED");
    }

    @Test
    void brokenTradeTakesTheTermsOfItsOwnSide() {
        openOrder(1, buy(7, 30, 20));
        openOrder(2, sell(8, 30, 20));
        link.execute(1, 30, 20, 5);
        link.execute(2, 30, 20, 5);

        assertThat(link.breakTrade(2, 8, 5)).containsExactly("BUSTED 8 30");
        assertThat(link.breakTrade(2, 8, 5)).isEmpty();
        assertThat(fixture.getExposure().filledNotional()).isEqualTo(600);
        assertThat(fixture.getState()
                        .positions
                        .get(fixture.getState().positions.findRow(0, 0), PositionTable.NET_QUANTITY))
                .isEqualTo(30);
    }

    /** The cancel has no number before the end of the replay, so the order keeps its row after its end. */
    @Test
    void brokenTradeOfAnEndedOrderWithAnUnansweredRequestHasTheIdThatExecuted() {
        openOrder(1, buy(7, 60, 20));
        link.execute(1, 30, 20, 5);
        fixture.replaceOrder(buy(8, 60, 21), 7);
        link.takeRequests();
        link.confirmReplace(1, 2, buy(8, 30, 21));
        link.applyControl(OuchControlType.DISCONNECT);
        fixture.cancelOrder(9, 8);
        link.logIn();
        link.execute(2, 30, 21, 6);

        assertThat(fixture.getState().orders.findRow(1, 7)).isNotZero();
        assertThat(link.breakTrade(1, 7, 5)).containsExactly("BUSTED 7 30");
    }

    @Test
    void brokenTradeOfAnEvictedFillWaitsForItsLookup() {
        openOrder(1, buy(7, 30, 20));
        link.execute(1, 30, 20, 5);
        ((KeyedTable) fixture.getTable("recent_executions")).deleteAllRows();

        assertThat(link.breakTrade(1, 7, 5)).isEmpty();
        ExecutionLookup lookup = fixture.engine.getBustLookups().listLookups().get(0);
        assertThat(List.of(lookup.message().clientOrderId, lookup.message().referencedExecutionId))
                .containsExactly(7L, 5L);
        fixture.body.setMemory(0, ExecutionLookupEntryEncoder.BLOCK_LENGTH, (byte) 0);
        List<Event> events = fixture.applyEntry(new ExecutionLookupEntryEncoder()
                .wrap(fixture.body, 0)
                .number(lookup.number())
                .strategyId(1)
                .orderId(7)
                .orderKey(OrderKeys.packKey(0, 0, Side.BUY))
                .latestExecutionId(5)
                .latestQuantity(30)
                .latestPrice(20));

        assertThat(OuchLink.describeEvents(events)).containsExactly("BUSTED 7 30");
        assertThat(fixture.getExposure().filledNotional()).isZero();
        assertThat(fixture.engine.getBustLookups().isEmpty()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"NINECHARS, 100, 20, 30", "XYZ, 1000000, 20, 31", "DEAR, 100, 2000000000, 32"})
    void inexpressibleOrderIsDeniedOnlyAtAnOuchVenue(String symbol, long quantity, long price, int cause) {
        fixture.applyCommand(new Command.ApplySymbols(List.of(new SymbolDefinition(symbol, price, 1, 1, 5000))));
        TestOrder order = buy(7, quantity, price).withNames("MAIN", symbol);

        Event denial = fixture.submitOrder(order);

        assertThat(denial.reason).isEqualTo(Reason.INVALID_ORDER);
        assertThat(denial.usedAmount).isEqualTo(cause);
        assertThat(InvalidOrders.describeCause(denial)).startsWith("OUCH needs");
        assertThat(fixture.submitOrder(buy(8, quantity, price)
                                .withNames("MAIN", symbol)
                                .withVenue(2))
                        .type)
                .isEqualTo(EventType.ACKED);
    }

    @Test
    void inexpressibleReplaceIsDeniedBecauseItWouldCancelItsOrder() {
        openOrder(1, buy(7, 100, 20));

        assertThat(fixture.replaceOrder(buy(8, 1_000_000, 20), 7).usedAmount)
                .isEqualTo(InvalidOrders.INEXPRESSIBLE_QUANTITY);
    }

    @Test
    void snapshotKeepsTheIndexOfUserRefNums() throws IOException {
        LongStream.rangeClosed(1, 100).forEach(id -> openOrder(id, buy(id, 1, 20)));
        DiscardingOutput output = new DiscardingOutput();
        Engine copy = new Engine(Capacities.MINIMAL, output, output);
        copy.loadSnapshot(new ByteArrayInputStream(Snapshots.takeSnapshot(fixture.engine)));
        int entryCount = fixture.journal.size();
        LongStream.rangeClosed(1, 100).forEach(id -> link.execute(id, 1, 20, id));
        fixture.journal.subList(entryCount, fixture.journal.size()).forEach(entry -> entry.applyAsBatch(copy));

        assertThat(copy.getSummary().openOrderCount()).isZero();
        assertThat(copy.getDigest()).isEqualTo(fixture.engine.getDigest());
    }

    private void openOrder(long userRefNum, TestOrder order) {
        fixture.submitOrder(order);
        assertThat(link.accept(userRefNum, order)).containsExactly("ACCEPTED " + order.id());
    }

    private long getWorkingNotional() {
        return fixture.getExposure().workingNotional();
    }

    private void assertSettled() {
        assertThat(getWorkingNotional()).isZero();
        assertThat(fixture.getState().orders.size()).isZero();
        assertThat(fixture.getState().requests.isEmpty()).isTrue();
        assertThat(fixture.getTable("ouch_orders").getDigest()).isZero();
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }
}
