package com.rakestone.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class FrameQueueTest {
    private static final FrameHandler DISCARD = (type, buffer, offset, length) -> true;

    private final FrameQueue queue = new FrameQueue(1024, () -> {});
    private final UnsafeBuffer body = new UnsafeBuffer(new byte[100]);

    /** A consumer that is told of no work blocks, although its one wakeup for the frame is already spent. */
    @Test
    void onePollDeliversTheFrameAfterTheRingWraps() {
        for (int frameIndex = 0; frameIndex < 50; frameIndex++) {
            assertThat(queue.offer(0, body, 0, body.capacity())).isTrue();
            assertThat(queue.poll(DISCARD, 1)).as("frame %d", frameIndex).isEqualTo(1);
        }
    }

    @Test
    void refusedFrameIsDeliveredOncePerPoll() {
        List<Integer> deliveredTypes = new ArrayList<>();
        queue.offer(7, body, 0, 1);

        assertThat(queue.poll((type, buffer, offset, length) -> !deliveredTypes.add(type), 1))
                .isZero();

        assertThat(deliveredTypes).containsExactly(7);
        assertThat(queue.poll(DISCARD, 1)).isEqualTo(1);
        assertThat(queue.isEmpty()).isTrue();
    }
}
