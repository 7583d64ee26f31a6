package com.rakestone.transport.memory;

import com.rakestone.transport.ListeningPoller;
import com.rakestone.transport.Poller;
import com.rakestone.transport.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

final class MemorySocket implements Socket {
    final String localHost;
    final String remoteHost;
    final long connectionNumber;
    private final Pipe inbound;
    private final Pipe outbound;
    private @Nullable ListeningPoller view;
    private boolean isConnectPending;

    /** As with TCP, a socket is not reported again until a read has drained it. */
    private boolean isReported;

    MemorySocket(String localHost, String remoteHost, long connectionNumber, Pipe inbound, Pipe outbound) {
        this.connectionNumber = connectionNumber;
        this.localHost = localHost;
        this.remoteHost = remoteHost;
        this.inbound = inbound;
        this.outbound = outbound;
    }

    @Override
    public void attach(Poller poller) {
        if (poller instanceof ListeningPoller listeningPoller) {
            view = listeningPoller;
            isReported = false;
            ((MemoryPoller) listeningPoller.parent()).addSocket(this);
        }
    }

    @Override
    public void detach() {
        if (view != null) {
            ((MemoryPoller) view.parent()).removeSocket(this);
            view = null;
        }
    }

    void reportReadiness() {
        // Unlike with TCP, blocking the link makes a reported socket unreadable without a read.
        isReported = isReported && isReadable();
        if (view != null && (isConnectPending ? finishConnect() : !isReported && isReadable())) {
            isReported = isReadable();
            view.listener().run();
        }
    }

    @Override
    public boolean finishConnect() {
        isConnectPending = !isConnected();
        return !isConnectPending;
    }

    private boolean isConnected() {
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
        int byteCount = inbound.read(destination);
        isReported &= isReadable() && !destination.hasRemaining();
        return byteCount;
    }

    @Override
    public int write(ByteBuffer source) throws IOException {
        if (outbound.isReaderClosed && isConnected() && !inbound.hasDeliveredSegment()) {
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
        detach();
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
