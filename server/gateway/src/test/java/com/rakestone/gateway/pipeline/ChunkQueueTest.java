package com.rakestone.gateway.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

class ChunkQueueTest {
    private final ChunkQueue queue = new ChunkQueue(4096, () -> {});
    private final List<Integer> receivedValues = new ArrayList<>();
    private final List<Long> receivedEpochs = new ArrayList<>();
    private int sentCount;

    @Test
    void recordsAreInvisibleUntilPublished() {
        appendRecords(1);
        queue.poll(this::consumeOneRecord, 1);
        assertThat(receivedValues).isEmpty();

        queue.publish();
        queue.poll(this::consumeOneRecord, 1);
        assertThat(receivedValues).containsExactly(0);
    }

    @Test
    void overflowedRecordsKeepTheEpochInWhichTheyWereWritten() {
        queue.setEpoch(4);
        appendRecords(2_000);
        queue.setEpoch(5);
        appendRecords(1);
        assertThat(queue.hasCapacity()).isFalse();

        consumeRecords(sentCount);

        assertThat(receivedEpochs.subList(0, 2_000)).containsOnly(4L);
        assertThat(receivedEpochs.get(2_000)).isEqualTo(5L);
        assertThat(queue.hasCapacity()).isTrue();
    }

    @Test
    void orderIsKeptAcrossOverflowAndPartlyConsumedChunks() {
        Random random = new Random(1);
        for (int round = 0; round < 100; round++) {
            appendRecords(random.nextInt(2_000));
            consumeRecords(random.nextInt(2_000));
        }
        consumeRecords(sentCount);

        assertThat(receivedValues)
                .isEqualTo(IntStream.range(0, sentCount).boxed().toList());
    }

    private void appendRecords(int recordCount) {
        for (int index = 0; index < recordCount; index++) {
            queue.getBuffer().putInt(queue.claim(Integer.BYTES), sentCount++);
        }
    }

    private void consumeRecords(int recordCount) {
        for (int index = 0; index < recordCount; index++) {
            queue.publish();
            queue.poll(this::consumeOneRecord, 1);
        }
    }

    private int consumeOneRecord(long epoch, DirectBuffer buffer, int offset, int endOffset) {
        receivedEpochs.add(epoch);
        receivedValues.add(buffer.getInt(offset));
        return Math.min(offset + Integer.BYTES, endOffset);
    }
}
