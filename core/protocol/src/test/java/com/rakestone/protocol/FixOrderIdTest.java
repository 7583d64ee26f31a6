package com.rakestone.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FixOrderIdTest {
    private final FixOrderId id = new FixOrderId();

    @ParameterizedTest
    @CsvSource({
        "20000101, 0, 0",
        "20270109, 1, 35",
        "20270228, 60, 36",
        "20881231, 65535, 9223372036854775807",
        "20300615, 7, -9223372036854775808",
        "20300615, 7, -1"
    })
    void parsingReversesFormatting(int tradingDay, int strategyId, long clientOrderId) {
        assertThat(id.tryParse(FixOrderId.format(tradingDay, strategyId, clientOrderId)))
                .isTrue();

        assertThat(id.getTradingDay()).isEqualTo(tradingDay);
        assertThat(id.getStrategyId()).isEqualTo(strategyId);
        assertThat(id.getClientOrderId()).isEqualTo(clientOrderId);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "000001000000000001",
                "00000100000000000001",
                "000001000000000000a",
                "000001-000000000001",
                "0000013W5E11264SGSG",
                "000001ZZZZZZZZZZZZZ",
                "ZZZZZZ0000000000001"
            })
    void foreignOrOverflowingIdIsRefused(String text) {
        assertThat(id.tryParse(text)).isFalse();
    }
}
