# Backup, restore and old copies of all three disks

This is the design of version 2. [Restore](restore.md) replaces what follows a proven loss, and the first and last limits below.

## Problem

All three data directories were put back from old copies. The group elected a primary and used a client order ID that had already filled. The
replicas cannot detect this: after a reboot, three old disks look like three current ones. Only the venues know better.

## Options

Decided by reasoning; only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a backup is | One new snapshot with its event files, copied from a running replica. | A copy of the data directory: segments are recycled while it is read, and their tail is uncommitted. |
| When to ask the venues | After a *cold start*: a recovery that was forced, or in which a peer was recovering too. | Only after `restore`: that misses copies made by hand. After every election: one dead venue would then block each failover. |
| Strategies until every venue has answered | No logon. | Denying orders: a denial is final, and would be wrong for an ID that has filled. Blocking only that session: the ID could be sent to another venue. |
| A venue is ahead | No strategy until a day later than any in the venues' reports. | Fencing the IDs and continuing: the lost outcomes and event sequences cannot be given back, so retries and resume points would be wrong. |
| What "ahead" is measured against | The last request number at the cold start. | The number at the logon, which the break detection uses: a kill while the venue is down queues cancels under the lost numbers, and hides the loss. |

The cold start is synced in the member table before the replica votes, and journaled by the next primary, so no restart skips the check.

The cost: after two or three hosts have rebooted, one unreachable venue keeps strategies out until `accept-journal`. Kills work meanwhile.

## Not covered

- A lost history that reached no venue, such as a halt or a limit cut alone, is not detected.
- A session that was added after the backup is not in the restored journal, so it is not asked.
- Groups that share limits cannot agree on their allocations again after one has lost history. `backup` and `restore` refuse the `per-venue`
  layout, and such a group whose venue is ahead opens no further day.

## Archiving at the close

`day close` asks each replica to archive its committed entries, and waits. The last segment is read as far as it is committed, and its remainder
becomes a second archive later. Sealing that segment would have needed a new record in the journal writer's queue. Archiving whenever the day is
closed would have written a file for every overnight logon.
