# Catching up without copying the day

## Problem

The journal holds about 10 s at the peak, so a standby that was down for 20 s needed a snapshot, and copied every event file with it: 1.4 s after
30 s of load, and up to 8.7 s after 120 s. The target is to be caught up within 3 s of the start on one host, at 5 and at 200 million entries.
**At 6 million entries it is met without a margin, and 200 million entries were not measured.**

## Options

Only the chosen ones were built.

| Question | Option | Assessment |
|---|---|---|
| What to send | More journal | Constant, but at 2 million entries a second its replay alone takes most of the 3 s |
| | **Whole files that the receiver lacks** | Repeats up to 256 MiB of one event file |
| | Also the missing end of a file | The old event store may still append to that file, so it would have to stop for a transfer that can fail |
| Equal files | Equal name and length | Trusts a diverged or restored history |
| | Hash them at the transfer | Reads the whole day |
| | **A digest in the manifest, extended by each snapshot** | Each new byte is read once more, at most 256 MiB per snapshot. No work on the order path, and old files get digests too. |
| Reuse | Copy or rename | A copy grows with the day. Renames need an intent record. |
| | **Hard links** | The manifest's rename stays the only commit point |
| Corruption | Read everything before the installation | Grows with the day |
| | **The last sector before, everything afterwards** | Until then each read checks its page, as after any restart |

Three things had to change with it:

- **Event files differed in unused bytes**, which depended on a replica's last start. They are now zeroed. A file that 0.2.0 wrote may be copied once more.
- **Index runs ended at each replica's own snapshots**, so no two were equal. They are now merged at aligned entry counts.
- **Paced deletion truncates a file**, which would destroy its other link. It now checks the link count. 0.2.0 does not, so digests are computed only
  with version 3 active, when a rollback is no longer possible.

The window grew from 1 to 4 MiB, by calculation only, and the rate limit from 250 to 500 MiB/s.

## Every run

