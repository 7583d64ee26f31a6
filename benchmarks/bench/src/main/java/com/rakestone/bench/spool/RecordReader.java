package com.rakestone.bench.spool;

import com.rakestone.protocol.VarintReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import org.agrona.CloseHelper;

/** Reads what a {@link RecordWriter} wrote, without allocating. */
final class RecordReader implements AutoCloseable {
    private final InputStream input;
    private final byte[] buffer = new byte[RecordWriter.BUFFER_LENGTH];
    private final VarintReader reader = new VarintReader(buffer);
    private int limit;

    RecordReader(InputStream input) {
        this.input = input;
        long version = hasRecord() ? getLong() : 0;
        if (version != RecordWriter.FORMAT_VERSION) {
            throw new IllegalStateException(
                    "spool format version is " + version + ", expected " + RecordWriter.FORMAT_VERSION);
        }
    }

    /** Returns whether another record follows, and buffers all of it. */
    boolean hasRecord() {
        if (limit - reader.getOffset() < RecordWriter.MAX_RECORD_LENGTH) {
            fillBuffer();
        }
        return reader.getOffset() < limit;
    }

    long getLong() {
        return reader.readSigned();
    }

    int getInt() {
        return (int) getLong();
    }

    @Override
    public void close() {
        CloseHelper.close(input);
    }

    private void fillBuffer() {
        limit -= reader.getOffset();
        System.arraycopy(buffer, reader.getOffset(), buffer, 0, limit);
        reader.setOffset(0);
        try {
            limit += input.readNBytes(buffer, limit, buffer.length - limit);
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot read a spool file", cause);
        }
    }
}
