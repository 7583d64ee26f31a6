package com.rakestone.acceptor;

import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.ReplicaConfiguration;
import com.rakestone.config.StrategyClients;
import com.rakestone.transport.Listener;
import com.rakestone.transport.Socket;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;
import org.agrona.concurrent.Agent;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's FIX port. A client returns to its first address after any TCP connection, so the port is open only while
 * this replica can serve a session.
 */
public final class FixPortAgent implements Agent {
    private static final Logger LOG = LoggerFactory.getLogger(FixPortAgent.class);
    private static final int MIN_VERSION = 5;
    private static final long BIND_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private final AcceptorContext context;
    private final InetSocketAddress address;
    private final ClientSession[] sessions;
    private final PendingLogons logons;
    private @Nullable Listener listener;
    private long bindTimeNs;
    private volatile boolean isReplaceable;

    private FixPortAgent(AcceptorContext context, InetSocketAddress address, List<SessionOptions> options) {
        this.context = context;
        this.address = address;
        IdHasher hasher = IdHasher.create(context.transport().random().nextLong());
        sessions = options.stream()
                .map(session -> new ClientSession(session, context, hasher))
                .toArray(ClientSession[]::new);
        logons = new PendingLogons(context, List.of(sessions));
        bindTimeNs = context.transport().clock().nanoTime();
    }

    /** Returns whether the replica has a FIX address, and its group a FIX client. */
    public static boolean isConfigured(ClusterConfiguration configuration, int groupId, int replicaId) {
        return configuration
                        .getGroup(groupId)
                        .getReplica(replicaId)
                        .fixAddress()
                        .isPresent()
                && !listSessions(configuration, groupId).isEmpty();
    }

    /** Requires {@link #isConfigured}. */
    public static FixPortAgent create(
            ClusterConfiguration configuration, int groupId, int replicaId, AcceptorContext context) {
        ReplicaConfiguration replica = configuration.getGroup(groupId).getReplica(replicaId);
        return new FixPortAgent(
                context,
                replica.fixAddress().orElseThrow().toBindAddress(replica.bindHost()),
                listSessions(configuration, groupId));
    }

    /**
     * Returns whether the port is open and every replica is responsive. If the process freezes then, a kill frees its clients
     * and leaves a quorum. Any thread may call it.
     */
    public boolean isReplaceable() {
        return isReplaceable;
    }

    @Override
    public int doWork() {
        if (context.referenceData().get().activeVersion() < MIN_VERSION) {
            return 0;
        }
        long nowNs = context.transport().clock().nanoTime();
        int workCount = logons.poll(nowNs);
        boolean isAvailable = false;
        boolean hearsEveryReplica = false;
        for (ClientSession session : sessions) {
            workCount += session.poll(nowNs);
            isAvailable |= session.isAvailable();
            hearsEveryReplica = hearsEveryReplica || session.hearsEveryReplica();
        }
        if (isReplaceable != hearsEveryReplica) {
            isReplaceable = hearsEveryReplica;
        }
        updateListener(isAvailable, nowNs);
        Socket socket = listener == null ? null : listener.accept();
        if (socket != null) {
            logons.addConnection(socket, nowNs);
            workCount++;
        }
        return workCount;
    }

    @Override
    public void onClose() {
        isReplaceable = false;
        CloseHelper.closeAll(listener, logons);
        CloseHelper.closeAll(sessions);
    }

    @Override
    public String roleName() {
        return "fix-acceptor";
    }

    private void updateListener(boolean isAvailable, long nowNs) {
        if (listener != null && !isAvailable) {
            LOG.warn("The FIX port closes, because this replica reaches no primary");
            listener.close();
            listener = null;
        } else if (listener == null && isAvailable && nowNs - bindTimeNs >= 0) {
            try {
                listener = context.transport()
                        .network()
                        .listen(address, context.transport().poller());
                LOG.info("The FIX port is open");
            } catch (UncheckedIOException failure) {
                LOG.error("The FIX port cannot be opened: {}", failure.getMessage());
                bindTimeNs = nowNs + BIND_INTERVAL_NS;
            }
        }
    }

    private static List<SessionOptions> listSessions(ClusterConfiguration configuration, int groupId) {
        return configuration.strategies().stream()
                .filter(strategy -> strategy.fix().isPresent())
                .flatMap(strategy -> StrategyClients.buildRoutes(configuration, strategy.id()).stream()
                        .filter(route -> route.groupId() == groupId)
                        .map(route -> SessionOptions.create(strategy, route)))
                .toList();
    }
}