The [later runs](#on-an-idle-machine) had an idle machine. These two had 200,000 requests/s for 96 s and two outages of 20 s, on 32 shared vCPUs with a load average of 21 to 38.

| Build | Entries | Sent | Transfer, s | Rejoin, s | Longest wait of the run, ms | Steal, ms/s |
|---|---|---|---|---|---|---|
| 0.2.0 | 5 million | Everything | 0.60 | 3.0 | 111 | 128 |
| | 19 million | Everything | 1.65 | 6.3 | | |
| New | 5 million | Everything | 0.39 | 3.5 | **1,265: failed** | 95 |
| | 19 million | 101 of 370 MB | 0.47 | 6.1 | | |

At 5 million entries only the rate limit and the window differ. The outage at 19 million began just after an event file was complete, which is the best case.
The failed wait began 3.3 s after that restart, by estimate after its transfer. Its time was in `ingress` and `apply_queue`, not in the disk stages.
The cause was [a lack of CPU](#can-a-rejoining-standby-stall-the-primary).

| Other run | Result |
|---|---|
| Random IDs, 200,000 requests/s, 19 million entries, 250 MiB/s | Sent 375 of 778 MB in 1.74 s. Rejoin 4.3 s, longest wait after the fault 15 ms. The warm-up failed, because its disk chunks were shorter than an event page; fixed. |
| Random IDs, 700,000 requests/s, an outage of 7 s | Timed out before its report. Synced writes took up to 110 ms, primaries changed before the outage, and the standby needed no snapshot. |
| Three pairs on an idle machine, two attempts | No result: a build failed, and then all six runs exceeded a timeout that was set too low. |
| An empty 0.3.0 replica with 0.2.0 peers, and the reverse | Both installed a snapshot and caught up. |
| Simulator, 500 seeds | None failed; 33 offered files. `digest-ignores-contents` was detected at seed 17, `linked-file-truncated` at 395. |

## Can a rejoining standby stall the primary?

No mechanism was found, and the long waits follow the lack of CPU. The primary sends no snapshot while the other standby can, and its order path takes no lock
that a catch-up holds.

| Run at 200,000 requests/s | Longest wait during the restart, ms | Primary's engine and sequencer: share of the time runnable without a CPU | Primary's safepoints |
|---|---|---|---|
| Shared machine, load average rising to 65 | 2,437; 5,838 in the last second of the load | 50% | None |
| Idle machine with 2,700 to 10,500 ms/s of steal, three runs | 203 to 231 | Under 3% | None |
| Idle machine with at most 34 ms/s of steal, three runs | 6 to 10 | Under 2% | None |

The first run reproduced the failure, with its time in `ingress` and `apply_queue`. **Its waits of over 2 s came 5 s before the standby connected to
any peer.** The new JVM's start had taken the last spare CPU time from a primary that was already short of it.

## The start-up warm-up compiled nothing useful

A compilation log showed the engine's handlers reaching C2 only 0.5 to 1.1 s into the replay. In a cold JVM the private cluster needed 0.6 to 1.4 s for its
election and initial commands, so a warm-up of 1 s traded between none and a few hundred orders. So did the class archive's training.

| Option | Result |
|---|---|
| Count the duration from the first order, and train for 2 s | The first handlers reach C2 before the replay, but the three C2 threads then stay busy with a primary's code. |
| **Apply 200,000 generated requests to a private engine, and start no cluster** (`ReplayWarmUp`) | The replay is about 0.3 s shorter, but the whole restart shows no gain beyond the noise. The full warm-up still follows the catch-up. |
| `-XX:+SkipTier2IfPossible`; eight compiler threads | No gain in two and three runs on a shared machine |
| Replay the local journal during the transfer | Not built: a restarted replica does not know its commit index. |
| A snapshot on request | Not built: it takes about as long as the mean replay that it saves. |
| More frequent snapshots while a replica is absent | Not built: both remaining disks are then on the commit path. |

## On an idle machine

`bench --rate 200000` on 32 vCPUs, with a standby killed at 4 s and restarted at 24 s. It rejoined at about 6 million entries, and replayed about
0.9 million. The first six runs alternated. Every run passed the checker. Times are in seconds; the replay ends at a lag of 500 ms.

| Build | Steal, ms/s | Start, with the old snapshot | Until the transfer | Transfer | Load and replay | **Rejoin** | During the restart: p99 and longest latency, ms |
|---|---|---|---|---|---|---|---|
| 0.2.0 | 2,749 | 3.91 | 0.15 | 2.47 | 3.80 | 10.4 | 85; 220 |
| | 10,458 | 3.72 | 0.26 | 2.41 | 3.68 | 10.1 | 145; 203 |
| | 14 | 0.95 | 0.02 | 0.57 | 1.32 | **3.0** | 2.0; 6.8 |
| Duration from the first order | 5,164 | 3.77 | 0.48 | 2.56 | 3.21 | 10.1 | 150; 231 |
| | 34 | 1.06 | 0.17 | 0.46 | 1.38 | **3.2** | 4.4; 10.4 |
| | 2 | 0.69 | 0.19 | 0.39 | 1.26 | **2.6** | 1.6; 5.8 |
| `ReplayWarmUp` | 45 | 0.93 | 0.17 | 0.41 | 1.14 | **2.8** | 1.8; 5.8 |
| | 371 | 1.13 | 0.21 | 0.56 | 0.94 | **3.0** | 6.3; 14.5 |

Only the new builds ran with `order_path_cpus`, which `bench` sets. Loading the affinity library for it probably explains their 0.2 s before the transfer.

**Wrong guesses.** The snapshot that is then replaced loaded in 0.12 s, with 20,000 working orders. The catch-up's rate limit was no bottleneck: the journal
arrived at 2 to 4 million entries a second, faster than it is applied. Both figures are from single runs on the shared machine. There, the rest of
a start was the JVM, the command line and the configuration, and reading 4 MiB of each spare segment.

## At 200 million entries

Commit `a02a5fae` ran with `cluster start --set gateway.archive=discard` on an idle 32-vCPU machine, without reserved CPUs. In each trial, `load` sent 200,000 requests/s, a standby
was killed, and `rakestone gateway` started it 20 s later. The rejoin lasts from that command until `/readyz` succeeds, so unlike the runs above it includes the launcher.
Between the third and the fourth trial, `load` sent 800,000 requests/s for about seven minutes. No ledger was checked.

| Entries, millions | 6.6 | 13 | 20 | 218 | 225 | 233 |
|---|---|---|---|---|---|---|
| Rejoin, s | 5.5 | 4.2 | 5.2 | 5.4 | 3.9 | 3.7 |
| Longest wait of an order, ms | 27 | 24 | 23 | 16 | 11 | 20 |
| Steal since the previous trial, s | At most 42 | 17 | 10 | 35, with the fill | 0.2 | 0.4 |

The time does not grow with the day, but misses the target of 3 s. The two trials without steal were the fastest.

## What still grows

- With random IDs, a merge that the receiver has not completed and digested is copied: about 400 MB every 25 million IDs, and 2.4 GB every 151 million.
- A start opens each file, and a transfer reads one sector of each and links it.

Two costs do not depend on the day's length, but on the moment. The replay can have 2 million entries, and the transfer can repeat 256 MiB. By calculation they add up to 0.7 and 0.5 s.
