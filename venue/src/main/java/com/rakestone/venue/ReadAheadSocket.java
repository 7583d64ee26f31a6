package com.rakestone.venue;

import com.rakestone.transport.FrameHandler;
import com.rakestone.transport.FrameQueue;
import com.rakestone.transport.Poller;
import com.rakestone.transport.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;

/** A socket that the {@link ArrivalReader} reads on its own thread. The trading thread gets those reads, and still writes. */
final class ReadAheadSocket implements Socket {
    /** A chunk is the time of one read, followed by its bytes. */
    private static final int CHUNK_TYPE = 0;

    private final FrameQueue chunks;
    private final Socket socket;
    private volatile boolean hasInputEnded;
    private volatile boolean isClosed;

    // Owned by the reader's thread.
    private final ByteBuffer chunkBytes;
    private final UnsafeBuffer chunk;
    private int pendingChunkLength;

    // Owned by the trading thread.
    private final FrameHandler chunkHandler = this::copyChunk;
    private ByteBuffer destination = ByteBuffer.allocate(0);
    private int copiedLength = Long.BYTES;
    private long readTimeNs;

    ReadAheadSocket(Socket socket, ArrivalReader.Buffers buffers, long previousReadTimeNs) {
        this.socket = socket;
        chunks = buffers.chunks();
        chunkBytes = buffers.chunkBytes();
        chunk = new UnsafeBuffer(chunkBytes);
        readTimeNs = previousReadTimeNs;
    }

    /** Returns when the reader received the bytes that {@link #read} returned last. */
    long getReadTimeNs() {
        return readTimeNs;
    }

    @Override
    public void attach(Poller poller) {
        socket.attach(poller);
    }

    @Override
    public void detach() {
        socket.detach();
    }

    @Override
    public boolean finishConnect() {
        return true;
    }

    @Override
    public String getRemoteHost() {
        return socket.getRemoteHost();
    }

    @Override
    public boolean isReadable() {
        return hasInputEnded || !chunks.isEmpty();
    }

    @Override
    public int getReadableByteCount() throws IOException {
        return socket.getReadableByteCount();
    }

    /** Returns bytes of one chunk only, so that they have one read time. */
    @Override
    public int read(ByteBuffer target) {
        if (hasInputEnded && chunks.isEmpty()) {
            return -1;
        }
        int startPosition = target.position();
        destination = target;
        chunks.poll(chunkHandler, 1);
        return target.position() - startPosition;
    }

    @Override
    public int write(ByteBuffer source) throws IOException {
        return socket.write(source);
    }

    /** The reader closes the underlying socket in its next duty cycle. */
    @Override
    public void close() {
        isClosed = true;
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Makes at most one read, on the reader's thread. Returns the work count. */
    int readChunk(NanoClock clock) {
        if (pendingChunkLength == 0 && !hasInputEnded && socket.isReadable()) {
            int byteCount = readSocket();
            chunk.putLong(0, clock.nanoTime());
            pendingChunkLength = byteCount > 0 ? Long.BYTES + byteCount : 0;
            if (byteCount < 0) {
                socket.detach();
                hasInputEnded = true;
                chunks.wakeConsumer();
            }
        }
        if (pendingChunkLength == 0 || !chunks.offer(CHUNK_TYPE, chunk, 0, pendingChunkLength)) {
            return 0;
        }
        pendingChunkLength = 0;
        chunks.wakeConsumer();
        return 1;
    }

    /** Closes the underlying socket and returns the emptied buffers. The trading thread must no longer use it. */
    ArrivalReader.Buffers releaseBuffers() {
        socket.close();
        while (!chunks.isEmpty()) {
            chunks.poll((type, buffer, offset, length) -> true, Integer.MAX_VALUE);
        }
        return new ArrivalReader.Buffers(chunks, chunkBytes);
    }

    /** The venue treats a reset like the end of the stream. */
    private int readSocket() {
        try {
            return socket.read(chunkBytes.clear().position(Long.BYTES));
        } catch (IOException reset) {
            return -1;
        }
    }

    private boolean copyChunk(int type, DirectBuffer buffer, int offset, int length) {
        int byteCount = Math.min(length - copiedLength, destination.remaining());
        readTimeNs = buffer.getLong(offset);
        buffer.getBytes(offset + copiedLength, destination, byteCount);
        boolean isComplete = copiedLength + byteCount == length;
        copiedLength = isComplete ? Long.BYTES : copiedLength + byteCount;
        return isComplete;
    }
}
