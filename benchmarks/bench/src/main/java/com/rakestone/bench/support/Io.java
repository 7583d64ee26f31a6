package com.rakestone.bench.support;

import java.io.IOException;
import java.io.UncheckedIOException;

/** Runs file operations whose failure ends the run. The JDK's exceptions already name the file. */
public final class Io {
    private Io() {}

    public static <T> T call(Operation<T> operation) {
        try {
            return operation.call();
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }

    /** An operation that may throw an {@link IOException}. */
    @FunctionalInterface
    public interface Operation<T> {
        T call() throws IOException;
    }
}
