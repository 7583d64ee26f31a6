# With TLS, `status` reported an outage of a healthy cluster

**Found by:** independent testing of keys, TLS and monitoring.

**Symptom:** On a CPU that it shared with one busy process, the command printed `NOT_TRADING` 16 times in 16.

**Cause:** The new JVM's own TLS handshakes used up the 700 ms that the replicas have to answer.

**Fix:** A call's timeout pauses while the client computes a handshake, for at most 3 s.

**Cost:** A frozen replica is reported that much later.

**Test:** `CallTimeoutTest`.
