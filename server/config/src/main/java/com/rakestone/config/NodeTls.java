package com.rakestone.config;

import com.rakestone.transport.TransportContext;
import com.rakestone.transport.tls.TlsCertificate;
import com.rakestone.transport.tls.TlsClient;
import com.rakestone.transport.tls.TlsMode;
import com.rakestone.transport.tls.TlsProvider;
import com.rakestone.transport.tls.TlsServer;
import com.rakestone.transport.tls.TlsServer.Requirement;
import com.rakestone.transport.tls.TrustedAuthorities;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The TLS of one gateway or simulated venue. Without an address that uses TLS, it reads no file and loads no engine. */
public final class NodeTls {
    /** A process that listens. */
    public record Node(String name, List<Address> addresses, Optional<String> bindHost) {
        public static Node ofGateway(ClusterConfiguration configuration, int groupId, int replicaId) {
            ReplicaConfiguration replica = configuration.getGroup(groupId).getReplica(replicaId);
            return new Node(
                    TlsFiles.getGatewayName(groupId, replicaId), replica.listBoundAddresses(), replica.bindHost());
        }

        public static Node ofVenue(VenueConfiguration venue) {
            List<Address> addresses = Stream.concat(Stream.of(venue.address()), venue.cancelAddress().stream())
                    .toList();
            return new Node(TlsFiles.getVenueName(venue.id()), addresses, venue.bindHost());
        }
    }

    private final TrustedAuthorities authorities;
    private final TlsClient client;
    private final Optional<TlsCertificate> certificate;
    private final Optional<TlsServer> server;

    /**
     * Loads the files that {@code node} needs to listen, and to connect to {@code peerAddresses}.
     *
     * @param warningHandler is told when a changed file is unusable
     * @throws IllegalArgumentException with a complete message, if a file is missing or unusable
     */
    public NodeTls(
            ClusterConfiguration configuration,
            Node node,
            List<Address> peerAddresses,
            TlsProvider provider,
            Consumer<String> warningHandler) {
        checkBindHost(configuration, node);
        TlsFiles files = configuration.getTlsFiles();
        Path certificateFile = files.getCertificateFile(node.name());
        Path keyFile = files.getKeyFile(node.name());
        List<Address> tlsAddresses = node.addresses().stream()
                .filter(address -> configuration.tlsOptional() || configuration.usesTls(address))
                .toList();
        requireFiles(tlsAddresses.stream(), files.getCaFile(), certificateFile, keyFile);
        requireFiles(peerAddresses.stream().filter(configuration::usesTls), files.getCaFile());

        authorities = TrustedAuthorities.createForNode(files.getCaFile(), warningHandler);
        List<String> hosts = tlsAddresses.stream().map(Address::host).distinct().toList();
        certificate = hosts.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        TlsCertificate.loadForServer(certificateFile, keyFile, hosts, authorities, warningHandler));
        Requirement requirement = configuration.tlsOptional() ? Requirement.OPTIONAL : Requirement.REQUIRED;
        server = certificate.map(loaded -> new TlsServer(
                loaded,
                tlsAddresses.stream()
                        .map(Address::port)
                        .distinct()
                        .collect(Collectors.toMap(port -> port, port -> requirement)),
                provider));
        client = new TlsClient(configuration.tls(), authorities, provider);
        client.prepareFor(peerAddresses.stream().map(Address::toSocketAddress).toList());
    }

    /** Loads the certificate of a simulated venue's trading port, if that uses TLS. A FIX or OUCH venue has its own setting. */
    public static Optional<TlsCertificate> loadVenueCertificate(
            ClusterConfiguration configuration, VenueConfiguration venue, Consumer<String> warningHandler) {
        TlsMode mode = venue.findLinkSettings().map(VenueLinkSettings::tls).orElse(configuration.tls());
        TlsFiles files = configuration.getTlsFiles();
        String name = TlsFiles.getVenueName(venue.id());
        return Optional.of(venue.address().host())
                .filter(mode::isEnabledFor)
                .map(host -> TlsCertificate.loadForServer(
                        files.getCertificateFile(name),
                        files.getKeyFile(name),
                        List.of(host),
                        new TrustedAuthorities(files.getCaFile(), warningHandler),
                        warningHandler));
    }

    /** Returns a context whose listeners and connections use TLS where the configuration says so. */
    public TransportContext wrapContext(TransportContext context) {
        return server.map(loaded -> loaded.wrapContext(context, client)).orElseGet(() -> client.wrapContext(context));
    }

    public TlsClient getClient() {
        return client;
    }

    /** Returns the node's certificate, if any of its ports accepts TLS. */
    public Optional<TlsCertificate> findCertificate() {
        return certificate;
    }

    /** Their file need not exist unless an address uses TLS. */
    public TrustedAuthorities getAuthorities() {
        return authorities;
    }

    private static void checkBindHost(ClusterConfiguration configuration, Node node) {
        Optional<String> externalHost = node.bindHost().filter(TlsMode.AUTO::isEnabledFor);
        for (Address address : node.addresses()) {
            if (configuration.tls() == TlsMode.AUTO && externalHost.isPresent() && !configuration.usesTls(address)) {
                throw new InvalidInputException("bind_host = \"" + externalHost.get() + "\" of " + node.name()
                        + " would expose the plaintext port of the loopback address " + address
                        + "; set tls = \"on\", or tls = \"off\" to allow that");
            }
        }
    }

    private static void requireFiles(Stream<Address> tlsAddresses, Path... files) {
        tlsAddresses.findFirst().ifPresent(address -> {
            List<Path> missingFiles = Stream.of(files).filter(Files::notExists).toList();
            if (!missingFiles.isEmpty()) {
                throw new InvalidInputException(address + " uses TLS, but these files are missing: " + missingFiles
                        + ". Run 'rakestone keys issue' and copy them to this host. To stay in plaintext, as when you "
                        + "upgrade from 0.2.0, set tls = \"off\" in the configuration; see docs/upgrading.md.");
            }
        });
    }
}
