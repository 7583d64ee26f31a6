package com.rakestone.gateway.adapters.fix;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.sbe.InboundType;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SkipSelectorTest {
    private static final long HIGH_NUMBER = 2_000_000;

    private final SkipSelector selector = new SkipSelector(10_000);

    @Test
    void onlyALongSeriesOfHighNumbersGetsHeartbeats() {
        assertThat(LongStream.range(20_000, 21_000).filter(number -> !selector.selectHeartbeat(number, 0)))
                .hasSize(49);
        assertThat(selector.selectHeartbeat(21_000, TimeUnit.SECONDS.toNanos(1)))
                .isFalse();
    }

    @ParameterizedTest
    @EnumSource(names = {"MESSAGE_REJECT", "RESEND_REQUEST"})
    void venueThatRefusesAHeartbeatGetsGapFills(InboundType type) {
        assertThat(selector.selectHeartbeat(HIGH_NUMBER, 0)).isTrue();

        receiveMessage(type, HIGH_NUMBER);

        assertThat(selector.selectHeartbeat(HIGH_NUMBER, 0)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void venueThatDisconnectsTwiceGetsGapFillsUnlessItHasAcceptedAHeartbeat(boolean hasAccepted) {
        if (hasAccepted) {
            selector.selectHeartbeat(HIGH_NUMBER, 0);
            receiveMessage(InboundType.HEARTBEAT, HIGH_NUMBER + 1);
        }

        for (int count = 0; count < 2; count++) {
            assertThat(selector.selectHeartbeat(HIGH_NUMBER + 2, 0)).isTrue();
            selector.observeDisconnection();
        }

        assertThat(selector.selectHeartbeat(HIGH_NUMBER + 2, 0)).isEqualTo(hasAccepted);
    }

    private void receiveMessage(InboundType type, long argument) {
        InboundMessage message = new InboundMessage().reset(type, 1, false);
        message.argument = argument;
        selector.observeMessage(message);
    }
}
