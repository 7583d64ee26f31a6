# A rebooted replica could not join beside a stalled disk

**Found by:** independent testing of durability.

**Symptom:** The recovery waited for a standby whose disk had stalled, and `force-join` answered that it would complete by itself.

**Cause:** A peer must sync the new generation, but `force-join` judged it by its heartbeats.

**Fix:** An unhealthy peer that has not synced a generation which the other peer has synced counts as unreachable, and the status says so.

**Rejected:** Recovering without that sync: the stalled peer would forget the generation in a crash, and could then form a quorum with the
replaced process.

**Cost:** None. It still needs `force-join`, as with an unreachable peer.

**Test:** `StalledDiskTest.forceJoinTreatsAPeerThatCannotSyncAsUnreachable`.
