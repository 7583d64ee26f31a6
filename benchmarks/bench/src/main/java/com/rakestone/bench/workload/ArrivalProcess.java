package com.rakestone.bench.workload;

import java.util.random.RandomGenerator;

/** Poisson arrival times. With microbursts, the rate between bursts is lowered so that the mean stays the same. */
final class ArrivalProcess {
    private static final double BURST_DURATION_US = 1_000;
    private static final double MEAN_BURST_GAP_US = 99_000;
    private static final double BURST_RATE_FACTOR = 8;
    private static final double GAP_RATE_FACTOR = 1 - (BURST_RATE_FACTOR - 1) * BURST_DURATION_US / MEAN_BURST_GAP_US;

    private final RandomGenerator random;
    private final double meanIntervalUs;
    private double rateFactor = 1;
    private double phaseEndTimeUs = Double.POSITIVE_INFINITY;
    private double timeUs;

    ArrivalProcess(double ratePerSecond, boolean hasMicrobursts, RandomGenerator random) {
        this.random = random;
        meanIntervalUs = 1e6 / ratePerSecond;
        if (hasMicrobursts) {
            startPhase(false);
        }
    }

    long nextTimeUs() {
        while (true) {
            timeUs += random.nextExponential() * meanIntervalUs / rateFactor;
            if (timeUs < phaseEndTimeUs) {
                return (long) timeUs;
            }
            // The exponential distribution is memoryless, so the interval can be drawn again at the new rate.
            timeUs = phaseEndTimeUs;
            startPhase(rateFactor < 1);
        }
    }

    private void startPhase(boolean isBurst) {
        rateFactor = isBurst ? BURST_RATE_FACTOR : GAP_RATE_FACTOR;
        phaseEndTimeUs = timeUs + (isBurst ? BURST_DURATION_US : random.nextExponential() * MEAN_BURST_GAP_US);
    }
}
