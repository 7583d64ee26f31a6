package com.rakestone.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.CachedNanoClock;
import org.junit.jupiter.api.Test;

class LoadDetectorTest {
    private final CachedNanoClock clock = new CachedNanoClock();
    private boolean isPrimary = true;
    private long appliedIndex = 1_000_000;
    private final LoadDetector detector = new LoadDetector(() -> isPrimary, () -> appliedIndex, clock);

    @Test
    void onlyHighRateOnPrimaryIsLoad() {
        assertThat(sampleRate(0)).isFalse();
        assertThat(sampleRate(9_000)).isFalse();
        assertThat(sampleRate(10_000)).isTrue();
        assertThat(sampleRate(100)).isFalse();
        isPrimary = false;
        assertThat(sampleRate(400_000)).isFalse();
    }

    private boolean sampleRate(long entriesPerSecond) {
        clock.advance(TimeUnit.MILLISECONDS.toNanos(100));
        appliedIndex += entriesPerSecond / 10;
        return detector.isUnderLoad();
    }
}
