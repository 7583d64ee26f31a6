package com.rakestone.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.sbe.InboundType;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReorderBufferTest {
    private final ReorderBuffer buffer = new ReorderBuffer();

    @Test
    void resendEndsBeforeTheFirstKeptMessage() {
        buffer.restartAt(10);
        assertThat(buffer.findGapEnd(10)).isZero();

        recordHeartbeat(20);
        recordHeartbeat(15);

        assertThat(buffer.findGapEnd(10)).isEqualTo(14);
        assertThat(buffer.findGapEnd(9)).isEqualTo(9);
    }

    @Test
    void fullBufferKeepsMessagesAgainOnceItIsPassed() {
        buffer.restartAt(1);
        long keptCount =
                LongStream.range(2, 40_000).filter(this::recordHeartbeat).count();

        recordHeartbeat(1);
        long repeatedCount = 0;
        while (buffer.pollMessage() != null) {
            repeatedCount++;
        }

        assertThat(repeatedCount).isEqualTo(keptCount).isEqualTo(32_768);
        assertThat(recordHeartbeat(40_000)).isTrue();
    }

    private boolean recordHeartbeat(long number) {
        return buffer.recordMessage(new InboundMessage().reset(InboundType.HEARTBEAT, number, false));
    }
}
