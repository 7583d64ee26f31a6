package com.rakestone.storage.disk;

import java.io.IOException;

/** Converts an {@link IOException} into a {@link StorageException} that names the operation and its target. */
public final class IoCalls {
    private IoCalls() {}

    /** An I/O operation with a result. */
    public interface IoSupplier<T> {
        T get() throws IOException;
    }

    /** An I/O operation without a result. */
    public interface IoAction {
        void run() throws IOException;
    }

    public static <T> T call(String operation, Object target, IoSupplier<T> supplier) {
        try {
            return supplier.get();
        } catch (IOException e) {
            throw createFailure(operation, target, e);
        }
    }

    public static void run(String operation, Object target, IoAction action) {
        try {
            action.run();
        } catch (IOException e) {
            throw createFailure(operation, target, e);
        }
    }

    static StorageException createFailure(String operation, Object target, IOException cause) {
        return new StorageException("Cannot " + operation + " " + target, cause);
    }
}
