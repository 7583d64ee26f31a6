# Learners

## Problem

The loss of a site meant a restore from a backup, which loses every later kill and limit cut. A voter at a distant site would be no copy to rely on, since the
near quorum never waits for it, and it would lengthen every recovery.

## Options

Decided by reasoning; only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a learner receives | Only committed batches. Its journal is then always a prefix of the group's: it never truncates, needs no recovery or sync marker, and an audit or a [promotion](promotion.md) can use all of it. | The standbys' stream without acknowledgements: earlier by one commit, but a promotion could keep an entry that a later primary replaced, under a request number that the venue has for another order. |
| Its source | Any voter, preferably a standby. The primary sends it only heartbeats and digests, and an election does not interrupt the stream. | The primary: one more socket write for each batch on the order path. |
| Which voter qualifies | One whose commit index has reached the learner's last entry. | One with a higher position: it can still hold an uncommitted entry of a later epoch at that index, which would look like a lost history. |
| A stalled source | A change after 250 ms without progress, doubling up to a minute. | The failure timeout: on a slow link one batch takes longer, and each change discards it. |
| The link's timeouts | 1 s until a peer counts as silent, 10 s until the connection is replaced. | The voters' 60 and 600 ms, for the same reason. |
| Digests | A quorum excludes a learner. A learner's digest only raises an alarm on a voter. | Counting it: two learners with one fault could depose a correct primary. |
| The file | `[[groups.learners]]`, whose IDs follow the voters'. | A flag in `[[groups.replicas]]`: every reader of that list, released clients included, would have to filter it. |
| The member table | None for learners. Two processes with one learner ID harm nothing, and the learner connects, so it moves by a restart. | Generations: a learner's start would cost the voters a sync. |

A voter refuses a learner's frames of elections and acknowledgements as protocol violations, so no later change can count one by accident.

A learner that is ahead of its group, after a restore or a forced join, keeps its entries. It waits, and stops with an error once the journals differ: it may be the only copy.

**Wrong guess:** that a learner could pin its source's journal as a standby does. A pin lasts until disk space is low, and a voter with low disk space is impaired,
or as primary denies orders. A learner's pin now ends at four times that threshold.

Seed 5720 moved all three voters while their former processes kept running. A learner stayed connected to those, and never saw the new primary: without a
member table, nothing ended the connections. `move-replica` now does.

## Measurements

A learner was added to a running local group by a rolling restart. A proxy gave its links a round trip of 30 ms and 10 Mbit/s in total. It installed a snapshot 2.9 s after
its start, was caught up at index 133,842 after 4.7 s, and then followed 2,000 requests/s. One run, on three CPUs of a machine with a load average above 50.

In simulated time, with that round trip and 1,000 entries/s, it stays under 30 entries behind the commit (`LearnerTest`). The effect on the voters' p99 was not measured:
the machine's noise was far larger.

## Limits

- The lag that a learner reports starts when it hears of a commit, so it omits the link's one-way delay.
- A learner on a link that is slower than the journal's growth never catches up.
- The voters read the list of learners at their start, so adding one takes a rolling restart.
