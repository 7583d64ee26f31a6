package com.rakestone.cli.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.Frame;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.InboundMessageCodec;
import com.rakestone.protocol.sbe.InboundType;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class InboundReportDumpTest {
    @Test
    void dumpHasTheMessageAndTheOrderState() {
        InboundMessage message = new InboundMessage().reset(InboundType.FILLED, 17, false);
        message.hasOrderState = true;
        message.leavesQuantity = 60;
        int bodyLength = InboundMessageCodec.computeBodyLength(message);
        UnsafeBuffer frame = new UnsafeBuffer(new byte[Frame.HEADER_LENGTH + bodyLength]);
        new InboundMessageCodec()
                .encodeBody(
                        1,
                        message,
                        frame,
                        Frame.putHeader(frame, 0, InboundMessageCodec.getEntryType(message), bodyLength));

        assertThat(new EntryDecoder().decodeFields(frame, 0).toString())
                .contains("\"type\":\"FILLED\"", "\"sequenceNumber\":17", "\"leavesQuantity\":60");
    }
}
