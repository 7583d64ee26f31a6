package com.rakestone.bench.spool;

import com.rakestone.protocol.Varints;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.agrona.CloseHelper;

/** Writes records of zigzag variable-length integers to a stream, without allocating. */
final class RecordWriter implements AutoCloseable {
    static final int FORMAT_VERSION = 1;

    /** A record has at most sixteen fields. */
    static final int MAX_RECORD_LENGTH = 16 * Varints.MAX_LENGTH;

    static final int BUFFER_LENGTH = 8192;

    private final OutputStream output;
    private final byte[] buffer = new byte[BUFFER_LENGTH];
    private int position;

    RecordWriter(OutputStream output) {
        this.output = output;
        putLong(FORMAT_VERSION);
    }

    void putLong(long value) {
        position = Varints.putSigned(buffer, position, value);
    }

    void endRecord() {
        if (position > BUFFER_LENGTH - MAX_RECORD_LENGTH) {
            flushBuffer();
        }
    }

    @Override
    public void close() {
        flushBuffer();
        CloseHelper.close(output);
    }

    private void flushBuffer() {
        try {
            output.write(buffer, 0, position);
            position = 0;
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot write a spool file", cause);
        }
    }
}
