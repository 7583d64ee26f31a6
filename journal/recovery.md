# Recovery

## Problem

A replica can return with an empty, old or damaged disk, and an old disk looks like a current one. If it then votes, it can
elect a primary that lacks a committed entry, or let an epoch be led twice. Yet an ordinary process restart must not need
both peers.

## Sources

- TigerBeetle's [`docs/internals/vsr.md`](https://github.com/tigerbeetle/tigerbeetle/blob/1a45d1e600cdfa4034328bfba05a20889c95b546/docs/internals/vsr.md):
  it persists its protocol state instead of running the recovery protocol of *Viewstamped Replication Revisited*, and never
  reports a corrupt entry as absent.
- TigerBeetle's [`docs/operating/recovering.md`](https://github.com/tigerbeetle/tigerbeetle/blob/33db5ffc9aae3bd4b2bda36a74ea0305584a3bf1/docs/operating/recovering.md):
  a reformatted replica has forgotten its promises and can make the cluster lose committed data, so a lost disk needs a
  separate command.

## Options

Decided by reasoning; only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Trusting the disk | Only if a tmpfs witness shows that it is current. Otherwise ask both peers. | Always: a restored backup loses entries. Never: with one replica down, a restart of another stops trading. |
| When to ask | After both handshakes, which make the peers forget earlier acknowledgements. | As each peer connects: the primary can still commit with an old acknowledgement after the other peer has answered. |
| What to copy | Only from a strictly higher position. | Always the peers' state: the local disk may hold the last copy. |
| Damage found while running | Hand over and keep voting. Truncate and recover only once both peers have recovered. | Truncate at once: damage is often found while serving a wiped replica, which would make two replicas faulty. Rewrite the block in place: blocks differ between replicas, so it needs a second copy protocol. |
| Snapshot source | The other standby, if its snapshot is recent enough. The receiver requests only what it can buffer. | The primary: its replication thread is on the order path. |
| Memory durability | No witness; a `cleanStop` flag that is cleared while running. | A witness of synced entries: it says nothing about acknowledged ones. |

The cost of the repair rule: two replicas that both find damage at start need `force-join`, even if the third holds
everything.

## Measurements

One run, with the harness of [elections](elections.md): 400,000 entries/s on a shared machine and a shared disk.

| After the start of a wiped replica | Time |
|---|---|
| A 1 GiB snapshot is installed | 6.5 s |
| Caught-up standby | 13.9 s |

The primary held its rate. Its p99 from seal to delivery, per 2 s, was 0.9 to 11.0 ms before the rebuild, 3.4 to 15.3 ms
during it and 1.8 to 3.7 ms after it. Other users of the disk dominate those figures, so they do not show what a rebuild
costs. Its replication thread allocated nothing in steady state.

## What the tests found

| Failure | Cause | Fix |
|---|---|---|
| 34 of 1,000 seeds with memory durability waited for an operator | A shutdown during the last recovery sync left `cleanStop` cleared. | A stop is clean once the copy is synced. |
| 4 of 15,000 seeds stopped a replica | While a repair waited for its peers, a snapshot let the damaged segment be pruned. The repair then truncated below the journal's start. | Damage that a later snapshot covers is forgotten. |
| 2 of 15,000 seeds reported a commit with one synced copy | The test was wrong: it did not count the sync that opening a journal performs. | The test counts it, and another test cuts the power after such a commit. |
| A wiped replica of an idle group never recovered | Of two equal positions it always chose the first, whose journal was damaged. | Prefer the healthy peer. |

After the fixes, seeds 10,000 to 29,999 with disk durability and 10,000 to 19,999 with memory durability passed.

With one rule removed, in 600 seeds:

| Change | Failing seeds |
|---|---|
| A disk older than its witness is trusted | 45 |
| Recovery continues after one answer | 1 |
| Recovery does not adopt the peers' promised epoch | 0 |

Copied entries usually carry the epoch too, which hid the last change from `adoptedEpochIsSyncedBeforeRecoveryCompletes` as well.
`wipedVoterAdoptsEpochThatHasNoEntries` was added for it.
