package com.rakestone.venue.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.Varints;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BlockEncoderTest {
    @Test
    void varintsOfEveryLengthHaveTheStoredEncoding() {
        SplittableRandom random = new SplittableRandom(1);
        byte[] expected = new byte[Varints.MAX_LENGTH];
        byte[] actual = new byte[Varints.MAX_LENGTH];
        for (int trial = 0; trial < 100 * Long.SIZE; trial++) {
            long value = random.nextLong() >>> (trial % Long.SIZE);

            assertThat(Arrays.copyOf(actual, BlockEncoder.putVarint(actual, 0, value)))
                    .isEqualTo(Arrays.copyOf(expected, Varints.putUnsigned(expected, 0, value)));
        }
    }
}
