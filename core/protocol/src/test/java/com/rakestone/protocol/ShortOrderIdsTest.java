package com.rakestone.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShortOrderIdsTest {
    /** The texts are from Python's integers. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            20000101, 0, 1, 0000000000000001
            20270111, 7, 123456789012345, Fo41uMkjO1gRpkm9
            20270111, 65535, 9223372036854775807, FoA4ZwjhJ1B6D1VX
            20881231, 65535, -1, q3N1g2KTdtwiFXbz
            """)
    void idHasItsDigitsInBaseSixtyTwo(int tradingDay, int strategyId, long clientOrderId, String expected) {
        String longId = FixOrderId.format(tradingDay, strategyId, clientOrderId);

        assertThat(ShortOrderIds.shortenId(longId)).isEqualTo(expected);
        assertThat(ShortOrderIds.expandId(expected)).isEqualTo(longId);
        assertThat(new FixOrderId().tryParse(expected)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "000000000000001", "00000000000000001", "00000000-0000001", "zzzzzzzzzzzzzzzz"})
    void foreignTextIsNoId(String text) {
        assertThat(ShortOrderIds.tryParse(text, new FixOrderId())).isFalse();
    }
}
