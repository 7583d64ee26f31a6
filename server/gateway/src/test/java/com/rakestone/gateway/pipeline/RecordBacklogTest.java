package com.rakestone.gateway.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class RecordBacklogTest {
    private final RecordBacklog backlog = new RecordBacklog(256);
    private final List<Integer> consumedValues = new ArrayList<>();

    @Test
    void recordsKeepTheirOrderAcrossBlocksUnderBackPressure() {
        UnsafeBuffer record = new UnsafeBuffer(new byte[128]);
        RandomGenerator random = new SplittableRandom(1);
        for (int value = 0; value < 1000; value++) {
            record.putInt(0, value);
            backlog.appendRecord(record, 0, random.nextInt(Integer.BYTES, record.capacity() + 1));
            consumeAtMost(random.nextInt(2));
        }
        while (!backlog.isEmpty()) {
            consumeAtMost(3);
        }

        assertThat(consumedValues).isEqualTo(IntStream.range(0, 1000).boxed().toList());
    }

    private void consumeAtMost(int recordCount) {
        int maxSize = consumedValues.size() + recordCount;
        backlog.consumeRecords((buffer, offset, length) ->
                consumedValues.size() < maxSize && consumedValues.add(buffer.getInt(offset)));
    }
}
