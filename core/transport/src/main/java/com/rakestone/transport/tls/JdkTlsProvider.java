package com.rakestone.transport.tls;

import java.security.GeneralSecurityException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

final class JdkTlsProvider implements TlsProvider {
    /** The JDK caches no session for a peer without a port. */
    private static final int NO_PORT = -1;

    static SSLContext createContext(@Nullable KeyManager keyManager, @Nullable TrustManager trustManager) {
        try {
            SSLContext context = SSLContext.getInstance(PROTOCOL);
            context.init(
                    Stream.ofNullable(keyManager).toArray(KeyManager[]::new),
                    Stream.ofNullable(trustManager).toArray(TrustManager[]::new),
                    null);
            return context;
        } catch (GeneralSecurityException cause) {
            throw new IllegalStateException("this JDK does not support " + PROTOCOL, cause);
        }
    }

    @Override
    public Function<String, SSLEngine> createClientFactory(
            X509ExtendedTrustManager trustManager, @Nullable X509ExtendedKeyManager keyManager) {
        SSLContext context = createContext(keyManager, trustManager);
        return host -> configureEngine(context.createSSLEngine(host, NO_PORT), true);
    }

    @Override
    public Supplier<SSLEngine> createServerFactory(X509ExtendedKeyManager keyManager) {
        SSLContext context = createContext(keyManager, null);
        return () -> configureEngine(context.createSSLEngine(), false);
    }

    @Override
    public RecordCipher createCipher(SSLEngine engine) {
        return RecordCipher.ofEngine(engine);
    }

    @Override
    public void releaseEngine(SSLEngine engine) {}

    private static SSLEngine configureEngine(SSLEngine engine, boolean isClient) {
        engine.setUseClientMode(isClient);
        engine.setEnabledProtocols(new String[] {PROTOCOL});
        return engine;
    }
}
