package com.rakestone.engine;

import com.rakestone.engine.table.SnapshotCursor;
import java.io.ByteArrayOutputStream;
import org.agrona.concurrent.UnsafeBuffer;

public final class Snapshots {
    private static final int READ_LENGTH = 100;

    private Snapshots() {}

    /** Reads a snapshot in small parts, and runs {@code beforeEachRead} while it is in progress. */
    static byte[] takeSnapshot(Engine engine, Runnable beforeEachRead) {
        return readSnapshot(engine.startSnapshot(), beforeEachRead);
    }

    public static byte[] readSnapshot(SnapshotCursor cursor, Runnable beforeEachRead) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        UnsafeBuffer part = new UnsafeBuffer(new byte[READ_LENGTH]);
        try (cursor) {
            while (!cursor.isComplete()) {
                beforeEachRead.run();
                bytes.write(part.byteArray(), 0, cursor.read(part, 0, READ_LENGTH));
            }
        }
        return bytes.toByteArray();
    }

    static byte[] takeSnapshot(Engine engine) {
        return takeSnapshot(engine, () -> {});
    }
}
