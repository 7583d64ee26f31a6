# Orders that must not be sent any more

## Problem

Deadlines were checked at admission and at reconciliation only. An order that then waited for a venue's throttle or for a full socket
traded late. Killed orders in that queue traded too, and so did every queued order after a direct cancel.

## Options

| Option | Result |
|---|---|
| Pause the session, commit the expiry, continue | Under sustained overload the next order expires during each commit, so nothing is sent. |
| Send the deadline to the venue | Also covers the kernel's buffers, but depends on the venue's clock and on a field that few venues have. |
| Omit the order, journal that, and continue at once | Chosen. |

The first two were rejected by reasoning. The entry precedes every report on a later request, so only a failover can lose it. The next
primary then sees the replay skip the number, which proves that the order never arrived, and journals the entry again.

The first version still sent an omitted order's cancel, for the venue to reject. The history checker refused that as
`UNAUTHORIZED_ARRIVAL`, so the sender now remembers its omissions until their entries are applied.

Frames that a full socket does not take are removed from the send buffer and checked again. Closing the connection instead would make a
cancel-on-disconnect venue cancel every order. Bytes that the kernel has taken cannot be recalled.

Of 50 orders with a 100 ms deadline at 100 requests/s, 10 now fill, the last 92 ms after its ack, and 40 are canceled (one run on a busy
machine). The simulator detects the mutation `omission-lost-at-failover` at seed 28, and `withheld-order-is-canceled` at seed 1.

## Direct cancel

Rejecting only the orders that were journaled before it would miss those that wait in the strategies while there is no quorum. So the
venue blocks the session and says so in a sequenced report, which the state machine turns into a kill of the venue. A logon that has
applied the report unblocks the session, so no further request type is needed.

## A deadline by default (version 3)

Only orders with a deadline were withheld, and replaces never. After a loss of quorum for 6 s a replace filled 500, and an order that
was acked in a venue outage filled at an age of 32 s during a halt. The same omission now covers both cases: `UnsentRequests` decides,
and only an omission entry or a venue's logon reply ends a request. No entry type or format version was added.

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Which clock? | The wall clock of the batch | Journal time stands still while no primary exists, which is the outage that must count. |
| From when? | The entry, less a wait for an allocation | The creation time would add 8 bytes to each order's entry. The age check bounds the difference to 1 s. |
| How long? | 3 s: a failover, and 2 s of offset between two primaries' clocks | 1 s would end orders in a permitted failover. |
| "None" in the journal? | The highest value that version 2 accepts | A negative value is refused by 0.2.0 during a rolling upgrade. |

With wall clocks alone, a new primary whose clock was ahead ended orders in doubt, and one that was behind sent them late.

| Option | Result |
|---|---|
| Journal time | Rejected by reasoning: it omits the outage if the new primary has restarted, or read the last batch after a pause. A stale order would trade. |
| **Each standby measures its offset from the primary's heartbeats, and journals it with `EpochStarted`** | One column shifts every deadline. Tested with 60 s in both directions, and with paused standbys. |

