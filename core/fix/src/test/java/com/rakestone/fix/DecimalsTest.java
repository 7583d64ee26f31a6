package com.rakestone.fix;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.Prices;
import com.rakestone.protocol.TextView;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DecimalsTest {
    @ParameterizedTest
    @ValueSource(strings = {"0", "1", "100", "99.5", "0.0001", "0.1", "12.034", "-0.25", "92233720368547.7579"})
    void priceSurvivesBothConversions(String text) {
        ByteBuffer output = ByteBuffer.allocate(100);
        MessageWriter writer = new MessageWriter("FIX.4.4");
        writer.startMessage(output);
        writer.putDecimal(44, Prices.parse(text), Prices.DECIMAL_PLACES);
        writer.finishMessage(output);

        assertThat(StandardCharsets.US_ASCII.decode(output.flip()).toString()).contains("\00144=" + text + "\00110=");
        assertThat(Decimals.parseScaled(TextView.copyOf(text), Prices.DECIMAL_PLACES))
                .isEqualTo(Prices.parse(text));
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
        assertThat(Decimals.parseScaled(TextView.copyOf(text), Prices.DECIMAL_PLACES))
                .isEqualTo(expected);
        assertThat(Decimals.needsRounding(TextView.copyOf(text), Prices.DECIMAL_PLACES))
                .isEqualTo(needsRounding);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "-", ".", "1.2.3", "1,5", "+1", "1e3", "922337203685478", "18446744073709551617"})
    void invalidOrOverflowingNumberIsRefused(String text) {
        assertThat(Decimals.parseScaled(TextView.copyOf(text), Prices.DECIMAL_PLACES))
                .isEqualTo(Decimals.INVALID);
    }
}
