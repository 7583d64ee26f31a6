package com.rakestone.fixvenue;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.Prices;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Both acceptors share the writer, so their comparison cannot find its errors. */
class FieldWriterTest {
    @Test
    void numbersAndPricesEqualTheLibrarysFormat() {
        FieldWriter writer = new FieldWriter(128);
        SplittableRandom random = new SplittableRandom(1);
        LongStream boundaries = LongStream.of(99_999_999, 100_000_000, Long.MAX_VALUE, Long.MIN_VALUE);
        LongStream randomValues = LongStream.generate(() -> random.nextLong() >> random.nextInt(Long.SIZE));

        LongStream.concat(LongStream.concat(LongStream.range(-10, 11_000), boundaries), randomValues.limit(20_000))
                .forEach(value -> {
                    writer.clear().putLong(38, value).putPrice(144, value);
                    assertThat(new String(writer.bytes, 0, writer.length, ISO_8859_1))
                            .isEqualTo("38=" + value + "\u0001144=" + Prices.format(value) + "\u0001");
                });
    }
}
