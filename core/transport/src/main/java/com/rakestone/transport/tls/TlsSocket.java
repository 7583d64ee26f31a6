package com.rakestone.transport.tls;

import com.rakestone.protocol.sbe.RefusalReason;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Poller;
import com.rakestone.transport.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * TLS over another socket. {@link #read} and {@link #write} advance the handshake and return 0 until it has finished, so
 * the timeouts and limits of the protocol's own handshake cover it.
 */
final class TlsSocket implements Socket {
    enum Role {
        CLIENT,
        SERVER,

        /** A server that passes a plaintext client's bytes through. */
        OPTIONAL_SERVER
    }

    private enum State {
        /** No record header has been received. */
        DETECTING,
        HANDSHAKING,
        ENCRYPTED,
        PLAINTEXT,
        CLOSED
    }

    private static final String MISMATCH_REMEDY = "give both ends the same 'tls' setting and address in cluster.toml";

    private final Socket socket;
    private final Role role;
    private final AtomicBoolean isRetired;
    private final RecordBuffers buffers = RecordBuffers.acquire();
    private final TlsHandshake handshake;
    private State state = State.DETECTING;
    private @Nullable RecordCodec codec;
    private @Nullable Poller poller;
    private boolean isConnected;

    /** Whether a handshake step was started whose result has not been taken. */
    private boolean hasStep;

    /** Once {@code isRetired} is set, an encrypted connection fails at its next read. */
    TlsSocket(
            Socket socket,
            Role role,
            Supplier<SSLEngine> engineFactory,
            TlsProvider provider,
            AtomicBoolean isRetired) {
        this.isRetired = isRetired;
        this.socket = socket;
        this.role = role;
        isConnected = role != Role.CLIENT;
        handshake = new TlsHandshake(
                buffers,
                engineFactory,
                provider,
                role == Role.CLIENT ? HandshakeThreads.OUTBOUND : HandshakeThreads.INBOUND);
    }

    @Override
    public void attach(Poller threadPoller) {
        poller = threadPoller;
        socket.attach(threadPoller);
        wakeIfBuffered();
    }

    @Override
    public void detach() {
        socket.detach();
    }

    @Override
    public boolean finishConnect() throws IOException {
        if (!isConnected && socket.finishConnect()) {
            isConnected = true;
            startStep();
        }
        return isConnected;
    }

    @Override
    public boolean finishHandshake() throws IOException {
        if (state == State.CLOSED) {
            throw new ClosedChannelException();
        }
        if (isHandshaking() && !handshake.isStepRunning()) {
            advanceHandshake();
        }
        return !isHandshaking();
    }

    @Override
    public String getRemoteHost() {
        return socket.getRemoteHost();
    }

    @Override
    public boolean isReadable() {
        return switch (state) {
            case ENCRYPTED -> socket.isReadable() || hasBufferedInput() || isRetired.get();
            case PLAINTEXT -> socket.isReadable() || hasBufferedInput();
            case DETECTING, HANDSHAKING ->
                hasStep ? !handshake.isStepRunning() : socket.isReadable() || buffers.outbound.hasRemaining();
            case CLOSED -> false;
        };
    }

    /** A record's length does not bound its content from below, so only decrypted bytes count. */
    @Override
    public int getReadableByteCount() throws IOException {
        return switch (state) {
            case ENCRYPTED -> buffers.plaintext.remaining();
            case PLAINTEXT -> buffers.inbound.remaining() + socket.getReadableByteCount();
            default -> 0;
        };
    }

    @Override
    public int getUnsentByteCount() {
        return state == State.ENCRYPTED ? buffers.outbound.remaining() : 0;
    }

    @Override
    public int read(ByteBuffer destination) throws IOException {
        if (state != State.ENCRYPTED && !finishHandshake()) {
            return 0;
        }
        int byteCount = codec == null ? readPlaintext(destination) : readRecords(codec, destination);
        wakeIfBuffered();
        return byteCount;
    }

    @Override
    public int write(ByteBuffer source) throws IOException {
        if (state != State.ENCRYPTED && !finishHandshake()) {
            return 0;
        }
        if (codec == null) {
            return socket.write(source);
        }
        int startPosition = source.position();
        while (buffers.writeTo(socket) && source.hasRemaining()) {
            codec.encryptBytes(source);
        }
        return source.position() - startPosition;
    }

    /** It sends no close_notify: frames show a truncation, and the socket may be full. */
    @Override
    public void close() {
        if (state != State.CLOSED) {
            state = State.CLOSED;
            socket.close();
            handshake.release();
        }
    }

    private int readRecords(RecordCodec recordCodec, ByteBuffer destination) throws IOException {
        if (isRetired.get()) {
            throw new SSLException("the CA of this connection's certificate is retired");
        }
        int startPosition = destination.position();
        boolean isEndOfStream = false;
        int lastReadPosition = -1;
        while (destination.hasRemaining() && !isEndOfStream) {
            if (buffers.plaintext.hasRemaining()) {
                RecordBuffers.moveBytes(buffers.plaintext, destination);
            } else if (recordCodec.isPeerClosed()) {
                isEndOfStream = true;
            } else if (buffers.hasRecord()) {
                boolean isDecrypted = recordCodec.tryDecryptRecord(destination);
                if (!isDecrypted && !buffers.writeTo(socket)) {
                    break;
                }
            } else if (socket.isReadable() && destination.position() > lastReadPosition) {
                // It reads again only after progress, so a stream of empty records cannot keep the thread here.
                lastReadPosition = destination.position();
                isEndOfStream = buffers.readFrom(socket) < 0;
            } else {
                break;
            }
        }
        int byteCount = destination.position() - startPosition;
        return byteCount == 0 && isEndOfStream ? -1 : byteCount;
    }

    private int readPlaintext(ByteBuffer destination) throws IOException {
        if (!buffers.inbound.hasRemaining()) {
            return socket.read(destination);
        }
        int startPosition = destination.position();
        RecordBuffers.moveBytes(buffers.inbound, destination);
        return destination.position() - startPosition;
    }

    private void advanceHandshake() throws IOException {
        hasStep = false;
        // A failed step leaves an alert.
        buffers.writeTo(socket);
        codec = handshake.findFinishedCodec();
        if (codec != null) {
            state = State.ENCRYPTED;
            wakeIfBuffered();
            return;
        }
        if (socket.isReadable() && buffers.readFrom(socket) < 0) {
            throw new SSLException("TLS handshake failed: closed by the peer");
        }
        if (state == State.DETECTING && buffers.hasRecordHeader()) {
            state = detectProtocol();
        }
        if (state == State.HANDSHAKING && buffers.hasRecord()) {
            startStep();
        }
    }

    private State detectProtocol() throws SSLException {
        if (buffers.isTlsStream()) {
            return State.HANDSHAKING;
        }
        if (role == Role.OPTIONAL_SERVER) {
            return State.PLAINTEXT;
        }
        if (role == Role.SERVER) {
            Connection.refuseSocket(
                    socket,
                    RefusalReason.UNSUPPORTED_VERSION,
                    "this port requires TLS, but the client sent plaintext; " + MISMATCH_REMEDY
                            + ", and use a client of release 0.3.0 or later");
        }
        throw new SSLException("this end uses TLS, but the peer sent plaintext; " + MISMATCH_REMEDY);
    }

    private void startStep() {
        hasStep = true;
        handshake.startStep(poller == null ? () -> {} : poller::wake);
    }

    private boolean isHandshaking() {
        return state == State.DETECTING || state == State.HANDSHAKING;
    }

    private boolean hasBufferedInput() {
        return codec == null
                ? buffers.inbound.hasRemaining()
                : buffers.plaintext.hasRemaining() || buffers.hasRecord() || codec.isPeerClosed();
    }

    /** The poller sees only the kernel's buffer, so its thread would otherwise block. */
    private void wakeIfBuffered() {
        if (poller != null && (state == State.ENCRYPTED || state == State.PLAINTEXT) && hasBufferedInput()) {
            poller.wake();
        }
    }
}
