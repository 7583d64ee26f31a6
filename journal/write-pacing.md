# Pacing writes on a saturated network

## Problem

On separate machines, orders waited 1.9 s five seconds after a replica had rejoined, and 1,031 ms in another run while one restarted.
The takeovers were not the cause. In the runs below, their records add up to at most 230 ms for a killed primary, and the long waits came seconds later, or
without any fault.

Every figure is from 8-core virtual machines whose traffic passes through a single-threaded tunnel. CPU steal reached 3 cores, and
equal runs differ up to sixteenfold in their longest wait. A wait ends at the receipt of the venue's answer.

## Cause

At 200,000 requests/s the primary's tunnel thread was at 100%, with 110,000 TCP segments a second arriving. The load host sent one for
every two requests, and nothing reduced that when they queued. At 350,000/s, one busy strategy's connection had a round trip of 1.3 s
and a retransmission timeout of 4.8 s. A catch-up then doubled the primary's output, from 103 to 201 MiB/s.

## Changes

**1. The client coalesces requests while answers are slow** (`WritePacer`). One group with 60 strategies at 300,000/s for 30 s; the
primary is killed, and restarted after 5 s. The builds alternated. This first version waited a quarter of the latency above 2 ms.

| | Median to the ack (ms) | Longest wait (ms) |
|---|---|---|
| A write at every poll | 160, 68, 119 | 7,677; 841; 4,361 |
| Paced | 11, 22, 17 | 453; 4,582; 284 |

In the 4,582 ms run the tunnel had spare capacity, and the primary's engine stage was 100,000 entries behind. See below.

**2. The gateway paces events in the same way**, and both ends wait half of the latency above 2 ms. With 150 strategies in a group, the
first change left the tunnel at 93 to 98%. Four groups at 300,000/s each, each with a killed and restarted primary, one run:

| | Median to the ack, by group (ms) | Longest wait, by group (ms) |
|---|---|---|
| Client only | 114, 183, 239, 89 | 1,224; 3,400; 7,832; 2,979 |
| Both ends | 20, 86, 20, 32 | 519; 3,003; 4,185; 535 |

The second build also had a faster engine, and the first ran under a profiler, so this overstates the gain.

**3. The in-flight limit tolerates bursts.** Commits of 10 ms arrive in bursts. The limit took each for a saturated engine, and fell below
what the busiest strategy needs. It now ignores a backlog shorter than twice the latency above 2 ms. The same test at 275,000/s:

| In-flight limit | Longest wait in groups 1, 2, 3 and 4 (ms) |
|---|---|
| Halved after a backlog of 1 ms | 2,257; 9,469; 433; 8,368 and 1,936; 10,313; 996; 4,852 |
| Tolerates bursts | 244; 3,563; 542; 879 |
| Constant, for comparison | 267; 8,549; 1,016; 438 |

One machine of group 2 committed in 100 ms as the primary, with or without a fault.

**4. A catch-up yields to commits** (`CatchUpPacer`). While over 4,096 entries are uncommitted, the peer gets 1.25 entries for each that
commits, so it still converges. The first row above has four runs with this change and four without, but the in-flight limit hid any
difference: its gain alone is unmeasured. The first version also waited for commits on a source that was not committing, and left two
replicas recovering for good. The simulator found that in 11 of 10,000 seeds (`uncommittedEntriesDoNotStopCatchUpOfBothPeers`).

**5. Congestion is measured against the latency without the catch-up** (`CommitCongestion`). With a distant standby, over 4,096 entries are
always uncommitted, so the previous rule never let a catch-up run faster. It now also needs a commit latency of 1.25 times the recent peak, or
half of the window uncommitted. At 100,000 requests/s, one standby had a 25 ms round trip, and the other was killed and restarted after 6 s.
The builds alternated on one machine that was shared with other work. The orders' waits were not recorded.

| Congestion rule | From the start until `/readyz` (s) |
|---|---|
| Over 4,096 uncommitted entries | 21.3, 29.0, 28.8 |
| Latency above the baseline as well | 3.9, 4.4, 4.5 |

Nagle's algorithm was not tried. It would delay requests by a round trip on a fast network too. The pacer delays nothing below 2 ms.
Above that it costs a busy strategy up to 10 ms in each direction, also when the latency is distance or a slow disk and not a queue.

## Wrong guesses

- **Delayed writeback stalls the virtual machine** after 25 s. The disks wrote steadily throughout.
- **The history thread blocks in a sync.** Sampled every 50 ms, no storage thread stayed in one call for 200 ms.
- **The window is too small.** It has grown from 16,384 to 65,536 entries since the 1.9 s run, and the waits were still reproduced.

## What remains

Near a group's capacity, waits still exceed a second on these machines, with or without a rejoin:

- The engine stage saturates. A profile at 450,000/s was flat, at 1.1 µs for each entry. In the 4,582 ms run it applied only 350,000 to
  480,000 entries a second, starting 2 s after the peer had caught up. That run has no profile, so its cause is unknown.
- At least six times a running primary went unheard for the failure timeout and was replaced. Where the logs were read, it had no long
  safepoint and about 56,000 uncommitted entries, which suggests that its outgoing traffic had stalled.

The Python client does not pace.
