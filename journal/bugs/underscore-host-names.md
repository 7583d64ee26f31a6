# A host name with an underscore passed every check, and TLS then failed

**Found by:** independent testing of keys, TLS and monitoring.

**Symptom:** No primary was elected, and `status` blamed `ca.crt`.

**Cause:** The JDK verifies no certificate for such a name.

**Fix:** The configuration refuses it for an address that uses TLS.

**Cost:** None. Without TLS the name stays valid. The JDK's HTTP client refuses it too, so `/api/status` resolves it first.

**Test:** `NodeTlsTest.hostNameWithAnUnderscoreIsRefusedOnlyWithTls` and `ClusterPollerTest`.
