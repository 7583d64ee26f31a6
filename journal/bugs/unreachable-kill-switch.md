# A primary traded while no `kill` could reach it

**Found by:** independent testing of storage, and of TLS.

**Symptom:** Without file descriptors, or with an expired certificate, a primary acked orders on its open connections while `kill` exited
with 3.

**Cause:** Neither was a reason for a handover. An impaired primary also stayed if it reached one more venue than its standbys.

**Fix:** A failing accept, a refused certificate and a stalled admin thread block commands. That is a flag in the heartbeat, and outranks
all other reachability. It is no health problem, so a common expiry leaves the primary in place.

**Cost:** The new primary may reach fewer venues.

**Test:** `BlockedCommandsTest`, `StageFaultsTest`, `TcpListenerTest` and `CertificateMonitorTest`.
