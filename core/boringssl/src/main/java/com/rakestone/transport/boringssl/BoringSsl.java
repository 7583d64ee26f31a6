package com.rakestone.transport.boringssl;

import com.rakestone.transport.tls.RecordCipher;
import com.rakestone.transport.tls.TlsProvider;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.ReferenceCountedOpenSslContext;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.ResourceLeakDetector;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * BoringSSL through Netty's engine. With direct buffers it allocates nothing after the handshake, where the JDK's
 * engine allocates kilobytes for each record. It loads the library at its first use, and falls back to the
 * JDK's engine if that fails. See journal/tls.md.
 */
public final class BoringSsl implements TlsProvider {
    public static final TlsProvider PROVIDER = new BoringSsl();

    private static final Logger LOG = LoggerFactory.getLogger(BoringSsl.class);

    /** Initialized at the first use. */
    private static final class Library {
        static final boolean IS_AVAILABLE = tryLoad();

        /** For the copies of heap buffers and of keys: one arena, chunks of 256 KiB, and no cache for each thread. */
        static final ByteBufAllocator ALLOCATOR = new PooledByteBufAllocator(true, 0, 1, 8192, 5, 0, 0, false);

        private static boolean tryLoad() {
            // Its allocator's events load the flight recorder's classes.
            System.setProperty("io.netty.jfr.enabled", "false");
            // A context lasts as long as its process, and is never released.
            ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
            if (!OpenSsl.isAvailable()) {
                LOG.warn(
                        "TLS uses the JDK's engine, whose garbage causes pauses, because BoringSSL did not load: {}. "
                                + "If java.io.tmpdir is mounted noexec, set -Dio.netty.native.workdir.",
                        OpenSsl.unavailabilityCause().toString());
            }
            return OpenSsl.isAvailable();
        }
    }

    private BoringSsl() {}

    @Override
    public Function<String, SSLEngine> createClientFactory(
            X509ExtendedTrustManager trustManager, @Nullable X509ExtendedKeyManager keyManager) {
        CompletableFuture<Function<String, SSLEngine>> factory = loadInBackground(() -> {
            if (!Library.IS_AVAILABLE) {
                return JDK.createClientFactory(trustManager, keyManager);
            }
            SslContext context = buildContext(
                    SslContextBuilder.forClient().trustManager(trustManager).keyManager(keyManager));
            return host -> context.newEngine(Library.ALLOCATOR, host, -1);
        });
        return host -> factory.join().apply(host);
    }

    @Override
    public Supplier<SSLEngine> createServerFactory(X509ExtendedKeyManager keyManager) {
        CompletableFuture<Supplier<SSLEngine>> factory = loadInBackground(() -> {
            if (!Library.IS_AVAILABLE) {
                return JDK.createServerFactory(keyManager);
            }
            SslContext context = buildContext(SslContextBuilder.forServer(keyManager));
            return () -> context.newEngine(Library.ALLOCATOR);
        });
        return () -> factory.join().get();
    }

    @Override
    public RecordCipher createCipher(SSLEngine engine) {
        return engine instanceof ReferenceCountedOpenSslEngine nativeEngine
                ? new NativeRecordCipher(nativeEngine)
                : JDK.createCipher(engine);
    }

    @Override
    public void releaseEngine(SSLEngine engine) {
        ReferenceCountUtil.release(engine);
    }

    /** The library takes 0.5 s to load, in which a restarting gateway opens its data. Only handshake threads wait for it. */
    private static <T> CompletableFuture<T> loadInBackground(Supplier<T> loader) {
        return CompletableFuture.supplyAsync(loader, task -> {
            Thread thread = new Thread(task, "boringssl-loader");
            thread.setDaemon(true);
            thread.start();
        });
    }

    private static SslContext buildContext(SslContextBuilder builder) {
        try {
            ReferenceCountedOpenSslContext context =
                    (ReferenceCountedOpenSslContext) builder.sslProvider(SslProvider.OPENSSL_REFCNT)
                            .protocols(PROTOCOL)
                            .build();
            context.sessionContext().setSessionCacheEnabled(false);
            return context;
        } catch (SSLException cause) {
            throw new IllegalStateException("cannot create a BoringSSL context", cause);
        }
    }
}
