package com.rakestone.checker.csv;

import com.rakestone.checker.history.RowReader;
import com.rakestone.checker.history.RowSource;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Merges sorted sources. Rows with equal keys are taken in the order of the sources. */
final class MergingReader<R> implements RowReader<R> {
    private final List<RowReader<R>> readers;
    private final PriorityQueue<Head<R>> heads;

    /** The source of the row last returned. It advances in the next call, because that overwrites the row. */
    private int consumedIndex = -1;

    MergingReader(List<RowSource<R>> sources, ToLongFunction<R> key) {
        readers = sources.stream().map(RowSource::openReader).toList();
        heads = new PriorityQueue<>(Comparator.<Head<R>>comparingLong(head -> key.applyAsLong(head.row()))
                .thenComparingInt(Head::sourceIndex));
        for (int index = 0; index < readers.size(); index++) {
            advanceSource(index);
        }
    }

    @Override
    public @Nullable R readRow() {
        if (consumedIndex >= 0) {
            advanceSource(consumedIndex);
        }
        Head<R> head = heads.poll();
        consumedIndex = head == null ? -1 : head.sourceIndex();
        return head == null ? null : head.row();
    }

    @Override
    public void close() {
        readers.forEach(RowReader::close);
    }

    private void advanceSource(int index) {
        R row = readers.get(index).readRow();
        if (row != null) {
            heads.add(new Head<>(row, index));
        }
    }

    private record Head<R>(R row, int sourceIndex) {}
}
