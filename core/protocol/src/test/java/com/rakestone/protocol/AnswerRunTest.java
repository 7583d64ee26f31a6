package com.rakestone.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.AnswerRunEntryDecoder;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class AnswerRunTest {
    private static final int SESSION_ID = 513;
    private static final int TRADING_DAY = 20270111;

    private final SplittableRandom random = new SplittableRandom(1);
    private final AnswerRunWriter writer = new AnswerRunWriter(SESSION_ID);
    private final AnswerRunReader reader = new AnswerRunReader();

    @Test
    void recordDecodesToTheMessageOfItsOwnEntry() {
        List<byte[]> expectedBodies = new ArrayList<>();
        int encodedCount = 0;
        long sequenceNumber = 0xFFFF_FFFFL - 40_000;

        for (int index = 0; index < 50_000; index++) {
            InboundMessage message = createMessage(sequenceNumber += random.nextInt(20) == 0 ? 2 : 1);
            if (AnswerRunWriter.isEncodable(message)) {
                if (!writer.tryAppendMessage(message)) {
                    assertThat(decodeRun()).containsExactlyElementsOf(expectedBodies);
                    expectedBodies.clear();
                    writer.clear();
                    assertThat(writer.tryAppendMessage(message)).isTrue();
                }
                expectedBodies.add(encodeAgain(message));
                encodedCount++;
            }
        }

        assertThat(encodedCount).isBetween(5000, 40_000);
    }

    @Test
    void damagedRunIsReadOnlyWithinItsBody() {
        int malformedCount = 0;
        for (int index = 0; index < 20_000; index++) {
            writer.clear();
            for (long number = 1; number <= 4; number++) {
                InboundMessage message = createMessage(number);
                if (AnswerRunWriter.isEncodable(message) || writer.isEmpty()) {
                    writer.tryAppendMessage(message);
                }
            }
            byte[] body = Arrays.copyOf(
                    writer.getBytes(), random.nextInt(AnswerRunEntryDecoder.BLOCK_LENGTH, writer.getLength() + 1));
            body[random.nextInt(body.length)] = (byte) random.nextInt();

            reader.startRun(body, 0, body.length);
            InboundMessage message = new InboundMessage();
            while (reader.nextRecord()) {
                reader.decodeMessage(message);
                assertThat(reader.getClientOrderId()).isEqualTo(message.clientOrderId);
                assertThat(message.venueOrderId.toString() + message.venueExecutionId + message.text)
                        .hasSizeLessThan(body.length);
                assertThat(message.isExecution()).isFalse();
            }
            malformedCount += reader.isAtEnd() ? 0 : 1;
        }

        assertThat(malformedCount).isGreaterThan(10_000);
    }

    private List<byte[]> decodeRun() {
        assertThat(writer.getLength()).isLessThanOrEqualTo(ReportRunWriter.MAX_BODY_LENGTH);
        assertThat(reader.startRun(writer.getBytes(), 0, writer.getLength())).isEqualTo(SESSION_ID);
        List<byte[]> bodies = new ArrayList<>();
        InboundMessage message = new InboundMessage();
        while (reader.nextRecord()) {
            reader.decodeMessage(message);
            bodies.add(encodeBody(message));
        }
        assertThat(reader.isAtEnd()).isTrue();
        return bodies;
    }

    /** Returns the body of the message as the state machine decodes it from its own entry. */
    private static byte[] encodeAgain(InboundMessage message) {
        InboundMessage decoded = new InboundMessage();
        new InboundMessageCodec()
                .decodeBody(
                        InboundMessageCodec.getEntryType(message), new UnsafeBuffer(encodeBody(message)), 0, decoded);
        return encodeBody(decoded);
    }

    private static byte[] encodeBody(InboundMessage message) {
        byte[] body = new byte[InboundMessageCodec.computeBodyLength(message)];
        new InboundMessageCodec().encodeBody(SESSION_ID, message, new UnsafeBuffer(body), 0);
        return body;
    }

    /** Each field that a record lacks is set in one of twenty messages. */
    private InboundMessage createMessage(long sequenceNumber) {
        InboundMessage message =
                new InboundMessage().reset(drawValue(InboundType.values()), sequenceNumber, sequenceNumber % 64 < 24);
        message.hasOrderState = !isRare();
        message.isPossibleResend = isRare();
        message.tradingDay = isRare() ? TRADING_DAY - 1 : TRADING_DAY;
        message.strategyId = random.nextInt(1 << Short.SIZE);
        message.requestId.setId(drawDay(message), isRare() ? random.nextInt(2) : message.strategyId, drawNumber());
        if (random.nextBoolean()) {
            message.originalId.setId(drawDay(message), isRare() ? 1 : message.strategyId, drawNumber());
        }
        message.clientOrderId = isRare()
                ? drawNumber()
                : (random.nextBoolean() ? message.requestId : message.originalId).getClientOrderId();
        message.reason = drawValue(Reason.values());
        message.orderStatus = drawValue(VenueOrderStatus.values());
        message.side = isRare() != message.isResentAcceptance() ? Side.SELL : Side.NULL_VAL;
        message.accountId = random.nextInt();
        message.symbolId = random.nextInt();
        message.quantity = isRare() ? 1 : 0;
        message.hasInstructions = isRare();
        message.rejectCode = isRare() ? 0 : InboundMessage.ABSENT;
        message.orderQuantity = drawNumber();
        message.orderPrice = drawNumber();
        message.cumulativeQuantity = drawNumber();
        message.leavesQuantity = drawNumber();
        message.averagePrice = drawNumber();
        message.transactTimeNs = drawNumber();
        message.venueOrderId = drawText();
        message.venueExecutionId = drawText();
        message.text = isRare() ? drawText().repeat(3) : random.nextBoolean() ? drawText() : "";
        message.unknownAccount = isRare() ? "OTHER" : "";
        message.unknownSymbol = isRare() ? "XYZ" : "";
        return message;
    }

    private int drawDay(InboundMessage message) {
        return isRare() ? random.nextInt(2) * (TRADING_DAY + 1) : message.tradingDay;
    }

    private long drawNumber() {
        return isRare() ? Long.MAX_VALUE : random.nextLong() >> random.nextInt(Long.SIZE);
    }

    private String drawText() {
        StringBuilder text = new StringBuilder();
        random.ints(random.nextInt(isRare() ? 100 : 16), 0, 256).forEach(character -> text.append((char) character));
        return text.toString();
    }

    private <T extends Enum<T>> T drawValue(T[] values) {
        // The last two constants stand for unknown codes.
        return values[random.nextInt(values.length - 2)];
    }

    private boolean isRare() {
        return random.nextInt(20) == 0;
    }
}
