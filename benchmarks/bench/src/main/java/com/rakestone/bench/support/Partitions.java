package com.rakestone.bench.support;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Balances weighted items over partitions. */
public final class Partitions {
    private Partitions() {}

    /** Assigns each item, heaviest first, to the lightest partition. Returns at most {@code maxCount} non-empty lists. */
    public static <T> List<List<T>> balanceItems(Collection<T> items, ToLongFunction<T> weigher, int maxCount) {
        List<List<T>> partitions = Stream.<List<T>>generate(ArrayList::new)
                .limit(Math.min(maxCount, items.size()))
                .toList();
        Comparator<List<T>> byWeight = Comparator.comparingLong(
                partition -> partition.stream().mapToLong(weigher).sum());
        items.stream()
                .sorted(Comparator.comparingLong(weigher).reversed())
                .forEachOrdered(item -> Collections.min(partitions, byWeight).add(item));
        return partitions;
    }
}
