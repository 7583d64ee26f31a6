# One reset clock kept a rebooted group with TLS down

**Found by:** independent testing of durability.

**Symptom:** With its clock three days behind, a gateway exited, and the other two waited for it.

**Cause:** It checked its own and its peers' certificates against that clock.

**Fix:** A gateway accepts a certificate before its start: its own when it starts, and its peers'. It raises an alarm, and prefers not to
lead. Clients, FIX sessions and replaced files are checked as before.

**Cost:** A future-dated certificate of a trusted CA is valid early between gateways.

**Test:** `TlsCertificateTest.nodesWhoseClocksAreBehindStartAndConnect`.
