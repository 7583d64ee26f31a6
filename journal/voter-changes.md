# Changing the voters

## Problem

A group went from three voters to five only by a backup and a restore. A change while trading must hold against what the group already tolerates: a disk that is rolled
back, and then has an old voter set, and an epoch that belongs to one replica, by a rule that depended on the count.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the set is stored | The member table, which already merges by maxima, precedes votes on each connection, and is covered by the sync marker. | The journal, as in Raft: a truncation or a snapshot must then restore the set, and a recovery needs the set to know whom to ask for the journal. The file alone: no replica can tell whether a host still has the former one. |
| Which sets exist | The first three, four or five replicas, in a fixed cycle. A version determines its set, so two primaries cannot propose different ones. The stored counts 3 and 5 are already valid versions. | Any subset: conflicting proposals need the epoch in the version, and another round after each election. `move-replica` already replaces any host. |
| Four voters | Only between two steps. Any primary takes the second one. | A lasting state: it tolerates no more faults than three. |
| A new voter's state | A standby that nothing counts. It has recovered, and has a sync marker and promises, so its vote needs no further step. | Promoting a running learner, which has none of those, and no connection to the other learner. |

### Epoch owners

| Option | Assessment |
|---|---|
| `epoch % voterCount` | Two replicas with different counts would both own an epoch. |
| No owners, and a stored vote | Changes every election of three voters, and the released metadata. |
| **`epoch % 3` in a journal generation's first 500,000 epochs, and `epoch % 5` after them** | Independent of any state, and released data keeps its owners. The epoch jumps when replica 3 or 4 first campaigns, which leaves 548,000 in that generation. |

## The model

An explicit-state model in C++, outside the repository: five replicas with logs, promises, generations, a synced and an unsynced version, one delayed message, crashes, and disks that are emptied or
rolled back to any earlier version. It checks that no committed entry is lost or changed, that every later primary has it, and that no epoch is led twice. Appends and copies are atomic, and it has no
pre-votes, digests or snapshots. It lets a change start without the check that every replica is ready.

| Configuration | Result |
|---|---|
| Exhaustive: 3 to 5, 2 epochs, 1 entry, no fault | No violation in 1,139,735 states |
| The same from 5 to 3 | No violation in 1,005,814 states |
| Exhaustive: 3 to 5, 1 epoch, 1 entry, one old disk | No violation in 30,157,302 states; stopped at depth 26 after 90 s |
| Random: up to six steps from 3, or four from 5; 9 epochs, 4 entries, 2 crashes, 3 disk faults | No violation in 200,507 walks |
| Random: the same from 3, with 3 crashes and 5 disk faults | No violation in 264,251 walks |
| Random: from 5 to 3, with 4 disk faults | No violation in 321,736 walks |

| Rule removed | Violation |
|---|---|
| Non-voters are not counted | A later primary lacks a committed entry, in walk 1 |
| One voter at a time | The same, in walk 8 |
| A majority has reported the version before the next step | The same, in walk 390 |
| That report was made in this primary's epoch | The same, in walk 517 |
| That majority has the earlier entries | The same, in walk 1,020 |
| The version precedes a vote | The same, in walk 2,926 |
| A recovery starts again when the version rises | The same, in walk 43,368 |
| With four voters, a recovery asks every peer | A committed entry is on no replica, in walk 1,336 |
| A primary steps down when it learns of a later version | Conflicting commits, in walk 642 |
| Two faults are permitted only once all five have the version | **Not found** in 274,566 walks. The case was derived by hand: replicas 0 and 1 are rolled back to three voters, and recover with replica 2, which never heard of the change. |

**Wrong guess:** that any replica could simply use the highest version that it hears of. The model refuted that in walk 1,928 of its first run. A deposed primary of three voters holds acknowledgements from
replicas 3 and 4, which do not count. It then learns that there are five voters, and commits an entry that its successor has replaced. Hence the step-down.

A second violation was the model's own: it let a recovery keep a source that had restarted.

## Tests of the code

`RandomFaultTest` passed 800 seeds with disk durability and 300 with memory durability, in which every primary asks for three or five voters at random. Half of the simulator's seeds with
five replicas change the voters. Both permit one lost disk at a time in such runs. `VoterChangeTest` scripts the cases above, and `VoterChangeDrillTest` runs the manual's procedure with real processes.

One run of `bench --replicas 5 --rate 5000 --venue-protocol fix` changed the count every 3 to 5 s, on seven shared CPUs at a load average of 33 to 47. The seven changes under load had four voters for 9 to 66 ms, and
caused no election. Promises 1 to 4 held. The longest wait was 2,766 ms in the first second, 349 ms in the sixth, and at most 40 ms from the twelfth. A run without changes, at a load average of 50 to 60, waited
5,426 ms at its start, so the cold JVMs explain those violations of the one-second limit. A change at the peak rate was not measured.

## Limits

- Only replicas 3 and 4 gain or lose a vote. To keep another host among three, move it to one of the first three IDs.
- The gateways read the addresses at their start, so adding the two replicas takes a rolling restart.
- A change that has started cannot be canceled, only completed and then reversed.

## Retries

The journal only records the command, and the primary continues the change at each repetition. So a retry with an old command ID undid a later change. The state now has the index of the latest
change, and the engine refuses a retry of any other. Its first result would be wrong for an attempt that had timed out, since `DONE` promises the count. The primary journals a client's
repetitions once in an epoch; one timeout had left 43 entries.
