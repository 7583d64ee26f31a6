package com.rakestone.checker.history;

import java.util.Iterator;
import java.util.function.Consumer;

/** Rows that can be read any number of times without being held in memory. */
@FunctionalInterface
public interface RowSource<R> {
    RowReader<R> openReader();

    /** Passes every row to {@code consumer}, which must not retain it. */
    default void forEachRow(Consumer<? super R> consumer) {
        try (RowReader<R> reader = openReader()) {
            for (R row = reader.readRow(); row != null; row = reader.readRow()) {
                consumer.accept(row);
            }
        }
    }

    static <R> RowSource<R> of(Iterable<R> rows) {
        return () -> {
            Iterator<R> iterator = rows.iterator();
            return () -> iterator.hasNext() ? iterator.next() : null;
        };
    }
}
