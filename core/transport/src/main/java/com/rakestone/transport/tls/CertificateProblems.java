package com.rakestone.transport.tls;

import java.net.InetAddress;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Explains why a client rejects a certificate chain. The JDK's trust manager decides; its messages name no remedy. */
final class CertificateProblems {
    private static final int DNS_NAME = 2;
    private static final int IP_ADDRESS = 7;

    private CertificateProblems() {}

    static Optional<String> findProblem(List<X509Certificate> chain, Collection<String> hosts, Instant now) {
        return Stream.concat(
                        chain.stream().map(certificate -> findValidityProblem(certificate, now)),
                        hosts.stream().map(host -> findHostProblem(chain.get(0), host)))
                .flatMap(Optional::stream)
                .findFirst();
    }

    /** BoringSSL, the engine of a gateway's connections, verifies no handshake that is signed with another curve. */
    static Optional<String> findCurveProblem(X509Certificate certificate) {
        if (certificate.getPublicKey() instanceof ECPublicKey key) {
            int size = key.getParams().getCurve().getField().getFieldSize();
            if (size != 256 && size != 384) {
                return Optional.of(describeCertificate(certificate) + " has an EC key of " + size
                        + " bits; expected P-256, P-384 or RSA");
            }
        }
        return Optional.empty();
    }

    static String describeCertificate(X509Certificate certificate) {
        return "the certificate '" + certificate.getSubjectX500Principal().getName() + "'";
    }

    private static Optional<String> findValidityProblem(X509Certificate certificate, Instant now) {
        Instant start = certificate.getNotBefore().toInstant();
        Instant end = certificate.getNotAfter().toInstant();
        if (now.isAfter(end)) {
            return Optional.of(describeCertificate(certificate) + " expired at " + end
                    + "; renew it with 'rakestone keys issue' or at its CA");
        }
        return now.isBefore(start)
                ? Optional.of(
                        describeCertificate(certificate) + " is not valid before " + start + "; check the host's clock")
                : Optional.empty();
    }

    private static Optional<String> findHostProblem(X509Certificate certificate, String host) {
        Optional<InetAddress> literal = Hosts.parseLiteral(host);
        boolean isCovered = literal.isPresent()
                ? listNames(certificate, IP_ADDRESS).map(Hosts::parseLiteral).anyMatch(literal::equals)
                : listNames(certificate, DNS_NAME)
                        .anyMatch(name ->
                                name.equalsIgnoreCase(host) || name.equalsIgnoreCase(host.replaceFirst("[^.]+", "*")));
        if (isCovered) {
            return Optional.empty();
        }
        List<String> names = Stream.concat(listNames(certificate, DNS_NAME), listNames(certificate, IP_ADDRESS))
                .toList();
        return Optional.of(describeCertificate(certificate) + " has the subject alternative names " + names
                + ", but not " + host + "; reissue it with 'rakestone keys issue' or at its CA");
    }

    private static Stream<String> listNames(X509Certificate certificate, int type) {
        try {
            return Stream.ofNullable(certificate.getSubjectAlternativeNames())
                    .flatMap(Collection::stream)
                    .filter(name -> name.get(0).equals(type))
                    .map(name -> name.get(1).toString());
        } catch (CertificateParsingException invalidExtension) {
            return Stream.empty();
        }
    }
}
