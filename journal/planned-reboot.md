# A planned reboot while a peer is down

## Problem

A reboot erases the sync marker, so the replica cannot show that its disk is current, and asks both peers. With one of three down, even a planned reboot ended in `force-join`.

## Options

The stopping replica gives a *ticket*, the contents of its sync marker and its generation, to a running peer. The ticket proves a disk current only while the replica has not voted or acknowledged since.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When | After an operator's command, at the next clean stop. | At every clean stop: the ticket must replace the sync marker, so after a shutdown of the whole group two replicas could no longer start without the third. At the command itself: the group would stop trading earlier. |
| Where | One peer's memory. | Its disk, which can be rolled back. Both peers: a ticket that is used at one stays valid at the other. |
| What ends it | A later generation, which every recovery registers at the holder first. | A message: it needs its own ordering and sync. |
| Five replicas | Refused. | A recovery can omit the holder, and five voters already tolerate this case. |

## The model

The [model of voter changes](voter-changes.md#the-model), with three replicas, tickets, and disks that are also rolled back to exactly a ticket's state. Using a ticket is one step there.

| Configuration | Result |
|---|---|
| Exhaustive: 2 epochs, 2 entries, one stop with a ticket, one old disk | No violation in 1,200,515 states |
| Random: 9 epochs, 4 entries, 3 stops with a ticket, 2 crashes, 3 disk faults | No violation in 206,786 walks |

| Rule removed | A committed entry is lost in walk |
|---|---|
| One holder | 8 |
| Using a ticket ends it | 27 |
| A normal recovery ends it | 52 |
| The stop deletes the sync marker | 71 |
| The disk must match | 17,197 |

`PlannedRebootTest` scripts these cases. `RandomFaultTest` has planned reboots among its faults, and a third of the simulator's clean stops leave a ticket.

## Limit

The model has one process for each replica. A holder that has been replaced, but keeps running and is cut off from every current replica, never learns of a later generation. If the ticket's replica is then rolled
back to the ticket's state and reaches only that process, the two are a replay of the past, and no message can show that. The ticket's lifetime of 30 minutes bounds this case.
