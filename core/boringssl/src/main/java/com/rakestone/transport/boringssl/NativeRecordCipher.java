package com.rakestone.transport.boringssl;

import com.rakestone.transport.tls.RecordCipher;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.internal.tcnative.SSL;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.agrona.BufferUtil;

/**
 * Calls BoringSSL for the records in direct buffers, because Netty's engine allocates a result for each. The engine keeps
 * no record state in Java after its handshake, so it can still handle heap buffers in between.
 */
final class NativeRecordCipher implements RecordCipher {
    private static final int HEADER_LENGTH = 5;
    private static final int MAX_PLAINTEXT_LENGTH = 16 * 1024;

    /** A record's header and tag, and the session tickets or key update that may precede it. */
    private static final int MAX_OVERHEAD_LENGTH = 1024;

    private static final SSLEngineResult OK = createResult(Status.OK);
    private static final SSLEngineResult OVERFLOW = createResult(Status.BUFFER_OVERFLOW);
    private static final SSLEngineResult CLOSED = createResult(Status.CLOSED);

    /** The engine's pointer to the BIO through which BoringSSL reads and writes records. It has no accessor. */
    private static final VarHandle BIO_POINTER = findBioPointer();

    private final ReferenceCountedOpenSslEngine engine;
    private final long bio;

    NativeRecordCipher(ReferenceCountedOpenSslEngine engine) {
        this.engine = engine;
        bio = (long) BIO_POINTER.get(engine);
    }

    @Override
    public SSLEngineResult wrap(ByteBuffer source, ByteBuffer destination) throws SSLException {
        if (!source.isDirect() || !destination.isDirect() || !source.hasRemaining()) {
            return engine.wrap(source, destination);
        }
        int length = Math.min(source.remaining(), MAX_PLAINTEXT_LENGTH);
        if (destination.remaining() < length + MAX_OVERHEAD_LENGTH) {
            return OVERFLOW;
        }
        long ssl = getSslPointer();
        SSL.bioSetByteBuffer(bio, getAddress(destination), destination.remaining(), true);
        int consumedLength = SSL.writeToSSL(ssl, getAddress(source), length);
        destination.position(destination.limit() - detachBuffer());
        if (consumedLength <= 0) {
            throw createFailure();
        }
        source.position(source.position() + consumedLength);
        return OK;
    }

    /** {@code source} starts with a whole record, or with the header of an oversized one. */
    @Override
    public SSLEngineResult unwrap(ByteBuffer source, ByteBuffer destination) throws SSLException {
        if (!source.isDirect() || !destination.isDirect()) {
            return engine.unwrap(source, destination);
        }
        int bodyLength = Short.toUnsignedInt(source.getShort(source.position() + HEADER_LENGTH - Short.BYTES));
        if (destination.remaining() < bodyLength) {
            return OVERFLOW;
        }
        int length = Math.min(HEADER_LENGTH + bodyLength, source.remaining());
        long ssl = getSslPointer();
        SSL.bioSetByteBuffer(bio, getAddress(source), length, false);
        int producedLength = SSL.readFromSSL(ssl, getAddress(destination), destination.remaining());
        source.position(source.position() + length - detachBuffer());
        if (producedLength > 0) {
            destination.position(destination.position() + producedLength);
            return OK;
        }
        int error = SSL.getError(ssl, producedLength);
        if (error == SSL.SSL_ERROR_WANT_READ) {
            // The record was a session ticket or a key update.
            return OK;
        }
        if (error == SSL.SSL_ERROR_ZERO_RETURN) {
            return CLOSED;
        }
        throw createFailure();
    }

    /** An engine frees its native state, the BIO included, when it is released or fails. */
    private long getSslPointer() throws SSLException {
        long ssl = engine.sslPointer();
        if (ssl == 0) {
            throw new SSLException("the TLS session is closed");
        }
        return ssl;
    }

    /** Returns the number of the buffer's bytes that BoringSSL has not used. */
    private int detachBuffer() {
        int unusedLength = SSL.bioLengthByteBuffer(bio);
        SSL.bioClearByteBuffer(bio);
        return unusedLength;
    }

    private static long getAddress(ByteBuffer buffer) {
        return BufferUtil.address(buffer) + buffer.position();
    }

    private static SSLException createFailure() {
        String description = SSL.getErrorString(SSL.getLastErrorNumber());
        SSL.clearError();
        return new SSLException("TLS record error: " + description);
    }

    private static SSLEngineResult createResult(Status status) {
        return new SSLEngineResult(status, HandshakeStatus.NOT_HANDSHAKING, 0, 0);
    }

    private static VarHandle findBioPointer() {
        try {
            return MethodHandles.privateLookupIn(ReferenceCountedOpenSslEngine.class, MethodHandles.lookup())
                    .findVarHandle(ReferenceCountedOpenSslEngine.class, "networkBIO", long.class);
        } catch (ReflectiveOperationException cause) {
            throw new LinkageError("this Netty version has no field networkBIO", cause);
        }
    }
}
