# Whole-cluster simulation

## Problem

Each module passed its own tests, but they had hardly run together. A fault test with real processes takes seconds and cannot be
repeated exactly.

## Decisions

| Question | Choice | Alternative |
|---|---|---|
| Scheduling | Poll every agent in each step, and double the step up to 2 ms while idle. The agents need no change. | An event queue needs every component to expose its next deadline. Not built. |
| Observing two copies | The simulated disk reports synced sectors, and the simulated socket reports frames. | The replicas' synced indexes would not show a missing sync. |
| Admin commands | The production blocking client, with a poller that runs the cluster. This found the first bug. | Injecting entries would bypass the client's retry logic. |
| Regression tests | Scenarios | A seed's run changes with the code. |

A seed took 49 to 54 ms of CPU time, JIT compilation included, for about 2.8 simulated seconds (three runs of 12,000 to 30,000
seeds, JDK 25, on a shared 32-core machine with a load average of 28 to 190). The profile is flat: no method has 3% of the samples.

## Bugs found

The seeds are those of the build at the time.

| Found by | Bug | Fix | Test |
|---|---|---|---|
| Seed 22; 9 of the first 300 timed out | A gateway host lost power while the admin client awaited a reply. The client never wrote again, saw no reset, and a kill command timed out although that replica was primary again. | A keepalive every 100 ms while a reply is outstanding. | `adminCommandCompletesAfterPrimaryHostRestarts` |
| An extra logon in the fencing and availability scenarios | Every change of reference data ended every venue logon, because a new view of the session's queue compared unequal. With cancel-on-disconnect, that cancels every order. | Compare only whether the session exists. | `changeOfReferenceDataKeepsTheVenueLogon` |
| Seeds 3186, 4180, 4766 | A stalled event file thread on the primary blocked retries for as long as it lasted. | The primary hands over to a standby whose storage is not impaired. | `serviceResumesWhileOneThreadOfPrimaryIsStalled` |
| Reading the code for the disk scenarios | Low disk space on the primary alone denied new orders indefinitely. | The same handover. Treating it as unhealthy would leave no candidate when all three are low. | `serviceResumesWhilePrimaryDiskSpaceIsLow` |
| Seed 12597 | A snapshot transfer copied a flipped bit in an event file to a healthy peer, so one fault damaged two replicas. | The sender verifies each chunk, then stops and rebuilds. | `corruptedEventFileIsNotCopiedToPeer` |
| Seed 1006313 | Two recovering replicas waited to copy the damaged tail of the third, whose repair waited for them. No primary was ever elected. | Without a primary, a repair also starts when a peer is recovering and has lost no data. | `damagedTailDoesNotBlockRecoveryOfBothPeers` |

No seed lost an acknowledged order, sent one twice or exceeded a limit.

Four reports were errors of the simulator: a final order missed its own send deadline (seed 31); a gateway correctly stopped on a
snapshot with a flipped bit (90); a bit was flipped in a promise after its sync (5009); and a restored backup held a batch that the
sync observer had not seen (1001389).

A review, independent of the simulator's author, checked three corrections to tests:

| Correction | Finding |
|---|---|
| `UNSYNCED_PROMISE` skipped a disk with a flipped bit | Weaker: a flip in any file disabled it for the rest of the run. It had also always read unsynced writes. It now reads only synced sectors, on every disk, and counts a promise that was synced before its bit flipped. |
| A restored backup counts as a synced copy | As strict. It counts only from the restore, when it is durable, and never as a second copy on the same replica. `no-journal-sync` and `ack-before-sync` both fail at seed 2. |
| `corruptedEventFileIsNotCopiedToPeer` forces the snapshot source | As strict. The assertions are unchanged, and it fails without the sender's verification. |

A second review, by a model that had not written it, compared the corrected `UNSYNCED_PROMISE` with the check that it replaced. It is
stricter on every disk with a flipped bit and for every unsynced promise, and no check was dropped. It had two gaps, now closed:

| Gap | Compared with the replaced check | Change |
|---|---|---|
| An unsynced write that lowers the promise passed. No code makes such a write. | Weaker | The lower of the synced and the written promise counts. |
| A promise that a flipped bit had destroyed still counted after a restart, a wipe or a rollback. | Still stricter | It counts only for the process that synced it. |

## Reaching the fence

Only 71 of 2,000 seeds had a fenced message, so a change to any code could leave the 80 fixed seeds without one. It needs a request
that is in flight when its sender is cut off. Half of the random schedules now isolate a primary for 250 ms at such a moment, once.
That gives 462 of the same 2,000 seeds.

## Removed safety rules

`tools/mutations/run` prints the number of seeds, from seed 1, until a check fails. The figures are from one build and
change with the code.

