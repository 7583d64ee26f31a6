package com.rakestone.cli.certificates;

import com.rakestone.certificates.CertificateAuthority;
import com.rakestone.certificates.PemPair;
import com.rakestone.config.Address;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.NodeTls;
import com.rakestone.config.TextFiles;
import com.rakestone.config.TlsFiles;
import com.rakestone.transport.tls.PemFile;
import com.rakestone.transport.tls.TlsCertificate;
import com.rakestone.transport.tls.TlsConfigurationException;
import com.rakestone.transport.tls.TlsMode;
import com.rakestone.transport.tls.TrustedAuthorities;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The certificate and the key of one gateway or simulated venue. */
record ServerFiles(TlsFiles files, String name, List<String> hosts) {
    /**
     * Returns the servers that accept TLS, or would without {@code tls = "off"}. A real venue, which has no data
     * directory, has a certificate of its own.
     */
    static List<ServerFiles> listServers(ClusterConfiguration configuration) {
        Stream<NodeTls.Node> gateways = configuration.groups().stream()
                .flatMap(group -> IntStream.range(0, group.countMembers())
                        .mapToObj(replicaId -> NodeTls.Node.ofGateway(configuration, group.id(), replicaId)));
        Stream<NodeTls.Node> venues = configuration.venues().stream()
                .filter(venue -> venue.dataDirectory().isPresent())
                .map(NodeTls.Node::ofVenue);
        return Stream.concat(gateways, venues)
                .filter(node -> configuration.tlsOptional()
                        || configuration.tls() == TlsMode.ON
                        || node.addresses().stream().map(Address::host).anyMatch(TlsMode.AUTO::isEnabledFor))
                .map(node -> new ServerFiles(
                        configuration.getTlsFiles(),
                        node.name(),
                        node.addresses().stream().map(Address::host).distinct().toList()))
                .toList();
    }

    Path getCertificateFile() {
        return files.getCertificateFile(name);
    }

    Path getKeyFile() {
        return files.getKeyFile(name);
    }

    boolean isAbsent() {
        return Files.notExists(getCertificateFile()) && Files.notExists(getKeyFile());
    }

    /** Returns the first certificate of the file, unless the file is missing or invalid. */
    Optional<X509Certificate> findCertificate() {
        try {
            return Optional.of(
                    PemFile.read(getCertificateFile()).parseCertificates().get(0));
        } catch (TlsConfigurationException unusable) {
            return Optional.empty();
        }
    }

    /** A key without a certificate may belong to a pending signing request, so it is not replaceable. */
    boolean isReplaceable() {
        return isAbsent()
                || findCertificate().filter(CertificateAuthority::isGenerated).isPresent();
    }

    /** Returns why the server would refuse these files. */
    Optional<String> findProblem() {
        try {
            TrustedAuthorities authorities = new TrustedAuthorities(files.getCaFile(), warning -> {});
            TlsCertificate.loadForServer(getCertificateFile(), getKeyFile(), hosts, authorities, warning -> {});
            return Optional.empty();
        } catch (TlsConfigurationException problem) {
            return Optional.of(String.valueOf(problem.getMessage()));
        }
    }

    void issueCertificate(CertificateAuthority authority, Instant now) {
        PemPair pair = authority.issueCertificate(name, hosts, now);
        // In this order, an interruption leaves files that are replaceable, and that the next run repairs.
        TextFiles.write(getCertificateFile(), pair.certificate());
        TextFiles.writeSecret(getKeyFile(), pair.privateKey());
    }
}
