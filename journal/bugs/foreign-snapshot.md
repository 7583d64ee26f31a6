# Another group's snapshot overwrote two healthy replicas

**Found by:** independent testing of replication and storage.

**Symptom:** After a reboot of all hosts, one replica started on a directory with another group's backup. Both peers installed that state,
and every ack and fill was lost.

**Cause:** The metadata and the segments named their group, but a manifest did not. The journal was reset to the snapshot's position, which
was the highest in the group.

**Fix:** A manifest ends with its cluster and group, and a start or a transfer refuses another one before it changes a file. Releases 0.2.0
and 0.3.0 ignore those bytes, so they are written in every version. A released manifest is accepted only where this replica's other files
account for it.

**Rejected:** Never copying from a rebuilding replica. It would have kept the foreign position, completed its own recovery and won the
election. After a second fault, its intact prefix can also be the only copy of a committed entry.

**Cost:** 12 bytes for each manifest. A replica that an earlier release left between a snapshot's installation and its journal's reset must
be rebuilt. See also [a released snapshot](released-foreign-snapshot.md).

**Test:** `SnapshotOwnerTest`.
