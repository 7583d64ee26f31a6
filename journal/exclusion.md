# Keeping a replaced or diverged replica out

## Problem

Both faults were reproduced with separate processes.

- After `move-replica`, the old process still had a valid disk and witness. It formed a quorum with the peer that lacked an acked, filled
  order, which was then lost.
- A replica that stopped on a digest mismatch restarted from its diverged snapshot. The next comparison was 65,536 entries away, so it led
  and filled 5,000 against a limit of 100.

## Replaced replicas

Decided by reasoning; only the chosen options were built.

| Option | Result |
|---|---|
| Journal the move | Rejected: the peer that lacks the latest entries is exactly the one that would not know. |
| Fence in `move-replica` alone | Rejected: it misses a peer that is down, a copied data directory, and a move without the command. |
| Let `move-replica` retire the current process | Rejected: repeating the command would retire the new one. |
| **A generation for every recovery** | A new process needs both peers anyway, so both sync the generation before it can vote. A wiped peer learns it again in its own recovery. |
| **Record the accepted address as well** | Without it, the old host could reboot, recover and take the ID back. That loses nothing, but undoes the move. |

A recovering replica with an old generation is not excluded: it cannot be told from a disk that was rolled back, which must rejoin by itself.
It counts as having lost data.

The cost: a recovery now waits for one sync on each peer, so a peer with a stalled disk delays it. One test had used such a stall to hold an
election open, and uses a partition now.

A peer answers `move-replica` only after it has synced the address. At first it answered at once, and the simulator crashed both peers before
the sync (seeds 4604, 70071167 and 70121461). They then accepted the old process and refused the new one, although the command had succeeded.

`force-join` [refuses a new address](bugs/second-quorum.md). A virtual machine that is cloned with its
memory has a valid witness, so it takes no new generation.

## Diverged replicas

A durable mark alone stops only a replica that was caught, while all three ran.

| Question | Chosen | Rejected, and why |
|---|---|---|
| A restarted replica | It may win an election, but accepts no entry until a peer has the same digest. | Not campaigning: after a restart of all three, nothing is applied without a primary, so nothing could be compared. |
| Two replicas disagree | Neither serves until the third decides. | Trusting the one that has run longer: that is a guess. Pausing the primary's state machine instead of a step-down: the third may have no digest at that index. |
| Three digests differ | None serves, and none is excluded. | Excluding each, as "differs from both peers" would, leaves no replica. |
| Snapshots | One completes only after a peer has confirmed its index. | Marking snapshots as confirmed later: if the confirming peer dies first, the latest snapshot can never be served, and the group stops with two healthy replicas. |

A copy of a diverged snapshot would confirm its source and outvote the correct replica. So a disputed replica serves no snapshot, and an
unconfirmed one serves it only if the third replica cannot confirm it.

A comparison follows the entries, so a primary that diverges while it runs still serves until the next one: 250 ms of journal time or 65,536
entries, plus the faster standby's lag. Waiting for a standby's digest before every output would add a round trip to each order.

## A moved replica's old process must take no generation

Seed 80112311 excluded the new process. One peer had accepted the move but had a stalled disk, and the other was rolled back to before it. The
old process rebooted and read both tables, because a table was sent before the caller's address was checked. It took a generation, which the
rolled-back peer spread.

| Option | Result |
|---|---|
| Send no table to a refused address | Rejected: a recovering peer cannot check the address yet, so the fault remains after a reboot of that peer. A running old process would also never learn that it must stop. |
| **Send the table after the hello, with the placement that is being checked; a process whose own address differs takes no generation** | One peer that knows the move is enough, synced or not. |

If the new process starts before `move-replica` has reached any peer, [the voter addresses](bugs/old-process-excludes-replacement.md) tell the two apart.

## A snapshot for the third replica

With two replicas in dispute and the third behind the pruned journal, neither sent a snapshot, and the group stayed down.

| Option | Result |
|---|---|
| Send any snapshot at or before the confirmed index | Rejected: the state can be damaged between the comparison and the copy. |
| In a dispute, send a snapshot that was complete before the last matching comparison | Failed a test: a diverged replica that had not yet seen the mismatch sent its newest snapshot. |
| **Always prefer such a snapshot** | The receiver replays one more snapshot interval if the newest is younger than the last comparison. After a refusal it asks the other peer. |

Confirmations are not stored, so at first two disputing replicas that had both restarted sent nothing. Storing them is unnecessary: a snapshot
completes only after a confirmation, so the newer of the two kept snapshots proves that the older one qualifies. A disputed replica sends the older one.
A replica with one snapshot has pruned nothing, unless it installed that snapshot from a peer.
