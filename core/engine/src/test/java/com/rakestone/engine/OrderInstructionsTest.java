package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.InvalidOrders;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderInstructions.Field;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ExecutionLookupEntryEncoder;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.NewOrderEntryEncoder;
import com.rakestone.protocol.sbe.OrderInstructionsDecoder;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.protocol.sbe.VenueNewOrderDecoder;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OrderInstructionsTest {
    private static final int FLAG_OFFSET = Frame.HEADER_LENGTH + NewOrderEntryEncoder.timeInForceEncodingOffset();
    private static final OrderInstructions TAGS =
            OrderInstructions.NONE.withText(Field.TRADER_TAG, "ana").withText(Field.USER_TAG, "0123456789abcdef");

    private EngineFixture fixture = new EngineFixture();

    @Test
    void venueRequestHasInstructionsAfterSnapshot() throws IOException {
        assertThat(applyOrder(encodeOrder(1)).type).isEqualTo(EventType.ACKED);
        Engine restored = new Engine(Capacities.MINIMAL, fixture.history.copy(), new RecordingOutput());
        restored.loadSnapshot(new ByteArrayInputStream(Snapshots.takeSnapshot(fixture.engine)));
        assertThat(restored.getDigest()).isEqualTo(fixture.engine.getDigest());
        assertThat(decodeVenueInstructions(restored, 1)).isEqualTo(TAGS);
    }

    @Test
    void sequencedReplaceRepeatsTheInstructions() {
        SequencedLink link = new SequencedLink(fixture);
        link.logOn();
        applyOrder(encodeOrder(1));
        fixture.replaceOrder(buy(2, 5, 20), 1);

        OutboundMessage replace = link.takeOutput().get(1);
        byte[] bytes = new byte[OrderInstructions.LENGTH];
        RequestRecord.copyInstructions(replace.getWords(), replace.getOffset(), bytes, 0);

        assertThat(replace.getType()).isEqualTo(OutboundMessage.Type.REPLACE);
        assertThat(OrderInstructions.copyOf(bytes, 0)).isEqualTo(TAGS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void cancelOfADeletedOrderHasItsInstructions(boolean isDetached) {
        SequencedLink link = new SequencedLink(fixture);
        link.logOn();
        applyOrder(encodeOrder(1));
        if (isDetached) {
            fixture.applyCommand(new Command.CloseDay());
            fixture.applyCommand(new Command.DetachSessions(1));
        } else {
            link.receiveExecution(InboundType.FILLED, 1, 71, 0, 10);
            link.receive(InboundType.BUSTED, 1, bust -> {
                bust.referencedExecutionId = 71;
                bust.hasOrderState = true;
                bust.orderStatus = VenueOrderStatus.WORKING;
                bust.leavesQuantity = 10;
            });
        }

        assertThat(takeCancelInstructions(link)).isEqualTo(TAGS);
    }

    /** Version 3 keeps no identity of a deleted order. The search finds it only if {@code orderId} is not 0. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void cancelOfASearchedOrderHasTheTagsThatItsBustEchoes(long orderId) {
        fixture = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS));
        SequencedLink link = fillOrder();
        fixture.forgetOrderIdentities();
        OrderInstructions echoedTags = OrderInstructions.NONE.withText(Field.TRADER_TAG, "ana");

        reopenOrder(link, echoedTags);
        applySearchResult(orderId);

        assertThat(takeCancelInstructions(link)).isEqualTo(echoedTags);
    }

    /** A held bust of an unknown order makes the next one wait for a search too. */
    @Test
    void searchKeepsTheInstructionsOfARecentOrder() {
        SequencedLink link = fillOrder();
        link.tradingDay--;
        link.receiveExecution(InboundType.BUSTED, 1, 61, 60, 10);
        link.tradingDay++;
        reopenOrder(link, OrderInstructions.NONE.withText(Field.TRADER_TAG, "other"));

        applySearchResult(0);
        applySearchResult(1);

        assertThat(takeCancelInstructions(link)).isEqualTo(TAGS);
    }

    private SequencedLink fillOrder() {
        SequencedLink link = new SequencedLink(fixture);
        link.logOn();
        applyOrder(encodeOrder(1));
        link.receiveExecution(InboundType.FILLED, 1, 71, 0, 10);
        return link;
    }

    private void reopenOrder(SequencedLink link, OrderInstructions echoedTags) {
        link.receive(InboundType.BUSTED, 1, bust -> {
            bust.referencedExecutionId = 70;
            bust.quantity = 10;
            bust.price = 20;
            bust.side = Side.BUY;
            bust.accountId = fixture.output.referenceData.accounts().findId("MAIN");
            bust.symbolId = fixture.output.referenceData.symbols().findId("XYZ");
            bust.hasOrderState = true;
            bust.orderStatus = VenueOrderStatus.WORKING;
            bust.leavesQuantity = 10;
            bust.hasInstructions = true;
            echoedTags.copyTo(bust.instructions, 0);
        });
    }

    private void applySearchResult(long orderId) {
        assertThat(fixture.engine.getHeldExecutionNumber()).isPositive();
        fixture.body.setMemory(0, ExecutionLookupEntryEncoder.BLOCK_LENGTH, (byte) 0);
        fixture.applyEntry(new ExecutionLookupEntryEncoder()
                .wrap(fixture.body, 0)
                .number(fixture.engine.getHeldExecutionNumber())
                .strategyId(1)
                .orderId(orderId)
                .currentId(orderId)
                .orderKey(OrderKeys.packKey(
                        fixture.output.referenceData.accounts().findId("MAIN"),
                        fixture.output.referenceData.symbols().findId("XYZ"),
                        Side.BUY))
                .latestExecutionId(70)
                .latestQuantity(10)
                .latestPrice(20));
    }

    private static OrderInstructions takeCancelInstructions(SequencedLink link) {
        link.fireTimer(200);
        OutboundMessage cancel = link.takeOutput().stream()
                .filter(message -> message.getType() == OutboundMessage.Type.CANCEL)
                .findFirst()
                .orElseThrow();
        byte[] bytes = new byte[OrderInstructions.LENGTH];
        RequestRecord.copyInstructions(cancel.getWords(), cancel.getOffset(), bytes, 0);
        return OrderInstructions.copyOf(bytes, 0);
    }

    @Test
    void reusedRowHasNoInstructions() {
        applyOrder(encodeOrder(1));
        fixture.cancelOrder(2, 1);
        fixture.getVenue(1).confirmRequests();
        fixture.submitOrder(buy(3, 10, 20));
        assertThat(decodeVenueInstructions(fixture.engine, 3)).isEqualTo(OrderInstructions.NONE);
    }

    @ParameterizedTest
    @CsvSource({"SELL, FOK, ACKED", "SELL_SHORT, DAY, ACKED"})
    void newCodesNeedVersion3(Side side, TimeInForce timeInForce, EventType expected) {
        fixture = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS));
        Event outcome = fixture.applyRequest(
                fixture.prepareOrder(buy(1, 10, 20)).side(side).timeInForce(timeInForce));
        assertThat(outcome.type).isEqualTo(expected);
    }

    @Test
    void shortSaleCountsAgainstTheShortLimit() {
        fixture.setLimit(LimitType.MAX_SHORT_POSITION, 15);
        assertThat(fixture.applyRequest(fixture.prepareOrder(buy(1, 10, 20)).side(Side.SELL_SHORT)).reason)
                .isEqualTo(Reason.NONE);
        assertThat(fixture.applyRequest(fixture.prepareOrder(buy(2, 10, 20)).side(Side.SELL)).reason)
                .isEqualTo(Reason.POSITION_LIMIT);
    }

    @Test
    void undefinedFlagIsDenied() {
        byte[] frame = encodeOrder(1);
        frame[
                        Frame.HEADER_LENGTH
                                + NewOrderEntryEncoder.BLOCK_LENGTH
                                + OrderInstructionsDecoder.flagsEncodingOffset()] =
                Byte.MIN_VALUE;
        assertUndefined(frame);
    }

    @Test
    void flagAndInstructionsRequireEachOther() {
        byte[] frameWithoutFlag = encodeOrder(1);
        frameWithoutFlag[FLAG_OFFSET] ^= (byte) OrderTerms.INSTRUCTIONS_FLAG;
        assertUndefined(frameWithoutFlag);

        byte[] shortFrame = Arrays.copyOf(encodeOrder(2), Frame.HEADER_LENGTH + NewOrderEntryEncoder.BLOCK_LENGTH);
        Frame.putHeader(shortFrame, 0, NewOrderEntryEncoder.TEMPLATE_ID, NewOrderEntryEncoder.BLOCK_LENGTH);
        assertUndefined(shortFrame);
    }

    private void assertUndefined(byte[] frame) {
        Event denial = applyOrder(frame);
        assertThat(denial.reason).isEqualTo(Reason.INVALID_ORDER);
        assertThat(denial.usedAmount).isEqualTo(InvalidOrders.UNDEFINED_CODE);
    }

    private Event applyOrder(byte[] frame) {
        return fixture.applyFrame(frame).get(0);
    }

    private byte[] encodeOrder(long id) {
        return EngineFixture.encodeOrder(fixture.prepareOrder(buy(id, 10, 20)), TAGS);
    }

    private OrderInstructions decodeVenueInstructions(Engine engine, long requestNumber) {
        byte[] frame =
                RequestFrames.encodeRequest(engine.getVenueQueue(1), requestNumber, fixture.output.referenceData);
        return OrderInstructions.decodeSuffix(
                new UnsafeBuffer(frame),
                Frame.HEADER_LENGTH,
                Frame.getBodyLength(frame, 0),
                VenueNewOrderDecoder.BLOCK_LENGTH);
    }
}
