package com.rakestone.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.protocol.Frame;
import com.rakestone.storage.TestBatch;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class BatchTest {
    private final byte[] bytes = TestBatch.copyBytes(new TestBatch(3, 10, 4, 5).encode());
    private final UnsafeBuffer buffer = new UnsafeBuffer(bytes);
    private final Batch batch = new Batch();

    @Test
    void sealedBatchIsValid() {
        assertThat(batch.wrapAndValidate(buffer, 0, bytes.length)).isTrue();
        assertThat(batch.getEpoch()).isEqualTo(3);
        assertThat(batch.getLastIndex()).isEqualTo(13);
    }

    @Test
    void everyFlippedBitIsDetected() {
        for (int bit = 0; bit < 8 * bytes.length; bit++) {
            byte[] damaged = bytes.clone();
            damaged[bit / 8] ^= (byte) (1 << (bit % 8));
            assertThat(batch.wrapAndValidate(new UnsafeBuffer(damaged), 0, bytes.length))
                    .isFalse();
        }
    }

    @Test
    void everyPrefixIsInvalid() {
        for (int length = 0; length < bytes.length; length++) {
            assertThat(batch.wrapAndValidate(buffer, 0, length)).isFalse();
        }
    }

    @Test
    void builderRefusesAnEntryBeyondItsCapacity() {
        BatchBuilder builder = new BatchBuilder(Batch.HEADER_LENGTH + Frame.HEADER_LENGTH + 10);

        assertThat(builder.hasCapacity(10)).isTrue();
        assertThatThrownBy(() -> builder.append(1, new ExpandableArrayBuffer(), 0, 11))
                .hasMessageContaining("bodyLength 11");
    }
}
