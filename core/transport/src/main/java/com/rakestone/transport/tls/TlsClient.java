package com.rakestone.transport.tls;

import com.rakestone.transport.Socket;
import com.rakestone.transport.TransportContext;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** The TLS of outbound connections: which addresses use it, and whom to trust. It loads nothing until one does. Thread-safe. */
public final class TlsClient {
    /** Plaintext to every address. */
    public static final TlsClient PLAINTEXT = new TlsClient(TlsMode.OFF, null, null, TlsProvider.JDK);

    /** Plaintext to loopback addresses. Every other address is an error. */
    public static final TlsClient LOOPBACK_ONLY = new TlsClient(TlsMode.AUTO, null, null, TlsProvider.JDK);

    private final TlsMode mode;
    private final @Nullable TrustedAuthorities authorities;
    private final @Nullable TlsCertificate certificate;
    private final TlsProvider provider;
    private final AtomicBoolean isPrepared = new AtomicBoolean();
    private @Nullable Function<String, SSLEngine> engineFactory;

    public TlsClient(TlsMode mode, TrustedAuthorities authorities, TlsProvider provider) {
        this(mode, authorities, null, provider);
    }

    private TlsClient(
            TlsMode mode,
            @Nullable TrustedAuthorities authorities,
            @Nullable TlsCertificate certificate,
            TlsProvider provider) {
        this.certificate = certificate;
        this.mode = mode;
        this.authorities = authorities;
        this.provider = provider;
    }

    /** Uses the JDK's engine and the CA certificates in {@code caFile}. A bad change of it is logged to {@link System.Logger}. */
    public static TlsClient create(TlsMode mode, Path caFile) {
        return new TlsClient(mode, new TrustedAuthorities(caFile, TlsClient::logWarning), TlsProvider.JDK);
    }

    /** Returns a client with this one's addresses and CAs, and the engine of {@code otherProvider}. */
    public TlsClient withProvider(TlsProvider otherProvider) {
        return new TlsClient(mode, authorities, certificate, otherProvider);
    }

    /** Returns a client that presents {@code clientCertificate} to a server that asks for one. */
    public TlsClient withCertificate(TlsCertificate clientCertificate) {
        return new TlsClient(mode, authorities, clientCertificate, provider);
    }

    /**
     * If any of {@code addresses} uses TLS, checks the CA file, starts the handshake threads and loads the engine on one of
     * them. The first connection otherwise does, within its timeout.
     *
     * @throws TlsConfigurationException if the CA file is missing or unusable
     */
    public void prepareFor(Collection<InetSocketAddress> addresses) {
        addresses.stream()
                .map(InetSocketAddress::getHostString)
                .filter(mode::isEnabledFor)
                .findFirst()
                .ifPresent(host -> {
                    var unused = loadAuthorities(host);
                    HandshakeThreads.OUTBOUND.prestartAllCoreThreads();
                    if (isPrepared.compareAndSet(false, true)) {
                        encodeDiscardedHello(host);
                    }
                });
    }

    /** Returns whether this process is computing a step of any outbound handshake, and so does not wait for its peer. */
    public static boolean isComputingHandshake() {
        return HandshakeThreads.OUTBOUND.getActiveCount() > 0;
    }

    /** Returns a context whose connections use this client's TLS, in place of any that {@code context} has. */
    public TransportContext wrapContext(TransportContext context) {
        return context.withNetwork(new TlsNetwork(context.network().getPlaintextNetwork(), this, null));
    }

    Socket wrapSocket(Socket socket, String host) {
        if (!mode.isEnabledFor(host)) {
            return socket;
        }
        AtomicBoolean isRetired = new AtomicBoolean();
        return new TlsSocket(
                socket, TlsSocket.Role.CLIENT, () -> createWatchedEngine(host, isRetired), provider, isRetired);
    }

    private SSLEngine createWatchedEngine(String host, AtomicBoolean isRetired) {
        SSLEngine engine = createEngine(host);
        Objects.requireNonNull(authorities).watchServer(engine, isRetired);
        return engine;
    }

    private SSLEngine createEngine(String host) {
        SSLEngine engine = loadEngineFactory(host).apply(Hosts.removeBrackets(host));
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        engine.setSSLParameters(parameters);
        return engine;
    }

    /** Most of a cold handshake's time is the loading of classes, which its first message triggers. */
    private void encodeDiscardedHello(String host) {
        TlsHandshake handshake = new TlsHandshake(
                RecordBuffers.acquire(), () -> createEngine(host), provider, HandshakeThreads.OUTBOUND);
        handshake.startStep(handshake::release);
    }

    private synchronized Function<String, SSLEngine> loadEngineFactory(String host) {
        if (engineFactory == null) {
            engineFactory = provider.createClientFactory(loadAuthorities(host), certificate);
        }
        return engineFactory;
    }

    private TrustedAuthorities loadAuthorities(String host) {
        if (authorities == null) {
            throw new TlsConfigurationException("a connection to " + host + " uses TLS, but no CA file is set; pass "
                    + "TlsClient.create(mode, caFile), or TlsClient.PLAINTEXT for a cluster with tls = \"off\"");
        }
        var unused = authorities.loadCertificates();
        return authorities;
    }

    private static void logWarning(String message) {
        System.getLogger(TlsClient.class.getName()).log(System.Logger.Level.WARNING, message);
    }
}