A new primary that has not followed the last one for a second has no measurement, and [takes its voter's](bugs/restarted-successor-ends-deadlines.md). Without that it uses its own clock. After a restart of the whole group nothing
else can show the elapsed time. A standby corrects its measurement for a later backward step of its own clock. A forward step ends queued requests early if that standby takes over, and as a voter it then [sends no report](bugs/voter-clock-step-extends-deadline.md).

A primary compares its wall clock with its monotonic clock in each duty cycle, and journals a backward step with the same entry. A forward step is left
alone: a suspension of a host with all three replicas looks the same, and correcting that would send stale orders. The step ends queued requests early,
each with a final event. The cost of the two clock reads was not measured.

A reducing replace is exempt, but the admission compares it with the newest pending version. If 10 at 95 is replaced by 500 at 100.10
and then by 400 at 100.10, and the first replace is withheld, the second is a stale increase. So the exemption is decided at the send:
the replace must lower the confirmed version and every pending one. Behind two or more pending replaces that are not all reductions it keeps its
deadline, because the exact test would scan the chain.

A default deadline made "could have been withheld" true for every order, which would have hidden `REQUEST_MISSING_AT_VENUE` from
`reconcile`. It now waits for the next answer, which the omission entry precedes. A new primary takes any order or replace that the
venue's replay skips for omitted, since the halt that caused it may have ended.

The simulator's check first failed 7 of 400 `per-venue` seeds. It took the wall clock of the entry, and that clock had jumped while the
request waited for an allocation; the engine was right. It now allows the epoch's highest clock offset.

The request record grew from eight words to nine. The effect on throughput was not measured.

Two further failures were the check's. It blamed a new primary for the fenced frames that it still relayed for the old one, and a primary for completing a partly
written frame after a halt. It now tells a relayed connection by its logon's epoch, and times a frame from its first byte, without the former tolerance of 50 ms.

## Deadlines across a takeover, in journal time (version 5)

The measured offset had gained a voter's report, a carried measurement, two corrections for steps and a bound from the sync marker, and four known issues remained. Two came from comparing two hosts' wall clocks.

Now a replica records the primary's journal time minus its own clocks, from each heartbeat, in its sync marker. At a takeover that gives the time since the last batch, also after a restart, and the offset follows from it.
A host without a record of its current boot has only its wall clock. `DeadlineClock` replaces `ClockOffsetMeter` and `PrimaryClockReport`.

| Option | Assessment |
|---|---|
| The batches' journal time as it is | It is a lower bound, as the rate window needs: it omits a standby's pause, and all but 1.1 s of a whole group's outage. A deadline needs the upper one. |
| Deadlines in journal time in the state machine and the adapters too | Not built. It would also end a third issue, a forward step that ends requests unsent. But the monotonic clock stops in a suspension, so a suspended majority would then send stale orders, which is worse. |
| **The existing offset entry, computed from the continued journal time** | Chosen. No table or entry changes, and the order path has one store less for each batch. |

**Wrong guess: a host without a record can end the queued requests,** which would have ended the fourth issue. It was built, and passed the tests of ordinary failovers, where [an earlier attempt](bugs/deadline-after-clock-setback.md) had failed.
But it canceled acked orders, with correct clocks and within their deadlines, in `tradingResumesAfterPowerLossOnEveryHost` and `damagedTailDoesNotBlockRecoveryOfBothPeers`. A short reboot and a long one with a clock that has gone back
give the same readings, and the first is the common one. So it was removed.

**A mistake that a test found.** A voter whose clock had stepped forward kept its earlier samples for 2 s, took the role over, and counted the step as an outage. A vote now discards them.

**A mistake that a review found, with correct clocks.** A replica that had missed an election kept the earlier epoch's samples for up to 2 s after its return. If the new epoch's journal time had omitted an outage, a takeover
in that time charged the outage to new orders, and canceled them unsent. Discarding the samples at the new epoch would let a backlog of heartbeats extend a deadline. So they are limited instead: a heartbeat behind the epoch's first batch
was sent after the replica began to follow, which gives an upper bound. Test: `StaleRequestScenarioTest.outageBeforeAnOrderDoesNotCountTowardItsDeadline`.

**The price, a regression from 0.4.0.** A rebooted replica that wins before it has heard a primary no longer gets the report of a voter that kept running. In the simulator, after 10 s without a primary and with the winner's clock 9 s behind,
the former mechanism withheld both queued orders, and this one sends them. With 0, 5, 11, 12 or 60 s neither sends any. The clock must be behind by less than the outage, and by enough to leave less than the deadline.
A clock that is ahead, or behind by more than the outage, ends the requests, which matters only if their deadline outlasts the reboot. A voter's report would fix this case again, and is not built.
By reasoning, a standby that is paused from its first heartbeat until its takeover also counts too little.
