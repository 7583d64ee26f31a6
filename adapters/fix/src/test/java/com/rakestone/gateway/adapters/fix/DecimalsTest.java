package com.rakestone.gateway.adapters.fix;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.Prices;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DecimalsTest {
    @ParameterizedTest
    @ValueSource(strings = {"0", "1", "100", "99.5", "0.0001", "0.1", "12.034", "-0.25", "92233720368547.7579"})
    void priceSurvivesBothConversions(String text) {
        StringBuilder formatted = new StringBuilder();
        Decimals.appendPrice(formatted, Prices.parse(text));

        assertThat(formatted).hasToString(text);
        assertThat(Decimals.parseScaled(text, Prices.DECIMAL_PLACES)).isEqualTo(Prices.parse(text));
    }

    @ParameterizedTest
    @CsvSource({
        "1.00004999, 10000, true",
        "1.00005, 10001, true",
        "1.50000000000000000000000, 15000, false",
        "007., 70000, false",
        ".5, 5000, false",
        "1000000, 10000000000, false"
    })
    void excessDigitsAreRoundedHalfUp(String text, long expected, boolean needsRounding) {
        assertThat(Decimals.parseScaled(text, Prices.DECIMAL_PLACES)).isEqualTo(expected);
        assertThat(Decimals.needsRounding(text, Prices.DECIMAL_PLACES)).isEqualTo(needsRounding);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "-", ".", "1.2.3", "1,5", "+1", "1e3", "922337203685478", "18446744073709551617"})
    void invalidOrOverflowingNumberIsRefused(String text) {
        assertThat(Decimals.parseScaled(text, Prices.DECIMAL_PLACES)).isEqualTo(Decimals.INVALID);
    }
}
