package com.rakestone.checker.history;

import java.util.Iterator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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

    /** Returns these rows, each modified in place by {@code update}. The readers must fill a row anew in each call. */
    default RowSource<R> updateRows(Consumer<? super R> update) {
        return () -> new RowReader<>() {
            private final RowReader<R> reader = openReader();

            @Override
            public @Nullable R readRow() {
                R row = reader.readRow();
                if (row != null) {
                    update.accept(row);
                }
                return row;
            }

            @Override
            public void close() {
                reader.close();
            }
        };
    }

    static <R> RowSource<R> of(Iterable<R> rows) {
        return () -> {
            Iterator<R> iterator = rows.iterator();
            return () -> iterator.hasNext() ? iterator.next() : null;
        };
    }
}
