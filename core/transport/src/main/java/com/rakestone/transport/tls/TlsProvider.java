package com.rakestone.transport.tls;

import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/** An implementation of {@link SSLEngine}. Its clients resume no session, so each handshake verifies the server. */
public interface TlsProvider {
    String PROTOCOL = "TLSv1.3";

    /** Needs no native library, and allocates 1 to 3 KB for each record. */
    TlsProvider JDK = new JdkTlsProvider();

    /** Returns a function from a server's host to a new engine in client mode. */
    Function<String, SSLEngine> createClientFactory(
            X509ExtendedTrustManager trustManager, @Nullable X509ExtendedKeyManager keyManager);

    /** Returns a supplier of new engines in server mode. */
    Supplier<SSLEngine> createServerFactory(X509ExtendedKeyManager keyManager);

    /** Returns the cipher of an engine whose handshake has finished. */
    RecordCipher createCipher(SSLEngine engine);

    /** Frees the native memory of an engine that is no longer used. */
    void releaseEngine(SSLEngine engine);
}
