package com.rakestone.warmup;

import com.rakestone.client.ClientOptions;
import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.Layout;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.config.StrategyClients;
import com.rakestone.config.StrategyConfiguration;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.gateway.GatewayIdentity;
import com.rakestone.gateway.StageThreads;
import com.rakestone.gateway.pipeline.Stage;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.transport.ClusterSecret;
import com.rakestone.transport.Credential;
import com.rakestone.transport.Network;
import com.rakestone.transport.Principal;
import com.rakestone.transport.TransportContext;
import com.rakestone.venue.VenueAgent;
import com.rakestone.venue.VenueOptions;
import com.rakestone.venue.VenueSizes;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.agrona.concurrent.SystemNanoClock;

/** Two venues, their one or two groups and a few strategies on the calling thread. */
final class WarmUpCluster implements StageThreads, AutoCloseable {
    private static final int STRATEGY_COUNT = 3;
    private static final long CLUSTER_ID = 1;

    private final TransportContext transport;
    private final List<WarmUpGateway> gateways = new ArrayList<>();
    private final List<VenueAgent> venues = new ArrayList<>();
    private final List<WarmUpFixVenue> fixVenues = new ArrayList<>();
    private final List<WarmUpOuchVenue> ouchVenues = new ArrayList<>();
    private final List<WarmUpStrategy> strategies = new ArrayList<>();
    private final List<WarmUpFixClient> fixClients = new ArrayList<>();
    private int faultCount;

    WarmUpCluster(Layout layout, Set<VenueProtocolName> protocols, boolean hasFixClient) {
        Network network = new LoopbackNetwork();
        transport = new TransportContext(network, network.createPoller(), SystemNanoClock.INSTANCE, new SecureRandom());
        ClusterSecret secret = ClusterSecret.generate(CLUSTER_ID, transport.random());
        ClusterConfiguration configuration = createConfiguration(layout, protocols, hasFixClient);
        for (SessionConfiguration session : configuration.sessions()) {
            VenueConfiguration venue = configuration.getVenue(session.venue());
            if (venue.isFix()) {
                fixVenues.add(new WarmUpFixVenue(venue, session, transport));
            } else if (venue.isOuch()) {
                ouchVenues.add(new WarmUpOuchVenue(venue, transport));
            } else {
                venues.add(createVenue(venue, secret));
            }
        }
        for (GroupConfiguration group : configuration.groups()) {
            for (int replicaId = 0; replicaId < group.countMembers(); replicaId++) {
                gateways.add(
                        new WarmUpGateway(new GatewayIdentity(configuration, secret, group.id(), replicaId), this));
            }
        }
        for (StrategyConfiguration strategy : configuration.strategies()) {
            Credential credential = secret.deriveCredential(new Principal(Role.STRATEGY, strategy.id(), 1));
            if (strategy.fix().isPresent()) {
                List<Address> addresses = configuration.groups().get(0).replicas().stream()
                        .map(replica -> replica.fixAddress().orElseThrow())
                        .toList();
                fixClients.add(new WarmUpFixClient(addresses, credential, transport));
                continue;
            }
            ClientOptions.Builder options =
                    ClientOptions.builder(credential, StrategyClients.buildRoutes(configuration, strategy.id()));
            strategies.add(new WarmUpStrategy(options, transport));
        }
    }

    @Override
    public TransportContext getTransport(Stage stage, int instanceIndex) {
        return transport;
    }

    @Override
    public Runnable getWakeup(Stage stage, int instanceIndex) {
        return () -> {};
    }

    void runDutyCycle() {
        transport.poller().poll();
        strategies.forEach(WarmUpStrategy::runDutyCycle);
        fixClients.forEach(WarmUpFixClient::runDutyCycle);
        gateways.forEach(WarmUpGateway::runDutyCycle);
        venues.forEach(VenueAgent::doWork);
        fixVenues.forEach(WarmUpFixVenue::runDutyCycle);
        ouchVenues.forEach(WarmUpOuchVenue::runDutyCycle);
    }

    void stallFixVenues() {
        fixVenues.forEach(WarmUpFixVenue::stallConnection);
    }

    /** Ends the primary's epoch in each of the three ways in turn. */
    void replacePrimary() {
        for (WarmUpGateway gateway : gateways) {
            if (gateway.isPrimary()) {
                List<Runnable> faults = List.of(gateway::pause, gateway::restart, gateway::handOver);
                faults.get(faultCount++ % faults.size()).run();
            }
        }
    }

    int getFaultCount() {
        return faultCount;
    }

    long getFixClientByteCount() {
        return fixClients.stream()
                .mapToLong(WarmUpFixClient::getReceivedByteCount)
                .sum();
    }

    long getAcceptedOrderCount() {
        return strategies.stream()
                .mapToLong(WarmUpStrategy::getAcceptedOrderCount)
                .sum();
    }

    @Override
    public void close() {
        CloseHelper.closeAll(strategies);
        CloseHelper.closeAll(fixClients);
        CloseHelper.closeAll(gateways);
        venues.forEach(VenueAgent::onClose);
        CloseHelper.closeAll(fixVenues);
        CloseHelper.closeAll(ouchVenues);
        transport.poller().close();
    }

    private static ClusterConfiguration createConfiguration(
            Layout layout, Set<VenueProtocolName> protocols, boolean hasFixClient) {
        AtomicInteger port = new AtomicInteger();
        return new ClusterBuilder()
                .layout(layout)
                .groupCount(1)
                .venueNames(WarmUpMarket.VENUES)
                .fixVenues(
                        name -> WarmUpMarket.selectProtocol(name, protocols) == VenueProtocolName.FIX,
                        List.of("sequence_reset=never", "probe_interval_ms=0"))
                .ouchVenues(
                        name -> WarmUpMarket.selectProtocol(name, protocols) == VenueProtocolName.OUCH,
                        List.of("probe_interval_ms=0"))
                .strategies(IntStream.rangeClosed(1, STRATEGY_COUNT)
                        .mapToObj(id -> new StrategyConfiguration(id, WarmUpMarket.ACCOUNTS, 1))
                        .map(strategy -> hasFixClient && strategy.id() == STRATEGY_COUNT
                                ? strategy.withFix(WarmUpFixClient.SETTINGS)
                                : strategy)
                        .toList())
                .build(CLUSTER_ID, Path.of("unused"), () -> Address.ofLoopback(port.incrementAndGet()));
    }

    private VenueAgent createVenue(VenueConfiguration venue, ClusterSecret secret) {
        VenueOptions options = VenueOptions.create(
                venue,
                secret.deriveCredential(venue.getTradePrincipal()),
                secret.deriveCredential(venue.getCancelPrincipal()),
                new VenueSizes(4096, 1024, 32 * 1024));
        VenueAgent agent = new VenueAgent(options, transport, new MemoryDisk(), new SplittableRandom(venue.id()), 1);
        agent.updateSymbols(WarmUpMarket.SYMBOLS);
        return agent;
    }
}
