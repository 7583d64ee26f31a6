package com.rakestone.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VarintsTest {
    private static final int START_OFFSET = 3;

    @ParameterizedTest
    @CsvSource(textBlock = """
            0, 00
            -1, 01
            63, 7e
            -64, 7f
            64, 8001
            9223372036854775807, feffffffffffffffff01
            -9223372036854775808, ffffffffffffffffff01
            """)
    void signedValueRoundTripsThroughItsStoredEncoding(long value, String expectedHex) {
        byte[] bytes = new byte[START_OFFSET + Varints.MAX_LENGTH];
        VarintReader reader = new VarintReader(bytes);
        reader.setOffset(START_OFFSET);

        int endOffset = Varints.putSigned(bytes, START_OFFSET, value);

        assertThat(HexFormat.of().formatHex(bytes, START_OFFSET, endOffset)).isEqualTo(expectedHex);
        assertThat(reader.readSigned()).isEqualTo(value);
        assertThat(reader.getOffset()).isEqualTo(endOffset);
    }
}
