package com.rakestone.bench.spool;

import com.rakestone.bench.support.DaemonThreads;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.agrona.BitUtil;
import org.agrona.CloseHelper;

/**
 * Reads files ahead and writes files behind on one background thread, so that the send loops never wait for a disk.
 * Writes are small and synced: on a real disk they spread over the run instead of building up a burst of write-back.
 */
public final class AsyncFileIo implements AutoCloseable {
    private static final int CHUNK_LENGTH = 64 * 1024;
    private static final int MIN_PIPE_CAPACITY = 4 * CHUNK_LENGTH;
    private static final int MAX_PIPE_CAPACITY = 256 * CHUNK_LENGTH;
    private static final long IDLE_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private final List<Transfer> transfers = new CopyOnWriteArrayList<>();
    private final byte[] chunk = new byte[CHUNK_LENGTH];
    private final Thread thread;
    private volatile boolean isClosing;

    public AsyncFileIo() {
        thread = DaemonThreads.start("file-io", this::transferUntilClosed);
    }

    /** Returns a stream of the bytes of {@code file}, of which about {@code bufferLength} are read ahead. */
    public InputStream readAhead(InputStream file, long bufferLength) {
        StreamPipe pipe = createPipe(bufferLength);
        transfers.add(new Transfer(file, pipe.new Sink(), () -> pipe.getWritableLength() >= CHUNK_LENGTH));
        return pipe.new Source();
    }

    /** Returns a stream to {@code file} that buffers about {@code bufferLength} bytes. */
    public OutputStream writeBehind(OutputStream file, long bufferLength) {
        StreamPipe pipe = createPipe(bufferLength);
        transfers.add(new Transfer(
                pipe.new Source(), file, () -> pipe.isClosed() || pipe.getReadableLength() >= CHUNK_LENGTH));
        return pipe.new Sink();
    }

    /** Returns when every closed output stream has been written to its file. */
    @Override
    public void close() {
        isClosing = true;
        DaemonThreads.join(thread);
        transfers.forEach(Transfer::close);
    }

    private static StreamPipe createPipe(long bufferLength) {
        long capacity = Math.min(MAX_PIPE_CAPACITY, Math.max(MIN_PIPE_CAPACITY, bufferLength));
        return new StreamPipe(BitUtil.align((int) capacity, CHUNK_LENGTH));
    }

    private void transferUntilClosed() {
        while (true) {
            boolean wasClosing = isClosing;
            if (transferChunks() == 0) {
                if (wasClosing) {
                    return;
                }
                LockSupport.parkNanos(IDLE_PERIOD_NS);
            }
        }
    }

    private int transferChunks() {
        int chunkCount = 0;
        for (Transfer transfer : transfers) {
            if (transfer.isReady().getAsBoolean()) {
                transferChunk(transfer);
                chunkCount++;
            }
        }
        return chunkCount;
    }

    private void transferChunk(Transfer transfer) {
        try {
            int length = transfer.input().read(chunk, 0, CHUNK_LENGTH);
            if (length >= 0) {
                transfer.output().write(chunk, 0, length);
            } else {
                transfer.close();
                transfers.remove(transfer);
            }
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot read or write a spool file", cause);
        }
    }

    private record Transfer(InputStream input, OutputStream output, BooleanSupplier isReady) {
        void close() {
            CloseHelper.closeAll(input, output);
        }
    }
}
