package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.ledger.RecentExecutionTable;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ExecutionLookupEntryEncoder;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Order 1 buys 100. No execution has an account or a symbol, as with a constant Account. */
class ExecutionByOrderTest {
    private static final long FILL_ID = 1001;

    private EngineFixture fixture;
    private SequencedLink link;

    @BeforeEach
    void openOrderInLatestVersion() {
        openOrder();
    }

    @Test
    void fillAfterCancelIsBookedToTheOrdersAccount() {
        openOrder();
        fixture.cancelOrder(2, 1);
        link.receive(InboundType.CANCELED, 1);

        receiveFill(1, FILL_ID, 40, message -> {});

        assertThat(getPosition()).isEqualTo(40);
        assertThat(hasBreak()).isFalse();
    }

    @Test
    void fillWithAnotherValidAccountIsBookedToTheOrdersAccount() {
        receiveFill(1, FILL_ID, 40, message -> message.accountId = 1);

        assertBooked(40);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -5})
    void fillAtAPriceThatIsNotPositiveIsBookedOnceAndCanBeBusted(long price) {
        assertThat(receiveFill(1, FILL_ID, 40, message -> message.price = price))
                .singleElement()
                .matches(event -> event.quantity == 40 && event.price == price);
        assertThat(receiveFill(1, FILL_ID, 40, message -> message.price = price))
                .isEmpty();
        assertBooked(40);
        assertThat(fixture.getExposure().filledNotional()).isEqualTo(40 * -price);

        assertThat(receiveBust(1, FILL_ID, message -> message.price = 0))
                .singleElement()
                .matches(event -> event.quantity == 40 && event.price == price);
        assertBooked(0);
        assertThat(fixture.getExposure().filledNotional()).isZero();
    }

    @Test
    void correctionToANegativePriceIsBooked() {
        receiveFill(1, FILL_ID, 40, message -> {});

        link.receive(InboundType.CORRECTED, 1, message -> {
            setTerms(message, 2000, 30);
            message.referencedExecutionId = FILL_ID;
            message.price = -5;
        });

        assertBooked(30);
        assertThat(fixture.getExposure().filledNotional()).isEqualTo(150);
    }

    @Test
    void fillOfDetachedOrderIsBooked() {
        fixture.applyCommand(new Command.CloseDay());
        fixture.applyCommand(new Command.DetachSessions(1));

        receiveFill(1, FILL_ID, 100, message -> {});

        assertThat(getPosition()).isEqualTo(100);
        assertThat(fixture.getExposure().workingNotional()).isZero();
    }

    @Test
    void bustAndFillUnderGatewaysCancelIdAreBookedAndDelivered() {
        receiveFill(1, FILL_ID, 50, message -> {});
        long cancelId = FixOrderId.computeGatewayCancelId(SequencedLink.SESSION_ID, link.queue.getNextSlot());
        fixture.cancelAll(1, 2);
        link.receive(InboundType.CANCELED, 1);
        Consumer<InboundMessage> setGatewayId = message -> message.strategyId = FixOrderId.GATEWAY_STRATEGY_ID;

        List<Event> bust = receiveBust(cancelId, FILL_ID, setGatewayId);
        List<Event> fill = receiveFill(cancelId, 1002, 40, setGatewayId);

        assertThat(bust).singleElement().matches(event -> event.clientOrderId == 1 && event.quantity == 50);
        assertThat(fill).singleElement().matches(event -> event.clientOrderId == 1 && event.quantity == 40);
        assertBooked(40);
    }

    @Test
    void bustUnderACancelOfARejectedReplaceHasTheIdOfItsOrder() {
        receiveFill(1, FILL_ID, 50, message -> {});
        fixture.replaceOrder(buy(2, 100, 19), 1);
        link.receive(InboundType.REPLACE_REJECTED, 2);
        link.receive(InboundType.CANCELED, 1);

        List<Event> bust = receiveBust(2, FILL_ID, message -> {
            setState(message, 0);
            message.requestId.setId(message.tradingDay, FixOrderId.GATEWAY_STRATEGY_ID, 7);
        });

        assertThat(bust).singleElement().matches(event -> event.clientOrderId == 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repetitionUnderNewerIdIsIgnored(boolean isCanceled) {
        receiveFill(1, FILL_ID, 40, message -> {});
        fixture.replaceOrder(buy(2, 100, 19), 1);
        link.receive(InboundType.REPLACED, 2);
        if (isCanceled) {
            link.receive(InboundType.CANCELED, 2);
        }

        assertThat(receiveFill(2, FILL_ID, 40, message -> message.isPossibleResend = true))
                .isEmpty();
        assertBooked(40);
    }

    @Test
    void executionIdThatTwoOrdersShareKeepsTheTermsOfEach() {
        fixture.submitOrder(buy(2, 100, 20));
        receiveFill(1, FILL_ID, 40, message -> {});
        receiveFill(2, FILL_ID, 7, message -> {});

        assertThat(receiveFill(1, FILL_ID, 40, message -> {})).isEmpty();
        receiveBust(1, FILL_ID, message -> {});

        assertBooked(7);
    }

    @Test
    void bustBeforeItsFillIsBreakAndTakesEffectWithTheFill() {
        assertThat(receiveBust(1, FILL_ID, message -> message.quantity = 40))
                .noneMatch(event -> event.type == EventType.BUSTED);
        assertThat(hasBreak()).isTrue();

        assertThat(receiveFill(1, FILL_ID, 40, message -> {}))
                .extracting(event -> event.type)
                .containsExactly(EventType.FILLED, EventType.BUSTED);
        assertThat(getPosition()).isZero();
    }

    @Test
    void bustOfADeletedReplacedOrderHasItsFirstIdAsOrderId() {
        fixture.replaceOrder(buy(2, 100, 19), 1);
        link.receive(InboundType.REPLACED, 2);
        receiveFill(2, FILL_ID, 100, message -> {});
        List<Long> orderIds = new ArrayList<>();
        fixture.engine.setReportObserver(report -> orderIds.add(report.orderId));

        receiveBust(2, FILL_ID, message -> {});

        assertThat(orderIds).containsExactly(1L);
    }

    @Test
    void correctionToZeroIsBust() {
        receiveFill(1, FILL_ID, 40, message -> {});

        receiveCorrection(FILL_ID, 1002, 0);

        assertBooked(0);
    }

    @Test
    void evictedExecutionsAreDecidedBySearch() {
        receiveFill(1, FILL_ID, 40, message -> {});
        evictExecutions();
        long position = getPosition();

        assertThat(receiveFill(1, FILL_ID, 40, message -> message.isPossibleResend = true))
                .isEmpty();
        assertThat(receiveCorrection(FILL_ID, 1002, 30)).isEmpty();
        assertThat(receiveFill(1, 1003, 5, message -> message.isPossibleResend = true))
                .isEmpty();

        assertThat(fixture.applyEntry(prepareResult().isBooked((short) 1))).isEmpty();
        assertThat(fixture.applyEntry(prepareResult()
                        .latestExecutionId(FILL_ID)
                        .latestQuantity(40)
                        .latestPrice(20)))
                .extracting(event -> event.reason)
                .containsExactly(Reason.NONE, Reason.CORRECTION);
        assertThat(fixture.applyEntry(prepareResult().number(1))).isEmpty();
        assertThat(fixture.applyEntry(prepareResult())).hasSize(1);
        assertThat(fixture.engine.getHeldExecutionNumber()).isZero();
        assertBooked(position - 10 + 5);
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    @Test
    void orderThatFinishedBeforeTheActivationIsFoundBySearch() {
        finishAndForgetOrder();

        assertThat(receiveFill(1, FILL_ID, 40, message -> {})).isEmpty();
        assertThat(fixture.applyEntry(prepareResult())).hasSize(1);

        assertBooked(40);
    }

    @ParameterizedTest
    @ValueSource(longs = {FILL_ID, 77})
    void heldBustThatReopensItsOrderIsBreakAndReservesTheOrder(long referencedId) {
        openOrder();
        receiveFill(1, FILL_ID, 100, message -> {});
        fixture.forgetOrderIdentities();
        receiveBust(1, referencedId, message -> {
            setState(message, 0);
            message.orderStatus = VenueOrderStatus.WORKING;
            message.orderQuantity = 100;
            message.orderPrice = 20;
            message.leavesQuantity = 100;
        });

        fixture.applyEntry(prepareResult()
                .latestExecutionId(referencedId)
                .latestQuantity(100)
                .latestPrice(20));

        assertThat(fixture.getExposure().workingNotional()).isEqualTo(2000);
        assertThat(hasBreak()).isTrue();
    }

    @Test
    void fillThatWasRecoveredWithoutItsIdIsNotBookedAgain() {
        receiveFill(1, 0, 60, message -> {});

        receiveFill(1, FILL_ID, 60, message -> {
            setState(message, 60);
            message.isPossibleResend = true;
        });
        assertBooked(60);

        receiveBust(1, FILL_ID, message -> {});
        assertBooked(0);
    }

    @Test
    void bustOfFillThatWasRecoveredWithoutItsIdIsBookedOnce() {
        receiveFill(1, 0, 30, message -> {});
        receiveFill(1, 0, 30, message -> {});

        receiveBust(1, FILL_ID, message -> message.quantity = 45);
        receiveBust(1, FILL_ID, message -> message.quantity = 45);

        assertBooked(15);
    }

    @ParameterizedTest
    @ValueSource(longs = {50, 60, 65})
    void correctionOfFillThatWasRecoveredWithoutItsIdIsBookedOnce(long cumulativeQuantity) {
        receiveFill(1, 0, 60, message -> {});

        for (int count = 0; count < 2; count++) {
            link.receive(InboundType.CORRECTED, 1, message -> {
                setTerms(message, 1002, 25);
                setState(message, cumulativeQuantity);
                message.referencedExecutionId = FILL_ID;
                message.price = 19;
            });
        }

        assertBooked(cumulativeQuantity);
        assertThat(fixture.getExposure().filledNotional()).isEqualTo((cumulativeQuantity - 25) * 20 + 25 * 19);
    }

    @Test
    void fillOfDetachedOrderKeepsTheIdOfItsPendingReplace() {
        fixture.replaceOrder(buy(2, 90, 20), 1);
        fixture.applyCommand(new Command.CloseDay());
        fixture.applyCommand(new Command.DetachSessions(1));

        assertThat(receiveFill(2, FILL_ID, 10, message -> {}))
                .filteredOn(event -> event.type == EventType.FILLED)
                .singleElement()
                .matches(event -> event.clientOrderId == 2);
        assertThat(getPosition()).isEqualTo(10);
    }

    @Test
    @ExpectedToFail(
            value = "nothing but the event history records an order from before version 4",
            withExceptions = AssertionError.class)
    void fillWithoutAccountOfAnOrderThatTheHistoryLacksIsBooked() {
        finishAndForgetOrder();
        receiveFill(1, FILL_ID, 40, message -> {});

        fixture.applyEntry(prepareResult().orderId(0));

        assertThat(getPosition()).isEqualTo(40);
    }

    private void openOrder() {
        fixture = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS));
        link = new SequencedLink(fixture);
        link.logOn();
        fixture.submitOrder(buy(1, 100, 20));
        link.receive(InboundType.ACCEPTED, 1);
    }

    private void finishAndForgetOrder() {
        openOrder();
        link.receive(InboundType.CANCELED, 1);
        fixture.forgetOrderIdentities();
    }

    private void evictExecutions() {
        fixture.submitOrder(buy(9, RecentExecutionTable.MAX_ROW_COUNT, 20));
        for (int count = 0; count < RecentExecutionTable.MAX_ROW_COUNT; count++) {
            receiveFill(9, 10_000 + count, 1, message -> {});
        }
    }

    private ExecutionLookupEntryEncoder prepareResult() {
        fixture.body.setMemory(0, ExecutionLookupEntryEncoder.BLOCK_LENGTH, (byte) 0);
        return new ExecutionLookupEntryEncoder()
                .wrap(fixture.body, 0)
                .number(fixture.engine.getHeldExecutionNumber())
                .strategyId(1)
                .orderId(1)
                .currentId(1)
                .orderKey(OrderKeys.packKey(
                        fixture.output.referenceData.accounts().findId("MAIN"),
                        fixture.output.referenceData.symbols().findId("XYZ"),
                        Side.BUY));
    }

    private List<Event> receiveFill(long id, long executionId, long quantity, Consumer<InboundMessage> modifier) {
        return link.receive(InboundType.FILLED, id, message -> {
            setTerms(message, executionId, quantity);
            modifier.accept(message);
        });
    }

    private List<Event> receiveBust(long id, long referencedId, Consumer<InboundMessage> modifier) {
        return link.receive(InboundType.BUSTED, id, message -> {
            setTerms(message, 2000, 0);
            message.referencedExecutionId = referencedId;
            modifier.accept(message);
        });
    }

    private List<Event> receiveCorrection(long referencedId, long executionId, long quantity) {
        return link.receive(InboundType.CORRECTED, 1, message -> {
            setTerms(message, executionId, quantity);
            message.referencedExecutionId = referencedId;
        });
    }

    private static void setState(InboundMessage message, long cumulativeQuantity) {
        message.hasOrderState = true;
        message.requestId.setId(message.tradingDay, message.strategyId, message.clientOrderId);
        message.cumulativeQuantity = cumulativeQuantity;
    }

    private static void setTerms(InboundMessage message, long executionId, long quantity) {
        message.executionId = executionId;
        message.quantity = quantity;
        message.price = 20;
        message.side = Side.BUY;
    }

    private long getPosition() {
        return fixture.getExposure().positions().stream()
                .mapToLong(position -> position.position())
                .sum();
    }

    private boolean hasBreak() {
        return fixture.engine.getVenueQueue(SequencedLink.SESSION_ID).hasBreak();
    }

    private void assertBooked(long expectedPosition) {
        assertThat(getPosition()).isEqualTo(expectedPosition);
        assertThat(hasBreak()).isFalse();
    }
}
