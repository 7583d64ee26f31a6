package com.rakestone.gateway.adapters.fix;

import static com.rakestone.gateway.adapters.fix.CodecFixture.REFERENCE_DATA;
import static com.rakestone.gateway.adapters.fix.CodecFixture.TRADING_DAY;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.InboundMessageCodec;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.util.List;
import java.util.Objects;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order's state in a report, as the state machine reads it from the journal. */
class OrderStateDecodingTest {
    private static final String GATEWAY_CANCEL_ID = FixOrderId.format(TRADING_DAY, FixOrderId.GATEWAY_STRATEGY_ID, 77);
    private static final String BUST = "150=H|11=" + GATEWAY_CANCEL_ID + "|17=B|19=A|";

    private final MessageDecoder decoder = new MessageDecoder(
            CodecFixture.createProfile("post_only_reject_texts=['VENUE_POST_ONLY', 'would cross']"), new AnswerTexts());

    @Test
    void reportKeepsBothIdsAndTheOrderState() {
        InboundMessage message = journalMessage(
                "8", "97=Y|150=5|39=1|11=#2|41=#1|38=100|44=9.5|14=40|151=60|6=9.25|103=3|", REFERENCE_DATA);

        assertThat(message.requestId.getClientOrderId()).isEqualTo(2);
        assertThat(message.originalId.getClientOrderId()).isEqualTo(1);
        assertThat(message.orderStatus).isEqualTo(VenueOrderStatus.WORKING);
        assertThat(listNumbers(message)).containsExactly(100L, 95_000L, 40L, 60L, 92_500L, 3L);
        assertThat(message.isPossibleResend).isTrue();
    }

    @Test
    void omittedOrInvalidFieldsAreAbsent() {
        InboundMessage message = journalMessage("9", "11=#2|41=NONE|434=1|14=0.0000000001|6=x|", REFERENCE_DATA);

        assertThat(message.type).isEqualTo(InboundType.CANCEL_REJECTED);
        assertThat(message.originalId.isPresent()).isFalse();
        assertThat(message.orderStatus).isEqualTo(VenueOrderStatus.ABSENT);
        assertThat(listNumbers(message)).containsOnly((long) InboundMessage.ABSENT);
    }

    @Test
    void executionMayNameOnlyTheGatewaysCancel() {
        InboundMessage message = journalMessage("8", BUST, REFERENCE_DATA);

        assertThat(message.type).isEqualTo(InboundType.BUSTED);
        assertThat(message.requestId.isGatewayCancelId()).isTrue();
        assertThat(message.clientOrderId).isEqualTo(77);
    }

    @Test
    void tradeCaptureReportMayBustAFill() {
        InboundMessage bust = journalMessage("AE", "571=R1|150=H|17=42|32=1|31=1|11=#1|", REFERENCE_DATA);

        assertThat(bust.type).isEqualTo(InboundType.BUSTED);
        assertThat(bust.referencedExecutionId).isEqualTo(42);
        assertThat(journalMessage("AE", "571=R1|150=G|17=42|11=#1|", REFERENCE_DATA).type)
                .isEqualTo(InboundType.UNEXPECTED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"99991231-00:00:00", "20270111-14:30:00+0100"})
    void timeOutOfRangeOrWithAnOffsetIsAbsent(String time) {
        assertThat(journalMessage("8", "150=0|11=#1|60=" + time + "|", REFERENCE_DATA).transactTimeNs)
                .isZero();
    }

    @Test
    void rejectOfAPostOnlyOrderHasItsOwnReason() {
        assertThat(journalMessage("8", "150=8|39=8|11=#1|103=0|58=VENUE_POST_ONLY|", REFERENCE_DATA).reason)
                .isEqualTo(Reason.VENUE_POST_ONLY);
        assertThat(journalMessage("9", "434=2|39=0|11=#2|41=#1|102=2|58=Order would cross|", REFERENCE_DATA).reason)
                .isEqualTo(Reason.VENUE_POST_ONLY);
        assertThat(journalMessage("8", "150=8|39=8|11=#1|103=0|58=Order would cros|", REFERENCE_DATA).reason)
                .isEqualTo(Reason.VENUE_REJECTED);
    }

    private static List<Long> listNumbers(InboundMessage message) {
        return List.of(
                message.orderQuantity,
                message.orderPrice,
                message.cumulativeQuantity,
                message.leavesQuantity,
                message.averagePrice,
                (long) message.rejectCode);
    }

    private InboundMessage journalMessage(String messageType, String fields, ReferenceSnapshot referenceData) {
        InboundMessage message = Objects.requireNonNull(decoder.decodeMessage(
                CodecFixture.toBuffer(CodecFixture.createInbound(messageType, fields)), referenceData));
        int entryType = InboundMessageCodec.getEntryType(message);
        UnsafeBuffer body = new UnsafeBuffer(new byte[InboundMessageCodec.computeBodyLength(message)]);
        InboundMessageCodec codec = new InboundMessageCodec();
        codec.encodeBody(1, message, body, 0);
        assertThat(InboundMessageCodec.isValidBody(entryType, body, 0, body.capacity()))
                .isTrue();
        InboundMessage result = new InboundMessage();
        codec.decodeBody(entryType, body, 0, result);
        return result;
    }
}
