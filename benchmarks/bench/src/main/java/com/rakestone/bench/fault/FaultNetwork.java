package com.rakestone.bench.fault;

import com.rakestone.bench.cluster.BenchCluster;
import com.rakestone.bench.cluster.GatewayNode;
import com.rakestone.bench.load.StrategyProcess;
import com.rakestone.bench.proxy.Framing;
import com.rakestone.bench.proxy.ProxyLink;
import com.rakestone.bench.proxy.ProxyLink.Withholding;
import com.rakestone.bench.proxy.TlsTermination;
import com.rakestone.config.Address;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.NodeTls;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.protocol.sbe.VenueCancelOrderEncoder;
import com.rakestone.protocol.sbe.VenueEndOfDayEncoder;
import com.rakestone.protocol.sbe.VenueNewOrderEncoder;
import com.rakestone.protocol.sbe.VenueReplaceOrderEncoder;
import com.rakestone.transport.tls.TrustedAuthorities;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The proxies of a run. A proxy adds latency, so only the links that the run's faults may affect have one. A gateway with
 * such a link gets its own configuration file, in which the destination's address is the proxy's.
 */
final class FaultNetwork implements AutoCloseable {
    private final List<PeerLink> peerLinks = new ArrayList<>();
    private final List<VenueLink> venueLinks = new ArrayList<>();
    private final Map<GatewayNode, ProxyLink> strategyLinks = new HashMap<>();

    /** Opens the proxies. Call it before the gateways start. */
    FaultNetwork(BenchCluster cluster, List<Fault> faults) {
        openStrategyLinks(cluster, faults);
        for (GatewayNode gateway : cluster.getGateways()) {
            Map<Address, ProxyLink> proxies = new HashMap<>();
            openPeerLinks(gateway, cluster, faults, proxies);
            openVenueLinks(gateway, cluster.getConfiguration(), faults, proxies);
            if (!proxies.isEmpty()) {
                Path file = cluster.getConfigurationFile()
                        .resolveSibling(gateway.getNode().getName() + ".toml");
                writeConfiguration(cluster.getConfiguration(), proxies, file);
                gateway.getNode().setConfigurationFile(file);
            }
        }
    }

    /** Returns the links from and to {@code gateway}, those of other groups' gateways included. */
    List<ProxyLink> getPeerLinks(GatewayNode gateway) {
        return peerLinks.stream()
                .filter(link -> link.source() == gateway || link.destination() == gateway)
                .map(PeerLink::proxy)
                .toList();
    }

    List<ProxyLink> getVenueLinks(GatewayNode gateway, Predicate<String> venueFilter) {
        return venueLinks.stream()
                .filter(link -> link.source() == gateway && venueFilter.test(link.venue()))
                .map(VenueLink::proxy)
                .toList();
    }

    /** Returns the link from the odd-numbered strategies to {@code gateway}. */
    ProxyLink getStrategyLink(GatewayNode gateway) {
        return Objects.requireNonNull(strategyLinks.get(gateway));
    }

    @Override
    public void close() {
        strategyLinks.values().forEach(ProxyLink::close);
        peerLinks.forEach(link -> link.proxy().close());
        venueLinks.forEach(link -> link.proxy().close());
    }

    private void openStrategyLinks(BenchCluster cluster, List<Fault> faults) {
        Map<Address, ProxyLink> proxies = new HashMap<>();
        for (GatewayNode gateway : cluster.getGateways()) {
            if (faults.stream()
                    .anyMatch(fault -> fault.action() == FaultAction.ISOLATE_FROM_STRATEGIES
                            && fault.target().includesGroup(gateway.getGroupId()))) {
                Address address = cluster.getConfiguration()
                        .getGroup(gateway.getGroupId())
                        .getReplica(gateway.getReplicaId())
                        .strategyAddress();
                ProxyLink proxy = openProxy(address, null);
                proxies.put(address, proxy);
                strategyLinks.put(gateway, proxy);
            }
        }
        if (!proxies.isEmpty()) {
            writeConfiguration(
                    cluster.getConfiguration(),
                    proxies,
                    StrategyProcess.getOddStrategyConfigurationFile(cluster.getConfigurationFile()));
        }
    }

