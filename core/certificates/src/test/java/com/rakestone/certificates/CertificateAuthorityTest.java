package com.rakestone.certificates;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CertificateAuthorityTest {
    private static final Instant NOW = Instant.parse("2027-01-09T00:00:00Z");
    private final CertificateAuthority authority = CertificateAuthority.generate(42, NOW);

    @Test
    void certificateIsValidOnlyUnderItsCaAndDuringItsLifetime() throws GeneralSecurityException {
        X509Certificate certificate = issueCertificate("gateway-a");
        CertificateAuthority otherAuthority = CertificateAuthority.generate(42, NOW);

        validateCertificate(certificate, authority, NOW.minus(Duration.ofHours(23)));
        validateCertificate(certificate, authority, NOW.plus(Duration.ofDays(364)));
        assertThatThrownBy(() -> validateCertificate(certificate, authority, NOW.plus(Duration.ofDays(366))))
                .isInstanceOf(CertPathValidatorException.class);
        assertThatThrownBy(() -> validateCertificate(certificate, otherAuthority, NOW))
                .isInstanceOf(CertPathValidatorException.class);
        assertThat(authority.hasIssued(certificate)).isTrue();
        assertThat(otherAuthority.hasIssued(certificate)).isFalse();
        assertThat(CertificateAuthority.isGenerated(certificate)).isTrue();
    }

    @Test
    void hostsBecomeDnsNamesAndIpAddresses() throws GeneralSecurityException {
        X509Certificate certificate = issueCertificate("gateway-a", "10.0.0.1", "[fe80::1%eth0]", "gateway-a");

        assertThat(certificate.getSubjectAlternativeNames())
                .containsExactly(List.of(2, "gateway-a"), List.of(7, "10.0.0.1"), List.of(7, "fe80:0:0:0:0:0:0:1"));
    }

    private X509Certificate issueCertificate(String... hosts) throws GeneralSecurityException {
        String pem =
                authority.issueCertificate("gateway-1-0", List.of(hosts), NOW).certificate();
        return (X509Certificate) CertificateFactory.getInstance("X.509")
                .generateCertificate(new ByteArrayInputStream(pem.getBytes(StandardCharsets.US_ASCII)));
    }

    private static void validateCertificate(X509Certificate certificate, CertificateAuthority trusted, Instant time)
            throws GeneralSecurityException {
        PKIXParameters parameters = new PKIXParameters(Set.of(new TrustAnchor(trusted.certificate(), null)));
        parameters.setRevocationEnabled(false);
        parameters.setDate(Date.from(time));
        CertPathValidator.getInstance("PKIX")
                .validate(CertificateFactory.getInstance("X.509").generateCertPath(List.of(certificate)), parameters);
    }
}
