package com.rakestone.config;

import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;

/** When a certificate is due for renewal. */
public final class CertificateExpiry {
    private static final Duration RENEWAL_PERIOD = Duration.ofDays(30);

    private CertificateExpiry() {}

    /** The period is at most a third of the lifetime, or a firm's short-lived certificates would always be due. */
    public static boolean isRenewalDue(X509Certificate certificate, Instant now) {
        Instant end = certificate.getNotAfter().toInstant();
        Duration lifetime = Duration.between(certificate.getNotBefore().toInstant(), end);
        return now.isAfter(end.minus(Collections.min(List.of(RENEWAL_PERIOD, lifetime.dividedBy(3)))));
    }
}
