package com.rakestone.fixvenue;

import com.rakestone.transport.tls.TlsCertificate;
import com.rakestone.transport.tls.TlsProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import javax.net.ssl.SSLException;
import org.apache.mina.core.buffer.IoBuffer;
import org.apache.mina.core.session.IoSession;
import org.apache.mina.filter.ssl.SslFilter;
import quickfix.Acceptor;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.FileStoreFactory;
import quickfix.MessageStore;
import quickfix.MessageStoreFactory;
import quickfix.RuntimeError;
import quickfix.SLF4JLogFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.ThreadedSocketAcceptor;
import quickfix.mina.NetworkingOptions;

/** QuickFIX/J's acceptor and its threads, on real sockets. */
final class QuickFixAcceptor implements AutoCloseable {
    /** A parsed message takes kilobytes of heap, which each collection copies, so a backlog stays in the socket. */
    private static final int QUEUE_CAPACITY = 512;

    private final ProbedAcceptor acceptor;

    /** Starts listening. */
    QuickFixAcceptor(FixVenueOptions options, AcceptorResources resources, FixMarket market) {
        InetSocketAddress address = resources.address();
        SessionSettings settings = options.createSessionSettings();
        settings.setString(Acceptor.SETTING_SOCKET_ACCEPT_ADDRESS, address.getHostString());
        settings.setLong(Acceptor.SETTING_SOCKET_ACCEPT_PORT, address.getPort());
        settings.setBool(NetworkingOptions.SETTING_SOCKET_TCP_NODELAY, true);
        settings.setBool(NetworkingOptions.SETTING_SOCKET_REUSE_ADDRESS, true);
        settings.setString(
                FileStoreFactory.SETTING_FILE_STORE_PATH,
                resources.getStoreDirectory().toString());
        MessageStoreFactory stores = options.switches().fixMemoryStore()
                ? id -> createMemoryStore(id, resources.storeCapacity())
                : new FileStoreFactory(settings);
        try {
            acceptor = new ProbedAcceptor(market, stores, settings);
            Optional<SslFilter> tlsFilter = resources.certificate().map(QuickFixAcceptor::createTlsFilter);
            acceptor.setIoFilterChainBuilder(chain -> {
                chain.addFirst("coalescing", new ReportCoalescingFilter());
                tlsFilter.ifPresent(filter -> chain.addFirst("tls", filter));
            });
            // A file store keeps a request's sequence number through a crash, so its row must be written first.
            if (options.switches().fixMemoryStore()) {
                market.setQueueProbe(acceptor::hasQueuedMessages);
            }
            acceptor.start();
        } catch (ConfigError | RuntimeError cause) {
            String problem = "cannot accept FIX sessions on " + address.getHostString() + ":" + address.getPort();
            throw new UncheckedIOException(problem, new IOException(cause.getMessage(), cause));
        }
    }

    int getPort() {
        return ((InetSocketAddress) acceptor.getEndpoints().iterator().next().getLocalAddress()).getPort();
    }

    /** Logs the sessions out, and releases the port. */
    @Override
    public void close() {
        acceptor.stop();
    }

    /** QuickFIX/J's own TLS settings take only a key store file, which it reads once. */
    private static SslFilter createTlsFilter(TlsCertificate certificate) {
        SslFilter filter = new SslFilter(certificate.createSslContext()) {
            /** This MINA version leaves a Logon that arrives together with the client's Finished unread until more input. */
            @Override
            public void messageReceived(NextFilter nextFilter, IoSession session, Object message) throws SSLException {
                boolean wasSecured = isSecured(session);
                super.messageReceived(nextFilter, session, message);
                if (!wasSecured && isSecured(session)) {
                    super.messageReceived(nextFilter, session, IoBuffer.allocate(0));
                }
            }

            /** Sends no close_notify: this MINA version throws when TLS 1.3 needs two records to close. */
            @Override
            public void filterClose(NextFilter nextFilter, IoSession session) {
                nextFilter.filterClose(session);
            }
        };
        filter.setEnabledProtocols(new String[] {TlsProvider.PROTOCOL});
        return filter;
    }

    private static MessageStore createMemoryStore(SessionID sessionId, int capacityBytes) {
        try {
            return new RecentMessageStore(capacityBytes);
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot create the store of " + sessionId, cause);
        }
    }

    /** QuickFIX/J's acceptor, which itself publishes only the total length of its sessions' queues. */
    private static final class ProbedAcceptor extends ThreadedSocketAcceptor {
        ProbedAcceptor(FixMarket market, MessageStoreFactory stores, SessionSettings settings) throws ConfigError {
            super(market, stores, settings, new SLF4JLogFactory(settings), new DefaultMessageFactory(), QUEUE_CAPACITY);
        }

        boolean hasQueuedMessages(SessionID sessionId) {
            return getEventHandlingStrategy().getQueueSize(sessionId) > 0;
        }
    }
}
