package com.rakestone.acceptor;

import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.ReplicaConfiguration;
import com.rakestone.config.StrategyClients;
import com.rakestone.transport.Listener;
import com.rakestone.transport.Socket;
import com.rakestone.transport.TransportContext;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.agrona.concurrent.Agent;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's FIX port. It authenticates each connection, and passes it to the agent of its session. A client returns to its
 * first address after any TCP connection, so the port is open only while this replica can serve a session.
 */
public final class FixPortAgent implements Agent {
    private static final Logger LOG = LoggerFactory.getLogger(FixPortAgent.class);
    private static final long BIND_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    /** The thread of one {@link #getSessionAgents session agent}. */
    public record SessionThread(TransportContext transport, Runnable wakeup) {}

    private final AcceptorContext context;
    private final InetSocketAddress address;
    private final List<SessionAgent> agents = new ArrayList<>();
    private final PendingLogons logons;
    private @Nullable Listener listener;
    private long bindTimeNs;

    private FixPortAgent(
            AcceptorContext context,
            InetSocketAddress address,
            List<SessionOptions> sessions,
            List<SessionThread> threads) {
        this.context = context;
        this.address = address;
        IdHasher hasher = IdHasher.create(context.transport().random().nextLong());
        for (SessionThread thread : threads) {
            List<SessionOptions> share = IntStream.range(0, sessions.size())
                    .filter(index -> index % threads.size() == agents.size())
                    .mapToObj(sessions::get)
                    .toList();
            agents.add(new SessionAgent(share, context.withTransport(thread.transport()), hasher, thread.wakeup()));
        }
        logons = new PendingLogons(context, agents);
        bindTimeNs = context.transport().clock().nanoTime();
    }

    /** Returns whether the replica has a FIX address, and its group a FIX client. */
    public static boolean isConfigured(ClusterConfiguration configuration, int groupId, int replicaId) {
        return configuration
                        .getGroup(groupId)
                        .getReplica(replicaId)
                        .fixAddress()
                        .isPresent()
                && countSessions(configuration, groupId) > 0;
    }

    public static int countSessions(ClusterConfiguration configuration, int groupId) {
        return listSessions(configuration, groupId).size();
    }

    /** Requires {@link #isConfigured}. The sessions are dealt to {@code threads} in the order of the configuration, and their messages share {@code availableBytes}. */
    public static FixPortAgent create(
            ClusterConfiguration configuration,
            int groupId,
            int replicaId,
            AcceptorContext context,
            List<SessionThread> threads,
            long availableBytes) {
        ReplicaConfiguration replica = configuration.getGroup(groupId).getReplica(replicaId);
        return new FixPortAgent(
                context,
                replica.fixAddress().orElseThrow().toBindAddress(replica.bindHost()),
                MemoryBudget.fitSessions(listSessions(configuration, groupId), availableBytes),
                threads);
    }

    /** Returns the agent of each {@link SessionThread}, which the caller runs and closes. */
    public List<Agent> getSessionAgents() {
        return List.copyOf(agents);
    }

    /**
     * Returns whether the port is open and every replica is responsive. If the process freezes then, a kill frees its clients
     * and leaves a quorum. Any thread may call it.
     */
    public boolean isReplaceable() {
        return agents.stream().anyMatch(SessionAgent::hearsEveryReplica);
    }

    @Override
    public int doWork() {
        long nowNs = context.transport().clock().nanoTime();
        int workCount = logons.poll(nowNs);
        boolean isAvailable = false;
        for (int index = 0; index < agents.size(); index++) {
            isAvailable |= agents.get(index).isAvailable();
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
        CloseHelper.closeAll(listener, logons);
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
