package com.rakestone.bench.workload;

import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A weighted choice among values. */
final class Distribution<T> {
    private final List<T> values;
    private final double[] cumulativeWeights;

    Distribution(List<T> values, double[] weights) {
        this.values = List.copyOf(values);
        cumulativeWeights = weights.clone();
        Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    }

    /** Returns a distribution in which the value at rank r has the weight 1 / r. */
    static <T> Distribution<T> createZipf(List<T> values) {
        return new Distribution<>(values, computeZipfShares(values.size()));
    }

    /** Returns weights of 1 / rank, scaled to a sum of 1. */
    static double[] computeZipfShares(int count) {
        double sum =
                IntStream.rangeClosed(1, count).mapToDouble(rank -> 1.0 / rank).sum();
        return IntStream.rangeClosed(1, count)
                .mapToDouble(rank -> 1 / (rank * sum))
                .toArray();
    }

    T sampleValue(RandomGenerator random) {
        double point = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
        int index = Arrays.binarySearch(cumulativeWeights, point);
        return values.get(index < 0 ? ~index : index);
    }
}
