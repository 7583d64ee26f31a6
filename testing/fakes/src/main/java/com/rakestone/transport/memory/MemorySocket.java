package com.rakestone.transport.memory;

import com.rakestone.transport.Poller;
import com.rakestone.transport.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;

final class MemorySocket implements Socket {
    final String localHost;
    final String remoteHost;
    final long connectionNumber;
    private final Pipe inbound;
    private final Pipe outbound;

    MemorySocket(String localHost, String remoteHost, long connectionNumber, Pipe inbound, Pipe outbound) {
        this.connectionNumber = connectionNumber;
        this.localHost = localHost;
        this.remoteHost = remoteHost;
        this.inbound = inbound;
        this.outbound = outbound;
    }

    @Override
    public void attach(Poller poller) {}

    @Override
    public void detach() {}

    @Override
    public boolean finishConnect() {
        return inbound.isReachable() && outbound.isReachable();
    }

    @Override
    public String getRemoteHost() {
        return remoteHost;
    }

    @Override
    public boolean isReadable() {
        return inbound.isReset || inbound.hasDeliveredSegment();
    }

    @Override
    public int getReadableByteCount() {
        return inbound.countDeliveredBytes();
    }

    @Override
    public int read(ByteBuffer destination) throws IOException {
        requireNotReset();
        return inbound.read(destination);
    }

    @Override
    public int write(ByteBuffer source) throws IOException {
        if (outbound.isReaderClosed && finishConnect() && !inbound.hasDeliveredSegment()) {
            reset();
        }
        requireNotReset();
        return outbound.write(source);
    }

    @Override
    public void close() {
        if (!isClosed()) {
            closeSilently();
            outbound.writeEndOfStream();
        }
    }

    void closeSilently() {
        inbound.isReaderClosed = true;
    }

    boolean isClosed() {
        return inbound.isReaderClosed;
    }

    void reset() {
        inbound.isReset = true;
        outbound.isReset = true;
    }

    private void requireNotReset() throws IOException {
        if (inbound.isReset) {
            throw new SimulatedSocketException("Connection reset");
        }
    }
}