    private void openPeerLinks(
            GatewayNode gateway, BenchCluster cluster, List<Fault> faults, Map<Address, ProxyLink> proxies) {
        for (GatewayNode peer : cluster.getGateways()) {
            if (peer != gateway && faults.stream().anyMatch(fault -> affectsPeerLink(fault, gateway, peer))) {
                Address address = cluster.getConfiguration()
                        .getGroup(peer.getGroupId())
                        .getReplica(peer.getReplicaId())
                        .replicationAddress();
                ProxyLink proxy = openProxy(address, null);
                proxies.put(address, proxy);
                peerLinks.add(new PeerLink(gateway, peer, proxy));
            }
        }
    }

    private void openVenueLinks(
            GatewayNode gateway,
            ClusterConfiguration configuration,
            List<Fault> faults,
            Map<Address, ProxyLink> proxies) {
        for (VenueConfiguration venue : configuration.venues()) {
            if (faults.stream().anyMatch(fault -> affectsVenueLink(fault, gateway, venue.name()))) {
                boolean hasStall = faults.stream().anyMatch(fault -> isStall(fault, gateway));
                ProxyLink proxy = openProxy(venue.address(), hasStall ? createWithholding(configuration, venue) : null);
                proxies.put(venue.address(), proxy);
                venueLinks.add(new VenueLink(gateway, venue.name(), proxy));
            }
        }
    }

    private static void writeConfiguration(
            ClusterConfiguration configuration, Map<Address, ProxyLink> proxies, Path file) {
        configuration
                .mapAddresses(address -> {
                    ProxyLink proxy = proxies.get(address);
                    return proxy == null
                            ? address
                            : Address.ofLoopback(proxy.getAddress().getPort());
                })
                .write(file);
    }

    private static Withholding createWithholding(ClusterConfiguration configuration, VenueConfiguration venue) {
        return new Withholding(
                switch (venue.protocol()) {
                    case SIMULATED -> Framing.ofFrameTypes(FaultNetwork::isVenueRequest);
                    case FIX -> Framing.FIX;
                    case OUCH -> Framing.OUCH;
                },
                createTermination(configuration, venue));
    }

    private static @Nullable TlsTermination createTermination(
            ClusterConfiguration configuration, VenueConfiguration venue) {
        TrustedAuthorities authorities =
                new TrustedAuthorities(configuration.getTlsFiles().getCaFile(), warning -> {});
        return NodeTls.loadVenueCertificate(configuration, venue, warning -> {})
                .map(certificate -> new TlsTermination(certificate.createSslContext(), authorities.createSslContext()))
                .orElse(null);
    }

    private static ProxyLink openProxy(Address destination, @Nullable Withholding withholding) {
        return new ProxyLink(new InetSocketAddress(destination.host(), destination.port()), withholding);
    }

    private static boolean affectsPeerLink(Fault fault, GatewayNode source, GatewayNode destination) {
        return fault.action() == FaultAction.PARTITION
                && (fault.target().includesGroup(source.getGroupId())
                        || fault.target().includesGroup(destination.getGroupId()));
    }

    private static boolean affectsVenueLink(Fault fault, GatewayNode source, String venue) {
        return isStall(fault, source)
                || (fault.action() == FaultAction.ISOLATE_FROM_VENUE
                        && fault.target().includesGroup(source.getGroupId())
                        && fault.target().includesVenue(venue));
    }

    private static boolean isStall(Fault fault, GatewayNode source) {
        return fault.action() == FaultAction.STALL_THEN_PAUSE && fault.target().includesGroup(source.getGroupId());
    }

    private static boolean isVenueRequest(int frameType) {
        return frameType == VenueNewOrderEncoder.TEMPLATE_ID
                || frameType == VenueCancelOrderEncoder.TEMPLATE_ID
                || frameType == VenueReplaceOrderEncoder.TEMPLATE_ID
                || frameType == VenueEndOfDayEncoder.TEMPLATE_ID;
    }

    private record PeerLink(GatewayNode source, GatewayNode destination, ProxyLink proxy) {}

    private record VenueLink(GatewayNode source, String venue, ProxyLink proxy) {}
}
