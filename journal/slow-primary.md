# A slow primary, and handovers that gain nothing

## Problem

| Case | Release 0.4.0 |
|---|---|
| The primary runs 5 ms in every 50 ms, at 100,000 requests/s | No silence reached the failure timeout, and admission control kept the lag low. Orders waited 3.6 to 8.9 s. |
| 2,000 strategies overload the primary | 13 changes of primary in 15 s, because a standby serves no strategy and never lags |
| One FIX venue is closed | The role moved twice, and each move canceled the resting orders at the open venues. |

Waiting requests look the same in the first two cases. So a handover needs that symptom **and** a cause that a standby can measure on equal terms.
[The rules](../docs/internals/replication.md#a-slow-primary) are in the manual.

## Options

Only the chosen ones were built, unless a row says otherwise.

| Question | Option | Assessment |
|---|---|---|
| The symptom | **Age at admission, plus the commit delay or the lag** | The age includes the time in the socket. A paused client also raises it, which is harmless without a cause. |
| The cause | None: try a handover, and remember whether it helped | Every overload would cost a handover. |
| | The rate has fallen below its peak | Misses a primary that is 5% too slow, whose backlog grows without bound. |
| | Gaps between the replication thread's duty cycles | That thread may also serve thousands of strategies. |
| | A thread's time in the run queue | A busy thread waits longer than an idle one on the same host. |
| | **How late a thread wakes that does nothing else** | The same work in every role. It costs 1,000 wakeups a second while a strategy is connected, and misses one starved thread among running ones. |
| Comparing stalls | Shares in fixed windows | A short window gives false alarms, and a long one is late for a severe fault. |
| | Each replica's own bounded sum | Two sums that are both full hide any difference. |
| | **A cumulative sum of the difference, less 20% of the time** | It triggers after the same lost time at any severity: by calculation 0.3 s at 10%, and 0.8 s at 50%. A stall of the whole host cancels out. |
| The network | Round trips in time | They include the primary's duty cycle. |
| | **Heartbeats that the peer has not echoed** | A long cycle sends only one. |
| A quota or a full link that slows every primary | A hold-down after each handover | It also blocks the handover for the next real fault. |
| | **The successor of a slow primary measures itself for 500 ms** | One handover for each overload. After any other takeover it does not, so a crash and then a slow successor are both handled. A successor that is slow by chance in those 500 ms stays. |
| Lag | A reason only below 1/4 of the epoch's highest rate | Built. Overload alone reduced the rate further, and two of three runs still had a change of primary. |
| | **Below 1/16** | None in the next run |
| A closed venue | Compare the replicas' clocks and credentials | It proves that a standby would send another Logon, but needs a keyed digest in the heartbeat. |
| | **A close without a message never counts, and a Logout only if no other session is reachable** | A wrong clock fails every session, and still moves the role. A wrong password on one host beside open venues now needs an operator. |

## What the tests found

- **The first simulated load proved nothing.** At 333 orders a second, a primary that ran 5% of the time kept up, and `stalled-primary-stays` survived 1,500 seeds.
  At 1,000 a second, with steps of 2 ms, seed 14 detects it.
- **Wrong guess: a slow disk needs no new rule,** because the standbys form a quorum. At the higher load, 14 of 21 FIX runs with a slow disk failed: the primary's event files
  hold up its order path. Hence the comparison of sync delays.
- **That comparison first depended on the role.** A sync is seen only in the next duty cycle, so an overloaded primary handed over for its "slow disk". Only the time for
  which an entry was seen to be unsynced counts now.
- A pause of all three replicas caused a handover, because the pause itself counted toward the 40 ms in which the standbys may report theirs.
- A successor missed its calibration when the handover preceded the first heartbeat with the delay.
- An idle primary's pause counted as a commit delay.

The simulated run starts its fault late for three reasons, each of which failed a seed. They are real, and not fixed:

- A standby gets no handover until its second probe of a FIX venue, one second after its start.
- A fault during a FIX session's first sequence reset delays the first orders by over a second.
- A slow primary that has served for under 300 ms underestimates its normal rate, and makes clients shed orders.

Its disks take at least 60 ms. From 10 to 50 ms, the simulator's 256-byte pages fill, and no handover follows.

## Measurements

All are from a shared 32-vCPU machine with a load average of 25 to 70. Unless stated, they had seven CPUs at the lowest priority, simulated venues and 100,000 requests/s.

| The primary runs | Longest wait of each run, ms |
|---|---|
| 5 of 50 ms, release 0.4.0 | 3,644 |
| 5 of 50 ms | 754, 378, 521, 872 |
| 10 of 50 ms | 388 |
| 25 of 50 ms | **1,055**, 274 |
| 2 of 50 ms | **1,068** (996 before the fault), 865 |
| 1 of 10 ms | 642 |
| 40 of 200 ms | **1,573** (1,245 before the fault), 819 |
| 100 of 200 ms | 685 |
| A standby runs 5 of 50 ms | 132, and no handover |
| Three CPUs, 50,000/s: a cgroup quota of 10% of one CPU; 20 and 80 writes a second | 573; 246, 372 |
| Three CPUs, 50,000/s: 25 of 50, 40 of 200 and 2 of 50 ms | **8,126, 4,352, 8,389.** These CPUs did not carry the load even before the fault. |
| FIX, 5 of 50 ms, three CPUs: 15,000/s; 10,000/s | **1,427**, 910; 694, 298, 420 |
| FIX, 5 of 50 ms, 16 CPUs, 50,000/s | 392, 879, 470 |

Over FIX, the slow process needed 100 to 330 ms after its handover to close its sockets, and the venue refuses the successor until then. The first handover of a process was the slowest.
Not tried: closing them when the handover starts.

| Overload for 15 s | Orders denied as too old | Changes of primary |
|---|---|---|
| 2,000 strategies, 100,000/s, 14 CPUs | 279,551 | 0 |
| 600,000/s | 3,129,239 | 0 |
| FIX, 300,000/s | 1,842,355 | 0 |
| 2,000 strategies, 300,000/s, pipelined | 768,124 | 0 |

A slow network was tested only in simulated time, because the kernel had no `netem`.

## A replay that never caught up

In a few simulated FIX runs with a slow network, the handover was timely, but the strategy then received only 780 acks a second of 1,000, and waits reached one second.

**Wrong guess: the successor admits too little.** It had no backlog, and about 6 requests in flight. The events were late: the takeover's burst had left the stream behind
the pages in memory. `EventStream` sent a page in one duty cycle and requested the next in the following one. With six events in a page and cycles of 2 ms,
that is 1,500 events a second, against 2,000 new ones.

| Option | Assessment |
|---|---|
| Several pages in one read | No fix for this. The send space limits a read to eight events here, which only equals the load. |
| Read ahead after every write | Not built. From memory, the stream would stay one cycle behind, and never return to the live events. |
| **Request the next page after the write, if the last came from the disk** | One page in each cycle. A stream that is not behind does no more work. |

| In simulated time | Before | After |
|---|---|---|
| The longest wait in the three affected runs, of about 70 with a slow network | 882, 918, 938 ms, and rising | 276, 296, 356 ms |
| `BulkCancelScenarioTest.replayFromTheDiskSendsAPageInEachDutyCycle` | 415 ms | 222 ms |

A disk's latency still [limits a replay](bugs/failing-fix-seeds.md#one-page-per-read) to one read at a time.

## A shorter round trip on the same link

On separate machines, a primary with one voter down handed over for "a shorter round trip to a quorum", disconnected from its only peer, and was elected again. The longest wait was 3.7 s.
A round trip is counted in a replica's own unechoed heartbeats, so a standby that lacks CPU time sends fewer and measures less. That reproduces the handover in `SlowPrimaryTest`; a link whose delay only grew did not.
The network no longer counts as a cause while only one other voter is in service. The measurement itself is unchanged, so the same error is possible with three voters on slow links.
