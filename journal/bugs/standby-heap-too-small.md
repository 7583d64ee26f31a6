# `config apply` accepted capacities that a standby's heap could not hold

**Found by:** a review of the journal and the manual.

**Symptom:** A primary with a larger heap applied them. The standby only raised an alarm, and could run out of memory later.

**Cause:** The primary checked its own heap alone.

**Fix:** Each replica appends its heap to its hello, and the primary checks the smallest. Earlier releases ignore those bytes.

**Cost:** A peer of an earlier release is not checked.

**Test:** `PeerHeapTest` and `AdminAgentTest.capacitiesBeyondTheHeapOfAStandbyAreRefused`.
