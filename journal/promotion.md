# Promoting a learner's site

## Problem

After the loss of the voters, a [learner](learners.md) has nearly the whole journal, but the venues may know more, and the lost site may only be cut off.

The existing fence worked the wrong way round. A primary whose logon a venue refuses steps down, and the next election exceeds the venue's epoch. So a returning
site would have outbid the new one, and taken its sessions.

## Options

Decided by reasoning; only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Mechanism | A backup with the entries after its snapshot, and the ordinary [restore](restore.md): a new journal generation, the venues' replay, fenced IDs and `confirm-restore`. | Turning the running learner into a voter: a second procedure for the same loss of history. |
| The entries after the snapshot | Copied into each new journal, so three replicas replay them and compare digests. | A new snapshot on the learner: no quorum is left to confirm it. |
| The learner's directory | Left as it is. | Converted in place: a failed promotion would have changed the last copy. |
| The new voters | Listed in a second file, which an operator prepares in advance. | Deriving them from the learners: that needs three learners, and a file edit on every host in an emergency. |
| A venue with epochs | A refusal from a later journal generation excludes the replica durably. Only in a group with learners: elsewhere it means old copies of the group's own disks, which must halt as a restore. | Not outbidding, without an exclusion: each restart would elect a primary that acknowledges orders. |
| A FIX venue, which has no epochs | The new site's standbys keep connecting to `fenced_addresses`, and send their epoch. A process of an earlier generation is excluded. | A lease from the learner: it would delay commits, and safety would depend on clocks. |

## Measurement

One run of the manual's steps: a local cluster with two QuickFIX/J venues, 5,000 requests/s offered, and every process on three CPUs of a busy machine. The learner
held 115,660 entries.

| Seconds after the voters' SIGKILL | Step |
|---|---|
| 3.4 | `promote` has written three replicas, including a wait of 1 s for the learner's stop |
| 14.3 | Three new gateways have started, replayed, and elected a primary |
| 15.7 | `confirm-restore` is accepted, and the state is `TRADING` |

`reconcile` then found no break in 1,263 executions. The copy of the backup to other hosts, and a full day's event files, are not in these times.

## Limits

- A former site that reaches a FIX venue, but is not reached by the new site, is stopped only by that venue. No protocol between the sites can close that gap, so the
  manual requires new logon credentials. **Wrong guess:** that its sequence numbers would keep it out until the next reset. In a simulation with the new site down, the session on which
  the new site had sent a cancel got a venue break, but the idle one logged on. After a reboot, the former site took the gap for a loss of its own history, and halted as after a restore.
- The former site can acknowledge orders between its election and its first refusal. They reach no venue.
- A deposed primary of a group with learners is excluded wrongly if one peer was restored by mistake and a venue shows it that generation first. It then needs a rebuild.
- Everything that a restore does not cover applies to the entries that the learner lacked.
