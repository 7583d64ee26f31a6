package com.rakestone.bench.support;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Balances weighted items over partitions. */
public final class Partitions {
    private Partitions() {}

    /** Assigns each item, heaviest first, to the lightest partition. Returns at most {@code maxCount} non-empty lists. */
    public static <T> List<List<T>> balanceItems(Collection<T> items, ToLongFunction<T> weigher, int maxCount) {
        List<List<T>> partitions = Stream.<List<T>>generate(ArrayList::new)
                .limit(Math.min(maxCount, items.size()))
                .toList();
        long[] weights = new long[partitions.size()];
        Queue<Integer> lightestFirst = new PriorityQueue<>(
                Comparator.<Integer>comparingLong(index -> weights[index]).thenComparing(index -> index));
        IntStream.range(0, weights.length).forEach(lightestFirst::add);
        for (T item : items.stream()
                .sorted(Comparator.comparingLong(weigher).reversed())
                .toList()) {
            int index = lightestFirst.remove();
            partitions.get(index).add(item);
            weights[index] += weigher.applyAsLong(item);
            lightestFirst.add(index);
        }
        return partitions;
    }
}
