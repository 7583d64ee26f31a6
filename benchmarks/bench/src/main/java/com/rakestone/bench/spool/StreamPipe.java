package com.rakestone.bench.spool;

import com.rakestone.storage.disk.BytePipe;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.locks.LockSupport;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A {@link BytePipe} with a blocking stream at each end. Unlike the JDK's piped streams it makes no system call and
 * takes no monitor unless it is empty or full, in which case the caller parks until the other side has advanced.
 */
final class StreamPipe {
    private static final long PARK_PERIOD_NS = 50_000;

    private final BytePipe pipe;
    private volatile boolean isClosed;

    StreamPipe(int capacity) {
        pipe = new BytePipe(capacity);
    }

    int getReadableLength() {
        return pipe.getReadableLength();
    }

    int getWritableLength() {
        return pipe.getWritableLength();
    }

    /** Returns whether the writing side has been closed. */
    boolean isClosed() {
        return isClosed;
    }

    /** The reading side. */
    final class Source extends InputStream {
        private final UnsafeBuffer targetBuffer = new UnsafeBuffer();

        @Override
        public int read(byte[] target, int offset, int maxLength) {
            while (getReadableLength() == 0) {
                if (isClosed && getReadableLength() == 0) {
                    return -1;
                }
                LockSupport.parkNanos(PARK_PERIOD_NS);
            }
            targetBuffer.wrap(target);
            return pipe.read(targetBuffer, offset, maxLength);
        }

        @Override
        public int read() {
            byte[] single = new byte[1];
            return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
        }
    }

    /** The writing side. */
    final class Sink extends OutputStream {
        private final UnsafeBuffer sourceBuffer = new UnsafeBuffer();

        @Override
        public void write(byte[] source, int offset, int totalLength) {
            sourceBuffer.wrap(source);
            int writtenLength = 0;
            while (writtenLength < totalLength) {
                int length = Math.min(totalLength - writtenLength, getWritableLength());
                if (length > 0 && pipe.offer(sourceBuffer, offset + writtenLength, length)) {
                    writtenLength += length;
                } else {
                    LockSupport.parkNanos(PARK_PERIOD_NS);
                }
            }
        }

        @Override
        public void write(int value) {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void close() {
            isClosed = true;
        }
    }
}
