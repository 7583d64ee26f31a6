package com.rakestone.storage.disk;

import java.io.IOException;

/** A failed disk operation or unusable stored data. A running replica stops; it never retries the operation. */
public final class StorageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public StorageException(String message) {
        super(message);
    }

    public StorageException(String message, IOException cause) {
        super(message + ": " + cause, cause);
    }
}
