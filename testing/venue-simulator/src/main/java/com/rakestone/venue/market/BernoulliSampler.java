package com.rakestone.venue.market;

import java.util.random.RandomGenerator;

/** The random decisions of the switches. */
public record BernoulliSampler(RandomGenerator random) {
    /** Returns true with the given probability. A switch that is off draws no random number. */
    public boolean drawEvent(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }
}
