# Elections and epochs

## Problem

A crash of the primary should delay orders by at most 50 ms, a freeze by 135 ms and a planned handover by 20 ms. A paused
primary may resume at any time, so the venues need a token that identifies it as stale. A randomized election timeout
would use most of those budgets.

## Sources

- Liskov and Cowling, *Viewstamped Replication Revisited* (MIT-CSAIL-TR-2012-021), read only in its abstract, introduction
  and [a summary](https://blog.acolyer.org/2015/03/06/viewstamped-replication-revisited/): numbered views with one primary
  each.
- TigerBeetle's [`docs/internals/vsr.md`](https://github.com/tigerbeetle/tigerbeetle/blob/1a45d1e600cdfa4034328bfba05a20889c95b546/docs/internals/vsr.md):
  a view changes only after a quorum asks for it, so a replica that can send but not receive cannot disrupt the others.
  Backups learn of commits from the next prepare or a heartbeat.
- [A summary of Kafka's KIP-101](https://kafka-options-explorer.conduktor.io/kip/101): truncating to the high watermark
  lost data in rapid double failovers, so followers now ask the leader where an epoch ends.
- [An article on fencing tokens](https://velobot-wiki.pages.dev/article/software/lease-locks-fencing-token-playbook/): a
  lease cannot stop a paused holder; the protected resource must refuse older tokens.

## Options

These were decided by reasoning. Only the chosen options were built and measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who may lead an epoch | Replica `epoch % 3`, if its position is high enough. Votes cannot split, a vote needs no record beyond the promised epoch, and the epoch is a unique fencing token. | Any replica, with random backoff: slower. Strict rotation: the next replica may be down or have to copy entries first. |
| Equal positions | The pre-vote prefers a healthy replica, then one that is not lagging, then the lower ID. A grant suspends the granter's own campaign for half a failure timeout. | Replica order alone: a restarted replica 0 would win while it still replays its journal. |
| Fencing | The venue refuses lower epochs. | A lease: safety would depend on clocks. |
| Finding the common prefix | The standby probes an epoch at a time, and truncates when a batch differs. Recovery uses the same stream. | The primary pushes at once: saves a round trip per takeover, but needs a second code path. |
| Candidate timeout | None while a peer is heard and none has refused. | A fixed timeout: elections never finish when a sync takes longer than it. |
| Full journal buffer on a standby | Cancel the stream, and request it again after the sync. | Stop reading the socket: heartbeats would queue behind batches, and the primary would seem lost. |
| Automatic handover | Its reason must persist for 200 ms. | At once: a shared disk's stall or a venue's restart reaches the replicas milliseconds apart, and would move the primary for nothing. |

## Measurements

Three JVMs with only `replication`, `storage` and `transport`, on loopback TCP and one disk, at 400,000 entries/s of 48
bytes. The 32-vCPU machine was shared, with a load average of about 16. Each run is a new cluster, so the new primary's
takeover code is cold. The harness was temporary and is not in the repository. Times are milliseconds, one per run.

| Fault | Last frame to detection | Detection to elected | Detection to `EpochStarted` delivered |
|---|---|---|---|
| SIGKILL | 38, 38, 47 | 6.8, 6.6, 9.8 | 13.0, 12.6, 15.7 |
| SIGSTOP | 91, 90, 91 | 4.5, 4.3, 5.5 | 10.6, 10.9, 13.4 |
| Handover | 0 | 4.5, 3.7 | 13.7, 14.4 |

**Wrong guess:** that a killed process's connections close at once. The wait for the close was three times as long as the
election. A second series, alternating, with more load on the machine:

| | Default | Transparent huge pages, role classes preloaded |
|---|---|---|
| SIGKILL: last frame to detection | 46, 68, 38 | 22, 21, 19 |
| SIGKILL: detection to delivery | 77, 33, 34 | 21, 23, 26 |
| Handover: detection to delivery | 42, 22, 16 | 23, 30, 20 |

Preloading cannot affect the first row, so huge pages halved it. The likely cause, not traced, is that the kernel frees a
process's pages before it closes its sockets. The other rows mix both changes and are noisy, so preloading was not adopted.

## Does the test detect a broken rule?

Each rule was removed in a copy of the code, and `RandomFaultTest` ran 600 seeds with disk durability.

| Change | Failing seeds |
|---|---|
| The primary counts its unsynced copy | 599 |
| A standby commits beyond what it has matched | 14 |
| A vote does not compare positions | 11 |
| A promise is used before it is synced | 3 |
| Older entries commit before `EpochStarted` | 0 |

The last needs too specific an interleaving, so `entriesOfEarlierEpochCommitOnlyWithEpochStarted` was added, and it fails
without the rule.

## A primary that its strategies do not hear

Three timers ran in sequence: 150 ms until a client stops sending, 150 to 200 ms until the primary counts it as silent, and the 200 ms for which a
handover's reason must persist. On separate machines with little spare capacity, the resulting backlog once made orders wait
[1,413 ms](promise-check.md).

Replicas now announce their role twice as often, so a client can stop after 100 ms. A primary reports silence after 50 to 75 ms. That is shorter
than a slow client's poll interval, but the 200 ms filter such gaps. A standby needs 125 to 150 ms, because its strategies must count as reachable
throughout. When all strategies pause, the two disagree for at most about 160 ms, which starts no handover.

In the simulator, the handover follows the partition after 361 ms instead of 551.

| Rejected without a measurement | Reason |
|---|---|
| A shorter delay for every handover | A standby that is descheduled while the last strategy disconnects would get a handover. |
| A heartbeat that tells the primary it is not heard | Without acknowledgements, TCP soon stops sending. |
| The client closes a silent connection | A short pause of the primary would end every logon. |
