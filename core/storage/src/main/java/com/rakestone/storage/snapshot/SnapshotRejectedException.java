package com.rakestone.storage.snapshot;

import java.io.Serial;

/** The latest snapshot has failed a concurrent verification. A storage that is opened without one discards that snapshot. */
public final class SnapshotRejectedException extends RuntimeException {
    @Serial
    private static final long serialVersionUID = 1;

    SnapshotRejectedException(Throwable cause) {
        super(cause.getMessage(), cause);
    }
}
