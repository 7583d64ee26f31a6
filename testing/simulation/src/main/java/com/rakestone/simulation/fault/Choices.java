package com.rakestone.simulation.fault;

import java.util.List;
import java.util.random.RandomGenerator;

/** Random choices that faults and workloads share. */
public final class Choices {
    private Choices() {}

    public static <T> T pickElement(RandomGenerator random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Returns a value from {@code minimum} to {@code maximum}, with every order of magnitude equally likely. */
    public static long drawLogUniform(RandomGenerator random, long minimum, long maximum) {
        return (long) (minimum * StrictMath.pow((double) maximum / minimum, random.nextDouble()));
    }
}
