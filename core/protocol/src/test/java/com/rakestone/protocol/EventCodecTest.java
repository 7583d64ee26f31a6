package com.rakestone.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class EventCodecTest {
    private final EventCodec codec = new EventCodec();
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[EventCodec.MAX_FRAME_LENGTH]);

    @ParameterizedTest
    @EnumSource(names = {"ACKED", "DENIED", "FILLED", "BUSTED", "REPLACED"})
    void completeFrameRoundTripsAndTruncatedFrameIsRejected(EventType type) {
        Event event = new Event().reset(type, Long.MAX_VALUE);
        event.sequence = 1;
        event.journalIndex = 2;
        event.journalTimeNs = 3;
        if (type == EventType.DENIED) {
            event.reason = Reason.NOTIONAL_LIMIT;
            event.limitAmount = 4;
            event.usedAmount = 5;
            event.requestedAmount = 6;
            event.isNotional = true;
        } else if (type == EventType.REPLACED) {
            event.orderId = 10;
        } else if (type != EventType.ACKED) {
            event.quantity = 7;
            event.price = 8;
            event.executionId = 9;
        }
        int bodyLength = EventCodec.encodeFrame(event, buffer.byteArray(), 0) - Frame.HEADER_LENGTH;
        int frameType = Frame.getType(buffer, 0);
        Event decoded = new Event();

        assertThat(codec.decodeBody(frameType, buffer, Frame.HEADER_LENGTH, bodyLength - 1, decoded))
                .isFalse();
        assertThat(codec.decodeBody(frameType, buffer, Frame.HEADER_LENGTH, bodyLength, decoded))
                .isTrue();
        assertThat(decoded.copy()).usingRecursiveComparison().isEqualTo(event);
    }

    @Test
    void ackHasAScaleOnlyWithAProtectionPriceAndFromVersion5() {
        int maxId = 16_000_000;
        long attributes = OrderTerms.createAttributes(maxId, 3, Side.SELL, TimeInForce.IOC);
        for (int scaleCode = 0; scaleCode < 1 << Byte.SIZE; scaleCode++) {
            long marketKey = OrderKeys.packAckKey(maxId, attributes, true, scaleCode);
            long limitKey = OrderKeys.packAckKey(maxId, attributes, false, scaleCode);

            assertThat(roundTripAck(marketKey))
                    .extracting(ack -> ack.price, ack -> ack.scaleCode, ack -> ack.venueId)
                    .containsExactly(8L, scaleCode, 0);
            assertThat(roundTripAck(limitKey))
                    .extracting(ack -> ack.price, ack -> ack.scaleCode, ack -> ack.venueId)
                    .containsExactly(0L, Scale.DEFAULT_CODE, 0);
            assertThat(OrderKeys.toVersion4AckKey(marketKey)).isEqualTo(limitKey);
            assertThat(OrderKeys.removeTimeInForce(marketKey)).isEqualTo(OrderKeys.packKey(maxId, maxId, Side.SELL));
            assertThat(OrderKeys.getAccountId(marketKey)).isEqualTo(maxId);
        }
    }

    private Event roundTripAck(long ackKey) {
        Event ack = new Event().reset(EventType.ACKED, 1);
        ack.quantity = 7;
        ack.price = 8;
        ack.venueId = 3;
        ack.setOrderKey(ackKey);
        int bodyLength = EventCodec.encodeFrame(ack, buffer.byteArray(), 0) - Frame.HEADER_LENGTH;
        assertThat(codec.decodeBody(Frame.getType(buffer, 0), buffer, Frame.HEADER_LENGTH, bodyLength, ack))
                .isTrue();
        return ack;
    }

    @Test
    void venueDetailsFollowANamedExecutionAndMustBeComplete() {
        Event event = new Event().reset(EventType.FILLED, 1);
        event.executedOrder = new Event.ExecutedOrder("MAIN", "XYZ", Side.BUY);
        event.venueDetails = new VenueDetails().setValues("O-7", "", 1_000_000, "a \"b\"");
        UnsafeBuffer frame = new UnsafeBuffer(new byte[EventCodec.MAX_FRAME_LENGTH + VenueDetails.MAX_LENGTH]);
        int fixedLength =
                EventCodec.encodeNamedExecution(event, event.executedOrder, frame.byteArray(), 0) - Frame.HEADER_LENGTH;
        int bodyLength = fixedLength + EventCodec.appendVenueDetails(event.venueDetails, frame.byteArray(), 0);

        Event decoded = new Event();
        for (int length = fixedLength + 1; length <= bodyLength; length++) {
            assertThat(codec.decodeBody(Frame.getType(frame, 0), frame, Frame.HEADER_LENGTH, length, decoded))
                    .isEqualTo(length == bodyLength);
        }

        assertThat(decoded.toString())
                .isEqualTo(event.toString())
                .endsWith("BUY venue_order_id=\"O-7\" venue_time=1970-01-01T00:00:00.001Z venue_text=\"a \\\"b\\\"\"");
    }
}
