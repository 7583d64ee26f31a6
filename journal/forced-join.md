# Comparing before a forced join

## Problem

With one host gone, a reboot of another stops trading until `force-join`. The operator had to accept a loss of unknown size: only the
[cold start check](backup.md) asked the venues, after a new epoch had superseded the missing replica's journal.

A venue's request number can be compared only with a state machine that has applied the journal. A recovering replica knows no commit index, so its
state is that of its snapshot.

## Options

Decided by reasoning. Only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The journal's request numbers | Apply the entries that two disks have synced in their latest epoch. They are committed, because any later election needs a vote of one of the two. | Apply the whole journal: uncommitted entries cannot be undone. A second state machine: doubles the heap. Scan for reports: under load the venue is always ahead of them. |
| Asking a venue | A query without a logon. | A logon: it fences a primary that may be alive, and triggers cancel-on-disconnect. |
| Who asks | The gateways. | The command: it would need the trade keys. |
| Joining without an operator | `trust_disk_after_reboot`, only if every finding agrees. | On by default: an old copy of a disk passes if it lacks only entries that no venue has seen, such as a halt. |

## Limit

If all three hosts lose power under load, a request at a venue may be on the missing disk and on only one of the other two. The finding is then
inconclusive, and the switch leaves the join to an operator. Copying the longer journal first would settle it, but with an old disk it could make an
uncommitted entry look committed. How often this happens was not measured.
