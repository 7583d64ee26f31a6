package com.rakestone.cli.certificates;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.Outcome;
import com.rakestone.certificates.CertificateAuthority;
import com.rakestone.cli.Report;
import com.rakestone.cli.Table;
import com.rakestone.config.CertificateExpiry;
import com.rakestone.config.ClusterConfiguration;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Keeps a key directory's certificates current. It never changes a certificate or a key that it did not generate. */
public final class CertificateIssuer {
    private final AuthorityFiles authorityFiles;
    private final List<ServerFiles> servers;
    private final Instant now = Instant.now();

    public CertificateIssuer(ClusterConfiguration configuration) {
        authorityFiles = new AuthorityFiles(configuration);
        servers = ServerFiles.listServers(configuration);
    }

    /**
     * Issues each certificate that is missing, unusable or due for renewal, if the directory has the CA's key. A
     * directory without any TLS file first gets a CA. Returns the files that it wrote.
     */
    public List<Path> issueCertificates() {
        List<Path> writtenFiles = new ArrayList<>();
        if (servers.isEmpty()) {
            return writtenFiles;
        }
        if (Files.notExists(authorityFiles.getCertificateFile())
                && servers.stream().allMatch(ServerFiles::isAbsent)) {
            writtenFiles.addAll(addAuthority());
        }
        authorityFiles
                .findAuthority()
                .ifPresent(authority -> writtenFiles.addAll(issueCertificates(
                        authority, servers.stream().filter(this::needsIssue).toList())));
        return writtenFiles;
    }

    /** Issues every generated or missing certificate again, with a new key. Returns the files that it wrote. */
    public List<Path> renewCertificates() {
        return issueCertificates(authorityFiles.loadAuthority(), servers);
    }

    /** Adds a CA that issues from now on. Returns the files that it wrote. */
    public List<Path> addAuthority() {
        authorityFiles.addAuthority(now);
        return List.of(authorityFiles.getCertificateFile(), authorityFiles.getKeyFile());
    }

    /** Stops trusting every generated CA but the issuing one. Returns their subjects. */
    public List<String> retireAuthorities() {
        CertificateAuthority current = authorityFiles.loadAuthority();
        for (ServerFiles server : servers) {
            if (server.findCertificate()
                    .filter(certificate ->
                            CertificateAuthority.isGenerated(certificate) && !current.hasIssued(certificate))
                    .isPresent()) {
                throw new AdminException(
                        Outcome.REFUSED,
                        server.getCertificateFile() + " is from an earlier CA; run 'rakestone keys issue --renew' and "
                                + "copy the certificates to their hosts first; nothing was changed");
            }
        }
        List<X509Certificate> certificates = new ArrayList<>(authorityFiles.loadCertificates());
        List<X509Certificate> retired = certificates.stream()
                .filter(certificate ->
                        CertificateAuthority.isGenerated(certificate) && !certificate.equals(current.certificate()))
                .toList();
        if (certificates.removeAll(retired)) {
            authorityFiles.writeCertificates(certificates);
        }
        return retired.stream()
                .map(certificate -> certificate.getSubjectX500Principal().getName())
                .toList();
    }

    /** Adds each server's expiry time, and the reason why it would refuse its files. */
    public void reportCertificates(Report report) {
        Table table = report.addTable("certificates", "server", "expires", "problem");
        for (ServerFiles server : servers) {
            Optional<X509Certificate> certificate = server.findCertificate();
            table.addRow(
                    server.name(),
                    certificate
                            .map(found -> found.getNotAfter().toInstant().toString())
                            .orElse(""),
                    certificate.isEmpty() && server.isAbsent()
                            ? "missing, and " + authorityFiles.getKeyFile() + " is not here to issue it"
                            : server.findProblem().orElse(""));
        }
    }

    private boolean needsIssue(ServerFiles server) {
        return server.findProblem().isPresent()
                || server.findCertificate()
                        .filter(certificate -> CertificateExpiry.isRenewalDue(certificate, now))
                        .isPresent();
    }

    private List<Path> issueCertificates(CertificateAuthority authority, List<ServerFiles> candidates) {
        List<Path> writtenFiles = new ArrayList<>();
        for (ServerFiles server : candidates) {
            if (server.isReplaceable()) {
                server.issueCertificate(authority, now);
                writtenFiles.addAll(List.of(server.getCertificateFile(), server.getKeyFile()));
            }
        }
        return writtenFiles;
    }
}
