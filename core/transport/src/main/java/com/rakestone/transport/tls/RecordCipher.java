package com.rakestone.transport.tls;

import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;

/**
 * {@link SSLEngine}'s two operations on one record. A result has only its statuses, so that it can be a constant: the
 * buffers' positions show the byte counts.
 */
public interface RecordCipher {
    SSLEngineResult wrap(ByteBuffer source, ByteBuffer destination) throws SSLException;

    SSLEngineResult unwrap(ByteBuffer source, ByteBuffer destination) throws SSLException;

    static RecordCipher ofEngine(SSLEngine engine) {
        return new RecordCipher() {
            @Override
            public SSLEngineResult wrap(ByteBuffer source, ByteBuffer destination) throws SSLException {
                return engine.wrap(source, destination);
            }

            @Override
            public SSLEngineResult unwrap(ByteBuffer source, ByteBuffer destination) throws SSLException {
                return engine.unwrap(source, destination);
            }
        };
    }
}
