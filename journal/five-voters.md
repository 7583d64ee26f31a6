# Five voters

## Problem

With three voters, a rebooted host needs both peers, because its disk may be an old copy. So one host down and a reboot of a second stops the
group, and no placement over sites survives the loss of the site with two voters. Three was also assumed throughout: a median of three, one vote, "the other peer".

## Rules

| Question | Chosen | Rejected, and why |
|---|---|---|
| Whom a recovery asks | Three peers that have completed their own recovery, or all four. With three voters the same rule gives "both". | Any three: a second wiped disk among them hides the one copy that is left. All four: two reboots and one outage would stop the group. |
| The peer that a recovery omits | It learns the new generation from the others' member tables, which precede their later acknowledgements and votes, and stops counting the old process. | Relying on the closed connection, as with three voters: the omitted primary has not seen it close. |
| Who may lead an epoch | `epoch % voterCount`. | `epoch % 8`: it reassigns the epochs that stored data has already promised. [Voter changes](voter-changes.md#epoch-owners) later replaced this rule. |
| A changed voter count in the file | It changes nothing: the member table has the count, and only [a command](voter-changes.md) changes that. | Trusting the file: quorums of three and of five need not intersect. |
| Key IDs | Replicas 0 to 2 keep `groupId * 3 + id`; the others have a range from 2^20. | `groupId * 8 + id` for all: it changes the released keys. |
| Member table | A third record, for eight members. The revision of an old table is unchanged, so its sync marker stays valid. | A new layout: a restart after the upgrade would have needed a recovery. |
| Digests | A majority confirms, and a majority excludes. | One match confirms: two pairs could each confirm themselves and exclude the other. |
| Pre-vote | A standby grants to every better candidate. Grants expire after a failure timeout. | One grantee at a time, as with three: four standbys can leave each candidate with one grant. |

## The model

An explicit-state model in C++, outside the repository: five replicas with logs, promised epochs, member generations, delayed messages, crashes, and empty and
rolled-back disks on at most two at a time. It checks that no committed entry is lost or changed, that every later primary has it, and that no epoch is led twice.

| Configuration | Result |
|---|---|
| Exhaustive: 2 epochs, 1 entry, one emptied disk | No violation in 27,601,060 states |
| Exhaustive: 1 epoch, 1 entry, two emptied disks | No violation in 57,046,924 states; stopped at depth 26 for lack of memory |
| Random: 4 epochs, 2 entries, 3 crashes, 3 disk faults | No violation in 773,179 walks |
| Random: 7 epochs, 3 entries, 2 delayed messages, 6 crashes, 6 disk faults | No violation in 286,614 walks |

| Rule removed | Violation |
|---|---|
| A recovering peer counts as a source | Committed entry lost, in walk 96 |
| Two answers suffice | Epoch led twice, in walk 358 |
| One vote suffices | A primary lacks a committed entry, in walk 150 |
| Three faulty disks | Committed entry lost, in walk 852 |
| The primary ignores generations | Committed entry lost, in walk 54,779; also exhaustively, at depth 22 |
| Peers do not store the new generation | Committed entry lost, in walk 54,962 |

The last two are the case that "recover from n − q + 1 peers" misses. Replica 0 acknowledges an entry, loses its disk, and recovers from 2, 3 and 4, which
lack it. Replica 3 then acknowledges, and primary 1 counts three copies although two exist. Replicas 0, 2 and 4 elect a primary without the entry.
It is 500 times rarer in random walks than the others, so `FiveVoterTest` has it as a scripted test.

The model takes each generation as fresh, and has no digests, pre-votes or snapshots.

## Tests of the code

`RandomFaultTest` passed 1,500 seeds with five voters in each durability. The simulator gives a fifth of its seeds five voters, lets two lose data at a time, and in
its runs with a promised wait of one second injects faults into two voters at once.

The seeded simulator detects these mutations: two copies commit (seed 2), and one vote elects (seed 44). The two recovery rules need the scripted tests.

With real processes, `bench --replicas 5` over FIX killed the primary and a standby in two runs at 2,000 requests/s, and both rejoined. Those runs say nothing about waits:
five cold JVMs shared three CPUs at a load average of 80, and requests waited for seconds before any fault.

**Wrong guess:** that storing the voter count at the first start was free. The extra write changed the run of a recorded seed, so the count is now stored with the first generation.

## Not done

- A replica that loses its disk during a recovery, after only the peer that its next recovery omits has stored the generation, may be excluded as replaced when that
  peer returns. It then needs a rebuild. No seed has shown this.
