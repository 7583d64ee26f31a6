# P-521 certificates were accepted, and broke the next connections

**Found by:** independent testing of keys, TLS and monitoring.

**Symptom:** `keys issue` and `status` showed no problem, but a restarted replica never rejoined.

**Cause:** Only the JDK validated a certificate. The gateways' BoringSSL client does not complete a handshake with that curve, and its
binding has no setting for signature algorithms.

**Fix:** A server's EC key must be P-256 or P-384. Another one is refused at a start, and is an alarm later, while the previous certificate
stays in use.

**Cost:** P-521 cannot be used.

**Test:** `TlsCertificateTest.badPairIsAnErrorAtStartAndOneWarningLater`.
