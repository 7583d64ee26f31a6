package com.rakestone.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpinPolicyTest {
    private static final long MILLISECOND_NS = 1_000_000;

    private final SpinPolicy policy = new SpinPolicy(200 * MILLISECOND_NS, 0);
    private long nowNs;

    @Test
    void spinsOnlyShortlyAfterWork() {
        policy.recordWork(MILLISECOND_NS);

        assertThat(policy.shouldSpin(200 * MILLISECOND_NS)).isTrue();
        assertThat(policy.shouldSpin(201 * MILLISECOND_NS)).isFalse();
    }

    @Test
    void frequentSlowYieldsSuspendSpinning() {
        recordSlowYields(4 * MILLISECOND_NS);
        assertThat(policy.shouldSpin(nowNs)).isFalse();

        nowNs += SpinPolicy.SUSPENSION_DURATION_NS;
        policy.recordWork(nowNs);
        assertThat(policy.shouldSpin(nowNs)).isTrue();
    }

    @Test
    void rareSlowYieldsDoNotSuspendSpinning() {
        recordSlowYields(20 * MILLISECOND_NS);

        assertThat(policy.shouldSpin(nowNs)).isTrue();
    }

    private void recordSlowYields(long intervalNs) {
        for (int index = 0; index < 10; index++) {
            nowNs += intervalNs;
            policy.recordYield(nowNs - 3 * MILLISECOND_NS, nowNs);
            policy.recordWork(nowNs);
        }
    }
}
