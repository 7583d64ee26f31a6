package com.rakestone.transport.boringssl;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.rakestone.certificates.PemPair;
import com.rakestone.transport.tls.RecordCipher;
import com.rakestone.transport.tls.TlsProvider;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.ByteArrayInputStream;
import java.io.UncheckedIOException;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;

/** A server for one connection, with a pair that nothing has checked. It asks for a client certificate. */
final class FixedPairProvider implements TlsProvider {
    private final SSLEngine engine;

    FixedPairProvider(PemPair pair) {
        try {
            engine = SslContextBuilder.forServer(
                            new ByteArrayInputStream(pair.certificate().getBytes(UTF_8)),
                            new ByteArrayInputStream(pair.privateKey().getBytes(UTF_8)))
                    .sslProvider(SslProvider.JDK)
                    .clientAuth(ClientAuth.OPTIONAL)
                    .trustManager(InsecureTrustManagerFactory.INSTANCE)
                    .build()
                    .newEngine(UnpooledByteBufAllocator.DEFAULT);
        } catch (SSLException cause) {
            throw new UncheckedIOException(cause);
        }
    }

    String getClientName() {
        try {
            return engine.getSession().getPeerPrincipal().getName();
        } catch (SSLException cause) {
            throw new UncheckedIOException(cause);
        }
    }

    @Override
    public Function<String, SSLEngine> createClientFactory(
            X509ExtendedTrustManager trustManager, X509ExtendedKeyManager keyManager) {
        return JDK.createClientFactory(trustManager, keyManager);
    }

    @Override
    public Supplier<SSLEngine> createServerFactory(X509ExtendedKeyManager ignoredKeyManager) {
        return () -> engine;
    }

    @Override
    public RecordCipher createCipher(SSLEngine finishedEngine) {
        return RecordCipher.ofEngine(finishedEngine);
    }

    @Override
    public void releaseEngine(SSLEngine releasedEngine) {}
}
