package com.rakestone.gateway.adapters.fix;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CodecAllocationTest {
    private static final int ORDER_COUNT = 20_000;

    private final SessionProfile profile = CodecFixture.createProfile("symbols=['SYM1=ABC']");
    private final MessageEncoder encoder = new MessageEncoder(1, profile, new AnswerTexts());
    private final MessageDecoder decoder = new MessageDecoder(profile, new AnswerTexts());
    private final ByteBuffer output = ByteBuffer.allocate(MessageEncoder.MAX_MESSAGE_LENGTH);
    private final OutboundMessage order = CodecFixture.createRequest(
            OutboundMessage.Type.NEW_ORDER, 1, OrderTerms.createAttributes(0, 1, Side.BUY, TimeInForce.DAY), false);
    private final ByteBuffer fill = CodecFixture.toBuffer(CodecFixture.createInbound(
            "8", "150=F|11=#1|37=V9|17=E42|1=ACCOUNT1|55=ABC|54=1|32=30|31=99.25|60=20270111-14:30:00.250|"));

    @Test
    void orderAndItsFillAllocateNothing() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        exchangeMessages();

        long startByteCount = threads.getCurrentThreadAllocatedBytes();
        long filledQuantity = exchangeMessages();
        long allocatedByteCount = threads.getCurrentThreadAllocatedBytes() - startByteCount;

        assertThat(filledQuantity).isEqualTo(30L * ORDER_COUNT);
        assertThat(allocatedByteCount).isLessThan(ORDER_COUNT);
    }

    /** Each order has another SendingTime. */
    private long exchangeMessages() {
        long filledQuantity = 0;
        for (int index = 0; index < ORDER_COUNT; index++) {
            long wallClockNs = CodecFixture.WALL_CLOCK_NS + TimeUnit.MILLISECONDS.toNanos(index);
            encoder.encodeMessage(order, CodecFixture.REFERENCE_DATA, wallClockNs, output.clear());
            filledQuantity += decoder.decodeMessage(fill.clear(), CodecFixture.REFERENCE_DATA).quantity;
        }
        return filledQuantity;
    }
}
