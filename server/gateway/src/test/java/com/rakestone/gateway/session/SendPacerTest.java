package com.rakestone.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SendPacerTest {
    private static final long SEND_TIME_NS = -5;

    @ParameterizedTest
    @CsvSource({"1, 0, 0", "1, 4000000, 1000000", "255, 20000000, 2000000", "256, 20000000, 0"})
    void nextSendIsDueAfterTheInterval(int requestCount, long excessLatencyNs, long expectedIntervalNs) {
        SendPacer pacer = new SendPacer(SEND_TIME_NS);

        pacer.onSend(requestCount, excessLatencyNs, SEND_TIME_NS);

        assertThat(pacer.isSendDue(SEND_TIME_NS + expectedIntervalNs - 1)).isFalse();
        assertThat(pacer.isSendDue(SEND_TIME_NS + expectedIntervalNs)).isTrue();
    }
}
