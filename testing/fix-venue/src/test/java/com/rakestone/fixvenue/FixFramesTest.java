package com.rakestone.fixvenue;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class FixFramesTest {
    private static final String HEARTBEAT = "8=FIX.4.4|9=10|35=0|34=7|10=123|";
    private static final String CANCEL = "8=FIX.4.2|9=5|35=F|10=045|";

    private final UnsafeBuffer stream =
            new UnsafeBuffer((HEARTBEAT + CANCEL).replace('|', '\u0001').getBytes(US_ASCII));

    @Test
    void messageIsCompleteOnlyWithItsLastByte() {
        for (int limit = 0; limit < HEARTBEAT.length(); limit++) {
            assertThat(FixFrames.getMessageLength(stream, 0, limit)).isEqualTo(FixFrames.INCOMPLETE);
        }
        assertThat(FixFrames.getMessageLength(stream, 0, HEARTBEAT.length())).isEqualTo(HEARTBEAT.length());
        assertThat(FixFrames.getMessageLength(stream, HEARTBEAT.length(), stream.capacity()))
                .isEqualTo(CANCEL.length());
    }

    @Test
    void sessionMessageIsNoRequest() {
        assertThat(FixFrames.isRequest(stream, 0)).isFalse();
        assertThat(FixFrames.isRequest(stream, HEARTBEAT.length())).isTrue();
    }
}
