package com.rakestone.gateway.monitoring;

import com.rakestone.config.CertificateExpiry;
import com.rakestone.config.FixVenueSettings;
import com.rakestone.config.NodeTls;
import com.rakestone.gateway.metrics.MetricSet;
import com.rakestone.transport.tls.PemFile;
import com.rakestone.transport.tls.TlsCertificate;
import com.rakestone.transport.tls.TlsConfigurationException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Checks the certificates that a gateway uses, on a thread of its own so that no stage reads a file. Thread-safe. */
public final class CertificateMonitor implements AutoCloseable {
    private static final long CHECK_INTERVAL_MS = 1000;

    /** {@code certificatesByKind} has the certificate of the chain that expires first, and the chain's CA. */
    private record Findings(Map<String, X509Certificate> certificatesByKind, List<String> alarms, boolean isRefused) {}

    private final NodeTls tls;
    private final List<FixVenueSettings> fixVenues;
    private final ScheduledExecutorService scheduler =
            Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "certificate-monitor"));
    private volatile Findings findings = new Findings(Map.of(), List.of(), false);

    public CertificateMonitor(NodeTls tls) {
        this(tls, List.of());
    }

    /** Also checks the TLS files of {@code fixVenues}. */
    public CertificateMonitor(NodeTls tls, List<FixVenueSettings> fixVenues) {
        this.tls = tls;
        this.fixVenues = fixVenues.stream()
                .filter(venue -> venue.tlsCaFile().isPresent()
                        || venue.tlsCertificateFile().isPresent())
                .toList();
    }

    /** Starts no thread in a gateway without TLS files. */
    void start() {
        if (tls.findCertificate().isPresent() || !fixVenues.isEmpty()) {
            var unused = scheduler.scheduleWithFixedDelay(
                    () -> checkCertificates(Instant.now()), 0, CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
        }
    }

    /** Returns the result of the last check, without blocking. */
    public List<String> getAlarms() {
        return findings.alarms();
    }

    /** Returns whether a client with this host's {@code ca.crt} refuses the certificate, without blocking. */
    public boolean isCertificateRefused() {
        return findings.isRefused();
    }

    @Override
    public void close() {
        scheduler.shutdown();
    }

    void addMetrics(MetricSet metrics) {
        MetricSet.Family family = metrics.addGauge(
                "certificate_expiry_timestamp_seconds", "When the certificate in use, or its CA, expires");
        findings.certificatesByKind()
                .forEach((kind, certificate) ->
                        family.addValue(getExpiryTime(certificate).getEpochSecond(), "kind", kind));
    }

    void checkCertificates(Instant now) {
        List<String> alarms = new ArrayList<>(fixVenues.stream()
                .flatMap(venue -> findFileProblem(venue).stream())
                .distinct()
                .toList());
        findings = tls.findCertificate()
                .map(certificate -> checkServerCertificate(certificate, now, alarms))
                .orElseGet(() -> new Findings(Map.of(), List.copyOf(alarms), false));
    }

    /** A FIX session reads these files only when it connects. */
    private static Optional<String> findFileProblem(FixVenueSettings venue) {
        try {
            venue.tlsCaFile().ifPresent(file -> PemFile.read(file).parseCertificates());
            venue.tlsCertificateFile()
                    .ifPresent(file -> TlsCertificate.loadForClient(
                            file, venue.tlsKeyFile().orElseThrow(), warning -> {}));
            return Optional.empty();
        } catch (TlsConfigurationException problem) {
            return Optional.ofNullable(problem.getMessage());
        }
    }

    private Findings checkServerCertificate(TlsCertificate certificate, Instant now, List<String> alarms) {
        certificate.closeRetiredConnections(tls.getAuthorities());
        List<X509Certificate> chain = certificate.loadChain();
        Map<String, X509Certificate> certificatesByKind = new TreeMap<>();
        chain.stream()
                .min(Comparator.comparing(CertificateMonitor::getExpiryTime))
                .ifPresent(first -> certificatesByKind.put("server", first));
        findAuthority(chain)
                .ifPresentOrElse(
                        authority -> certificatesByKind.put("ca", authority),
                        () -> alarms.add("ca.crt lacks the CA of the TLS certificate in use, '"
                                + chain.get(chain.size() - 1)
                                        .getIssuerX500Principal()
                                        .getName() + "'"));
        certificatesByKind.forEach((kind, used) -> {
            if (used.getNotBefore().toInstant().isAfter(now)) {
                alarms.add("the TLS " + kind + " certificate is not valid before "
                        + used.getNotBefore().toInstant() + "; check the host's clock");
            } else if (CertificateExpiry.isRenewalDue(used, now)) {
                alarms.add("the TLS " + kind + " certificate is valid only until " + getExpiryTime(used)
                        + "; see docs/operating/tls.md");
            }
        });
        certificate.findReloadFailure().ifPresent(alarms::add);
        tls.getAuthorities().findReloadFailure().ifPresent(alarms::add);
        boolean isRefused = !certificatesByKind.containsKey("ca")
                || certificatesByKind.values().stream()
                        .anyMatch(used -> getExpiryTime(used).isBefore(now)
                                || used.getNotBefore().toInstant().isAfter(now));
        return new Findings(certificatesByKind, List.copyOf(alarms), isRefused);
    }

    /** Only the chain's own CA counts, because a firm's file may list others that have expired. */
    private Optional<X509Certificate> findAuthority(List<X509Certificate> chain) {
        return tls.getAuthorities().loadCertificates().stream()
                .filter(authority -> chain.stream()
                        .anyMatch(member -> member.equals(authority)
                                || member.getIssuerX500Principal().equals(authority.getSubjectX500Principal())))
                .max(Comparator.comparing(CertificateMonitor::getExpiryTime));
    }

    private static Instant getExpiryTime(X509Certificate certificate) {
        return certificate.getNotAfter().toInstant();
    }
}