| Mutation | Seeds | Check |
|---|---|---|
| `send-before-commit` | 1 | `TWO_COPIES` |
| `commit-with-one-copy` | 1 | `TWO_COPIES` |
| `no-journal-sync` | 2 | `EARLY_COMMIT` |
| `ack-before-sync` | 2 | `EARLY_COMMIT` |
| `vote-before-sync` | 1 | `UNSYNCED_PROMISE` |
| `no-promise-sync` | 1 | `UNSYNCED_PROMISE` |
| `no-vote-check` | 5 | `UNEXPECTED_EXCEPTION` |
| `no-truncation` | 10 | `TWO_COPIES` |
| `no-recovery` | 27 | `DIGEST_MISMATCH` |
| `recovery-from-one-peer` | 127 | `DIGEST_MISMATCH` |
| `no-journal-checksums` | 13 | `DIGEST_MISMATCH` |
| `old-disk-trusted` | 515 | `DIGEST_MISMATCH` |
| `commit-before-epoch-start` | 10 | `EARLY_COMMIT` |
| `stale-logon-accepted` | 5 | `STALE_EPOCH` |
| `no-fence` | 4 | `STALE_EPOCH` |
| `no-reconciliation` | 1 | `DUPLICATE_ARRIVAL` |
| `any-reconciliation-permits-sending` | 5,970 | `NO_PROGRESS` |
| `no-request-deduplication` | 1 | `DUPLICATE_ARRIVAL` |
| `earlier-logon-accepted` | 140 | `DUPLICATE_ANSWER` |
| `release-on-cancel-request` | 1 | `JOURNAL_EXPOSURE` |
| `replace-reserves-nothing` | 2 | `JOURNAL_EXPOSURE` |
| `wall-clock-as-journal-time` | 1 | `JOURNAL_TIME` |
| `no-client-resend` | 2 | `NO_PROGRESS` |
| `no-failure-timeout` (both the failure and the connection timeout) | 48 | `WAIT` |

Five mutations first survived 2,500 seeds:

| Mutation | Response |
|---|---|
| `wall-clock-as-journal-time` | The history checker measures rate windows in journal time itself. Added `JOURNAL_TIME`. |
| `commit-before-epoch-start` | No seed reached an actual loss. Added `EARLY_COMMIT`, which checks the rule directly. |
| `any-reconciliation-permits-sending` | It needs a reconnect while a commit is slow. Added slow disks on a whole group, resets in every seed, and a fault probability for each protocol phase. |
| No block checksum | Each batch has its own checksum too. The mutation now removes both. |
| The engine accepts requests of an earlier logon | Deduplication keeps the order from a second trade, but the strategy gets two answers. Added `DUPLICATE_ANSWER`, which detects it. |

## A report that was late, not lost

Seed 21049491, one of 50,000 in the `per-venue` layout on commit 4057437, failed with `LOST_REPORT`. A whole group had lost power, and
the same replica led again 140 ms later. One client had stopped sending on its silent connection, so it received no reset. It still counted
as logged on and idle, and the history was checked at 1.263 s.

Continuing that run showed that the client reconnects after its one-second silence timeout, and receives all three reports at 1.755 s.
The check was early. It now waits until the current primary has accepted every running strategy's logon, and fails with `NO_PROGRESS` if
that never happens. The probe orders are sent as early as before.

The timeout was not shortened: a real gateway needs longer than one second to start, so its old connections have timed out by then.

An independent review ran both versions of the check against mutations of the client, in the `per-venue` layout:

| Mutation | Seeds | Old check | New check |
|---|---|---|---|
| None | 21049491 | `LOST_REPORT` | Passes |
| No silence timeout | 21049491 | `LOST_REPORT` | `NO_PROGRESS` |
| The last report is never delivered | 1 to 100 | 100 `LOST_REPORT` | 100 `LOST_REPORT` |
| No logon after the first | 1 to 20 | 19 `NO_PROGRESS` | 19 `NO_PROGRESS` |

## The event backlog after a flood

At commit ee340786, seed 930000752 of `per-venue` failed with `WAIT`. After a flood and overlapping faults, the exemption ended when no request was unanswered, and
a `CANCELED` arrived 1,119 ms later. The strategy was receiving 53 to 105 events in every 60 ms until then, which is the rate of the simulator's pages of 256 bytes
and buffers of 1 KiB. So nothing had stalled. In a phase with a flood, the exemption now lasts while the flooding strategy receives at least 30 events in each 60 ms. A first version required only one, which its review found unbounded.
Phases without a flood are unchanged.

That exemption at first covered every strategy. It now names the flooding one, so `WAIT` applies to the others during the drain. That alone would be weaker than
`LATE_EVENT`, because a request's wait ends at the venue and ignores a late fill. So that check stays. It takes its deadline from the same exemptions, and runs after the last event has arrived.

## A delayed Logon, and a venue without a name

Two of 100,000 seeds failed at commit 041ea162.

In `per-venue` seed 9010005923, a dead instance's first Logon was journaled 257 ms after its successor's, as a partition ended. The state machine had never seen that instance,
so it took it for the newest, and the running strategy ended with `SESSION_SUPERSEDED`. The first fix closed a connection whose first Logon followed another
instance's on a newer connection. It missed two instances that overlap, where the one that connects second dies with its Logon in flight. The primary now closes
the connection if it was already open when the other instance's first Logon arrived. A Logon answers its connection's RoleAnnouncement, so one on a later
connection proves that its sender outlived the other's Logon. A Logon names its epoch, so one primary sees both. A live instance just connects again. A start time in the Logon would also order them, but depends on the hosts' clocks and on new clients.

In seed 9020032619 the check was wrong. An observer had started before a venue was added, so its state image could only call that venue `venue 3`.
The check now accepts that placeholder for a venue that the observer has no route to, which `AddedVenueScenarioTest` covers.
