package com.rakestone.bench.workload;

import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A weighted choice among values. */
final class Distribution<T> {
    private static final int GUIDES_PER_VALUE = 4;

    private final List<T> values;
    private final double[] cumulativeWeights;
    private final double totalWeight;

    /** For each of equal ranges of the total weight, the first value that reaches it. A search from there takes about one step. */
    private final int[] firstIndexes;

    Distribution(List<T> values, double[] weights) {
        this.values = List.copyOf(values);
        cumulativeWeights = weights.clone();
        Arrays.parallelPrefix(cumulativeWeights, Double::sum);
        totalWeight = cumulativeWeights[cumulativeWeights.length - 1];
        firstIndexes = new int[GUIDES_PER_VALUE * weights.length + 1];
        for (int index = cumulativeWeights.length - 1; index >= 0; index--) {
            int startGuide = index == 0 ? 0 : toGuide(cumulativeWeights[index - 1]) + 1;
            Arrays.fill(firstIndexes, startGuide, toGuide(cumulativeWeights[index]) + 1, index);
        }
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
        double point = random.nextDouble(totalWeight);
        int index = firstIndexes[toGuide(point)];
        while (cumulativeWeights[index] < point) {
            index++;
        }
        return values.get(index);
    }

    private int toGuide(double weight) {
        return (int) (weight / totalWeight * (firstIndexes.length - 1));
    }
}
