package com.rakestone.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PricesTest {
    @ParameterizedTest
    @CsvSource({"100,1000000", "0.0001,1", "-2.5,-25000", "922337203685477.5807,9223372036854775807"})
    void decimalRoundTrips(String text, long price) {
        assertThat(Prices.parse(text)).isEqualTo(price);
        assertThat(Prices.format(price)).isEqualTo(text);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "1,5", "0.00001", "922337203685477.5808", "1e999999999"})
    void inexactValueIsRejected(String text) {
        assertThatThrownBy(() -> Prices.parse(text)).hasMessageStartingWith("'" + text + "' is not a decimal");
    }
}
