package com.rakestone.gateway.adapters.ouch;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.FixOrderId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ClOrdIDs in an OUCH venue's statement. */
class StatementIdTest {
    private static final int TRADING_DAY = 20270111;

    @Test
    void requestIdGetsTheStatedDay() {
        byte[] bytes = new byte[ClientOrderIds.LENGTH];
        ClientOrderIds.encodeId(bytes, 0, 300, Long.MAX_VALUE);

        assertThat(ClientOrderIds.toFixOrderId(new String(bytes, US_ASCII), TRADING_DAY))
                .isEqualTo(FixOrderId.format(TRADING_DAY, 300, Long.MAX_VALUE));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "VOID          ", "MANUAL-0000001", "00100000000000"})
    void otherTextStaysAsItIs(String text) {
        assertThat(ClientOrderIds.toFixOrderId(text, TRADING_DAY)).isEqualTo(text);
    }
}
