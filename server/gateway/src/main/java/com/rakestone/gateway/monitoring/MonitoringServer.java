package com.rakestone.gateway.monitoring;

import com.rakestone.gateway.metrics.ProbeCollector;
import com.rakestone.protocol.timing.ProbeTimes;
import com.rakestone.transport.tls.TlsProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.agrona.CloseHelper;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.DetectorConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;

/** Serves a replica's HTTP address on threads of its own. No thread waits for a client, and no stage formats a response. */
public final class MonitoringServer implements AutoCloseable {
    static final int MAX_CONNECTION_COUNT = 256;

    private static final long MAX_UNSENT_BYTES = 16 << 20;
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(20);
    private static final int THREAD_COUNT = 4;
    private static final int ACCEPT_BACKLOG = 1024;

    /** Bounds the kernel memory of a client that does not read. */
    private static final int SEND_BUFFER_BYTES = 128 * 1024;

    private final MonitoringOptions options;
    private final ServerSocketChannel channel;
    private final ExecutorService formatter =
            Executors.newSingleThreadExecutor(task -> new Thread(task, "http-formatter"));
    private final ProbeCollector probes = new ProbeCollector(ProbeTimes.INSTANCE);
    private @Nullable Server server;

    private MonitoringServer(MonitoringOptions options, ServerSocketChannel channel) {
        this.options = options;
        this.channel = channel;
    }

    /** Only binds the port, so that a replica that cannot listen fails before it joins its group. */
    public static MonitoringServer bindPort(MonitoringOptions options) {
        InetSocketAddress address = options.resolveBindAddress();
        ServerSocketChannel channel = null;
        try {
            channel = ServerSocketChannel.open();
            channel.socket().bind(address, ACCEPT_BACKLOG);
            return new MonitoringServer(options, channel);
        } catch (IOException cause) {
            CloseHelper.quietClose(channel);
            throw new UncheckedIOException(
                    "cannot listen on http_address " + address + ": " + cause.getMessage(), cause);
        }
    }

    public void startServing() {
        // A fixed pool, because a thread that a stage started would inherit that stage's CPU affinity.
        QueuedThreadPool threads = new QueuedThreadPool(THREAD_COUNT, THREAD_COUNT);
        threads.setName("http");
        threads.setReservedThreads(0);
        ConnectionLimiter limiter = new ConnectionLimiter(MAX_CONNECTION_COUNT, MAX_UNSENT_BYTES);
        server = new Server(threads);
        server.addConnector(createConnector(server, limiter));
        RequestRouter router = new RequestRouter(options, probes, threads, formatter);
        server.setHandler(new HttpHandler(router, new BrowserPolicy(options.configurationSource()), limiter));
        options.certificates().start();
        LifeCycle.start(server);
        router.warmUpStages();
        probes.start();
    }

    @Override
    public void close() {
        CloseHelper.closeAll(
                () -> LifeCycle.stop(server), channel, formatter::shutdownNow, probes, options.certificates());
    }

    private ServerConnector createConnector(Server owner, ConnectionLimiter limiter) {
        HttpConfiguration configuration = new HttpConfiguration();
        configuration.setSendServerVersion(false);
        // The header cache would be the largest allocation of each connection.
        configuration.setHeaderCacheSize(0);
        ServerConnector connector =
                new ServerConnector(owner, 0, 1, createFactories(new HttpConnectionFactory(configuration)));
        connector.setIdleTimeout(IDLE_TIMEOUT.toMillis());
        connector.setAcceptedSendBufferSize(SEND_BUFFER_BYTES);
        connector.addBean(limiter);
        try {
            connector.open(channel);
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot serve http_address " + options.resolveBindAddress(), cause);
        }
        return connector;
    }

    /** Returns the protocols of a connection, the outermost first. */
    private ConnectionFactory[] createFactories(HttpConnectionFactory http) {
        boolean isTlsOptional = options.configuration().tlsOptional();
        if (!isTlsOptional
                && !options.configuration().usesTls(options.getReplica().httpAddress())) {
            return new ConnectionFactory[] {http};
        }
        SslContextFactory.Server context = new SslContextFactory.Server();
        context.setSslContext(options.tls().findCertificate().orElseThrow().createSslContext());
        context.setIncludeProtocols(TlsProvider.PROTOCOL);
        SslConnectionFactory tls = new SslConnectionFactory(context, http.getProtocol());
        // It would refuse a Host header that the certificate lacks, such as that of a probe by IP address.
        tls.setEnsureSecureRequestCustomizer(false);
        return new ConnectionFactory[] {isTlsOptional ? new DetectorConnectionFactory(tls) : tls, http};
    }
}
