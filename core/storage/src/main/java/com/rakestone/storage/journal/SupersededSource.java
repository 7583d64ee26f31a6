package com.rakestone.storage.journal;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A file of an earlier journal generation. Its batches after {@code lastIndex} belong to the lost history. */
record SupersededSource(BatchSource source, long lastIndex) implements BatchSource {
    /** Ends each source where a later generation begins, and omits those that begin there or later. */
    static List<BatchSource> removeLostHistory(List<BatchSource> sources) {
        long[] generations =
                sources.stream().mapToLong(BatchSource::readGeneration).toArray();
        TreeMap<Long, Long> firstIndexesByGeneration = new TreeMap<>();
        for (int index = 0; index < generations.length; index++) {
            firstIndexesByGeneration.merge(
                    generations[index], sources.get(index).getFirstIndex(), Math::min);
        }
        List<BatchSource> currentSources = new ArrayList<>();
        for (int index = 0; index < generations.length; index++) {
            BatchSource source = sources.get(index);
            long lastIndex = firstIndexesByGeneration.tailMap(generations[index], false).values().stream()
                    .mapToLong(firstIndex -> firstIndex - 1)
                    .reduce(source.getLastIndex(), Math::min);
            if (lastIndex == source.getLastIndex()) {
                currentSources.add(source);
            } else if (lastIndex >= source.getFirstIndex()) {
                currentSources.add(new SupersededSource(source, lastIndex));
            }
        }
        return currentSources;
    }

    @Override
    public long getFirstIndex() {
        return source.getFirstIndex();
    }

    @Override
    public long getLastIndex() {
        return lastIndex;
    }

    @Override
    public long readGeneration() {
        return source.readGeneration();
    }

    @Override
    public boolean readBatches(long fromIndex, Predicate<Batch> handler, Consumer<String> damageHandler) {
        return source.readBatches(
                fromIndex, batch -> batch.getLastIndex() <= lastIndex && handler.test(batch), damageHandler);
    }
}
