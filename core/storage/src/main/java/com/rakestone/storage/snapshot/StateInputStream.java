package com.rakestone.storage.snapshot;

import java.io.IOException;
import java.io.InputStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** Verifies a snapshot's state at its last byte, so that a reader which never reads past the end is covered too. */
final class StateInputStream extends CheckedInputStream {
    private final Snapshot snapshot;
    private long readLength;

    StateInputStream(InputStream input, Snapshot snapshot) {
        super(input, new CRC32C());
        this.snapshot = snapshot;
    }

    @Override
    public int read() throws IOException {
        int value = super.read();
        recordRead(value < 0 ? 0 : 1);
        return value;
    }

    @Override
    public int read(byte[] target, int offset, int maxLength) throws IOException {
        int length = super.read(target, offset, maxLength);
        recordRead(Math.max(0, length));
        return length;
    }

    private void recordRead(int length) throws IOException {
        readLength += length;
        if (readLength == snapshot.stateLength() && (int) getChecksum().getValue() != snapshot.stateChecksum()) {
            throw new IOException(SnapshotFiles.getStateName(snapshot.number()) + " does not match its checksum");
        }
    }
}
