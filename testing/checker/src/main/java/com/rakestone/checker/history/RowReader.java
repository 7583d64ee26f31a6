package com.rakestone.checker.history;

import org.jspecify.annotations.Nullable;

/** One pass over rows. Not thread-safe. */
@FunctionalInterface
public interface RowReader<R> extends AutoCloseable {
    /** Returns the next row, or null after the last one. The reader may overwrite the row in its next call. */
    @Nullable
    R readRow();

    @Override
    default void close() {}
}
