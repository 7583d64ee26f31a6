package com.rakestone.transport.tls;

import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;

/** Runs an {@link SSLEngine} on a connection's buffers, and does no I/O. One thread uses it at a time. */
final class RecordCodec {
    private final SSLEngine engine;
    private final TlsProvider provider;
    private final RecordBuffers buffers;
    private final ByteBuffer noBytes = ByteBuffer.allocate(0);
    private RecordCipher cipher;
    private boolean hasStarted;
    private boolean isPeerClosed;

    RecordCodec(SSLEngine engine, TlsProvider provider, RecordBuffers buffers) {
        this.provider = provider;
        cipher = RecordCipher.ofEngine(engine);
        this.engine = engine;
        this.buffers = buffers;
    }

    void releaseEngine() {
        provider.releaseEngine(engine);
    }

    /** Returns whether the peer has sent close_notify. */
    boolean isPeerClosed() {
        return isPeerClosed;
    }

    /** Computes the handshake as far as the received records allow, and returns whether it has finished. */
    boolean advanceHandshake() throws SSLException {
        try {
            if (!hasStarted) {
                hasStarted = true;
                engine.beginHandshake();
            }
            return runHandshake();
        } catch (SSLException failure) {
            encodeAlert();
            throw failure;
        }
    }

    /** Encrypts as many records of {@code source} as the outbound buffer takes. */
    void encryptBytes(ByteBuffer source) throws SSLException {
        boolean hasSpace = true;
        while (hasSpace && source.hasRemaining()) {
            hasSpace = tryEncodeRecord(source);
        }
    }

    /**
     * Decrypts the next record into {@code destination} or, if it does not fit, into the empty plaintext buffer. Returns
     * false if the engine must first answer a key update, for which the outbound buffer has no space.
     */
    boolean tryDecryptRecord(ByteBuffer destination) throws SSLException {
        int startPosition = buffers.inbound.position();
        SSLEngineResult result = cipher.unwrap(buffers.inbound, destination);
        if (result.getStatus() == Status.BUFFER_OVERFLOW) {
            result = decodeIntoPlaintextBuffer();
        }
        checkResult(result);
        if (result.getHandshakeStatus() == HandshakeStatus.NEED_TASK) {
            runTasks();
        }
        if (isPeerClosed) {
            return true;
        }
        if (result.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
            return tryEncodeRecord(noBytes);
        }
        if (buffers.inbound.position() == startPosition) {
            throw new SSLException("a TLS record has an invalid header");
        }
        return true;
    }

    private boolean runHandshake() throws SSLException {
        while (!isPeerClosed) {
            switch (engine.getHandshakeStatus()) {
                case NEED_TASK -> runTasks();
                case NEED_WRAP -> {
                    if (!tryEncodeRecord(noBytes)) {
                        throw new SSLException("the handshake messages exceed the send buffer");
                    }
                }
                case NEED_UNWRAP, NEED_UNWRAP_AGAIN -> {
                    // After a task, BoringSSL's engine continues only in this call, even if no record has arrived.
                    SSLEngineResult result = decodeIntoPlaintextBuffer();
                    if (result.getStatus() != Status.BUFFER_UNDERFLOW || buffers.hasRecord()) {
                        checkResult(result);
                    } else if (engine.getHandshakeStatus() == HandshakeStatus.NEED_UNWRAP) {
                        return false;
                    }
                }
                case FINISHED, NOT_HANDSHAKING -> {
                    cipher = provider.createCipher(engine);
                    return true;
                }
            }
        }
        throw new SSLException("closed by the peer");
    }

    private void encodeAlert() {
        try {
            if (engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
                tryEncodeRecord(noBytes);
            }
        } catch (SSLException closedEngine) {
            // The peer then sees only that the connection closes.
        }
    }

    private boolean tryEncodeRecord(ByteBuffer source) throws SSLException {
        SSLEngineResult result;
        try {
            result = cipher.wrap(source, buffers.outbound.compact());
        } finally {
            buffers.outbound.flip();
        }
        if (result.getStatus() == Status.CLOSED) {
            throw new SSLException("the TLS session is closed");
        }
        return result.getStatus() == Status.OK;
    }

    private SSLEngineResult decodeIntoPlaintextBuffer() throws SSLException {
        try {
            return cipher.unwrap(buffers.inbound, buffers.plaintext.compact());
        } finally {
            buffers.plaintext.flip();
        }
    }

    private void checkResult(SSLEngineResult result) throws SSLException {
        if (result.getStatus() == Status.CLOSED) {
            isPeerClosed = true;
        } else if (result.getStatus() != Status.OK) {
            throw new SSLException("a TLS record has an invalid length");
        }
    }

    private void runTasks() {
        for (Runnable task = engine.getDelegatedTask(); task != null; task = engine.getDelegatedTask()) {
            task.run();
        }
    }
}
