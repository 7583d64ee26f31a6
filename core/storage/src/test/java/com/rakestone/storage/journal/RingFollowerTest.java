package com.rakestone.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class RingFollowerTest {
    private static final int TAG = 7;
    private final UnsafeBuffer body = new UnsafeBuffer(new byte[96]);
    private final JournalRing ring = new JournalRing(ByteBuffer.allocate(1024));
    private final RingFollower follower = new RingFollower(ring, body.capacity());

    @Test
    void readsEveryRecordAcrossTheEndOfTheRing() {
        for (int value = 1; value <= 50; value++) {
            publishAndRelease(value);
            do {
                assertThat(follower.readRecord()).isTrue();
            } while (follower.getTag() != TAG);
            assertThat(follower.getBody().getInt(0)).isEqualTo(value);
        }
    }

    @Test
    void refusesRecordThatTheNextPublicationCouldOverwrite() {
        for (int value = 1; value <= 9; value++) {
            publishAndRelease(value);
        }

        assertThat(follower.readRecord()).isFalse();
    }

    private void publishAndRelease(int value) {
        body.putInt(0, value);
        ring.publish(TAG, body, 0, body.capacity());
        assertThat(ring.hasRecord()).isTrue();
        ring.advance();
        ring.release();
    }
}
