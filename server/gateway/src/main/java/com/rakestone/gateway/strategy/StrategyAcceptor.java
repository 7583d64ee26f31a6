package com.rakestone.gateway.strategy;

import com.rakestone.config.ClusterConfiguration;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.gateway.pipeline.EventChannel;
import com.rakestone.gateway.pipeline.ProgressFlag;
import com.rakestone.gateway.pipeline.StageChannels;
import com.rakestone.gateway.pipeline.StrategyChannel;
import com.rakestone.protocol.WireProtocol;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.transport.Acceptor;
import com.rakestone.transport.BufferSizes;
import com.rakestone.transport.ClusterSecret;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Credential;
import com.rakestone.transport.CredentialSource;
import com.rakestone.transport.Principal;
import com.rakestone.transport.Relay;
import com.rakestone.transport.TransportContext;
import java.net.InetSocketAddress;
import java.util.function.BiConsumer;
import org.agrona.concurrent.Agent;
import org.jspecify.annotations.Nullable;

/** Authenticates strategies off the order path, and hands each connection to the stage that owns its strategy. */
public final class StrategyAcceptor implements Agent, AutoCloseable {
    private final Acceptor acceptor;
    private final ClusterSecret secret;
    private final CredentialSource strategyKeys;
    private final ProgressFlag stageProgress;
    private final EventChannel eventChannel;
    private final BiConsumer<Principal, Connection> dispatcher;

    public StrategyAcceptor(
            TransportContext transport,
            InetSocketAddress address,
            ClusterSecret secret,
            BufferSizes bufferSizes,
            StageChannels channels) {
        this.secret = secret;
        eventChannel = channels.events();
        stageProgress = channels.admin().acceptorProgress;
        // Whether the strategy exists and its key is current is decided by the state machine, at the logon.
        strategyKeys = principal -> WireProtocol.ofRole(principal.role()) == WireProtocol.STRATEGY
                        && principal.id() > 0
                        && principal.id() <= ClusterConfiguration.MAX_ID
                ? secret.deriveCredential(principal)
                : null;
        acceptor = new Acceptor(transport, address, secret.getClusterId(), strategyKeys, bufferSizes);
        dispatcher = (principal, connection) -> {
            StrategyChannel channel = channels.strategies().getChannel(principal.id());
            if (connection.isRelayed() && RelayLimit.isRefused(channel, principal)) {
                connection.close("the stage is full, and hears this key directly");
                return;
            }
            connection.detach();
            if (!channel.arrivals.offer(new StrategyChannel.Arrival(principal, connection))) {
                connection.close("the arrival queue of the strategy stage is full");
            }
            channel.wakeup.run();
        };
    }

    /** Accepts requests for a tunnel from strategies, and from replicas that present a venue's trading key. */
    public void setRelay(Relay relay) {
        acceptor.setRelay(relay, this::findRelayCredential);
    }

    /** An observer key is revoked with its strategy's key. */
    public static boolean isRevoked(Principal principal, ReferenceSnapshot referenceData) {
        Role role = principal.role() == Role.OBSERVER ? Role.STRATEGY : principal.role();
        return principal.keyGeneration() < referenceData.getMinKeyGeneration(role, principal.id());
    }

    /** The tunnels of a revoked key would count against the limit of its replacement. */
    private @Nullable Credential findRelayCredential(Principal principal) {
        if (isRevoked(principal, eventChannel.referenceData)) {
            return null;
        }
        return principal.role() == Role.VENUE_TRADE
                ? secret.deriveCredential(principal)
                : strategyKeys.findCredential(principal);
    }

    /** Any thread may call it. */
    public boolean isAcceptFailing() {
        return acceptor.isAcceptFailing();
    }

    @Override
    public int doWork() {
        stageProgress.recordProgress();
        return acceptor.poll(dispatcher);
    }

    @Override
    public String roleName() {
        return "strategy-acceptor";
    }

    @Override
    public void close() {
        acceptor.close();
    }
}
