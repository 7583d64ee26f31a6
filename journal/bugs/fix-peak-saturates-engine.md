# The FIX fixes left the engine no spare capacity at the peak

**Partly fixed.** The tables before [the second attempt](#the-second-attempt) are of the earlier builds.

**Found by:** measuring the cost of release 0.4.0's fixes.

**Symptom:** `bench --venue-protocol fix --rate 200000` on 32 AMD EPYC vCPUs, without a fault. Each row has three runs, alternating with another build.

| Build | Seconds | p99 to the venue, ms | Longest wait, ms | Engine duty, % | Steal, ms/s |
|---|---|---|---|---|---|
| 0.3.0 | 14 | 57; 38; 86 | 175; 174; 236 | 70; 66; 66 | 160; 291; 462 |
| 26f60ad8, before the changes below | 14 | 870; 909; 450 | 1,146; 1,309; 695 | 98; 96; 97 | 2,447; 1,057; 87 |
| With the prefetch | 14 | 400; 604; 629 | 640; 848; 840 | 98; 93; 88 | 3,245; 93; 42 |
| afa3816e, with the decoder too | 14 | 460; 725; 743 | 628; 1,112; 936 | 91; 92; 93 | 347; 42; 37 |

**Cause:** Release 0.3.0 had about 30% to spare. Each FIX report now carries the order's state, which makes the journal 63% longer, and the engine checks it and records every ClOrdID.
In replays of recorded journals on a busy host, the engine took 1.3 to 1.5 times as long. The ClOrdID table was 12% of the samples, and the rest was spread over many methods.
The venue thread had 37% more samples, mostly in the decoder. A backlog then adds cache misses, which prolong it.

**Attempts:**

| Change | Result |
|---|---|
| Prefetch the ClOrdID table's rows, and omit an unused lookup. Kept. | 7 and 10% less time in two noisy replays. The table's third row shows no clear gain. |
| Index a message's tags, and copy values without a call for each character. Kept. | Not measured alone. The waits remain. |
| Prefetch a batch of over 40 KiB in slices of 8 KiB. Not kept. | About 10% less time in one noisy replay. The cluster runs had up to 6,050 ms/s of steal, and decided nothing. |
| The JVM's default trap limits, with the slices. Not kept. | p99 was 144 and 309 ms at 1,467 and 2,332 ms/s of steal, and 1,343 at 8,060. The compiler used up to a core during the load. No takeover was tried. |

**Takeovers:** Commit 64817040 had twelve runs of 25 or 30 s with random seeds, at 171 to 2,362 ms/s of steal. `WAIT` was the only violated check in 66 million requests.
Each fault waits for the previous one's replica to rejoin, which took up to 28 s, so there were only 25 takeovers.

| Fault | Longest wait after each, ms |
|---|---|
| Crash, SIGTERM or wiped disk of the primary | 692; 894; 908; 934 |
| Freeze | 932 |
| `STALL_THEN_PAUSE`, with 60,000 and 69,000 requests in doubt | **1,867; 2,394** |
| Handover | 451; 910; **1,052; 1,103; 1,227; 1,239; 1,273; 1,819** |
| Partition of the primary | 586; 940; 951; 997; **1,019; 1,065; 1,066; 1,271; 1,671; 2,712** |
| Cut from a venue, without a takeover | 362; 592; 676; 701; 757; 851; 991; **1,208; 1,230; 1,503; 1,805** |
| Cut from the strategies, without a takeover | 163; 348; 453; 454; 529; **1,059; 1,113** |
| A standby's partition; its SIGTERM | 570; **1,020** |

Three earlier runs of b471999a, with every kind of fault, had waits of up to 2,527 ms and rejoins of up to 51 s.

## The second attempt

A `perf` profile of the running cluster, instead of a replay, showed two causes. A replay on idle CPUs hides most cache misses, and showed no clear gain from the second and third change.

| Change | Result |
|---|---|
| The decoder copies a message once, and its values are offsets. It had copied each value, and stored a reference for each, which costs G1's write barrier a memory fence. | `parseBody` fell from 7,450 to 2,709 samples of the venue thread's 24,000, in one profile each. |
| The engine's decoder skips unchanged references, for the same reason. | About 4% less time in two replays. |
| Three tables clear their common columns without the generic loop. | No measurable gain in a replay. `clearRow` had 4% of the cluster's samples, and left the profile. |
| `SequencedPrefetcher` loads the slot, the queued request and the new keys. A FIX cancel also loads its order's extension, which version 4 writes. | With the changes above, a standby's engine duty fell from 62-100% in three runs to 41-55% in two. Not measured alone in a cluster. |
| A long batch is prefetched in slices. | No gain in a replay. Not measured alone in a cluster. |
| Default trap limits, or limits of 1. Not kept. | 12 to 14% less time in a replay. A takeover would then deoptimize the order path. One cluster run showed no gain. |

With crashes and handovers only, and 7 to 76 ms/s of steal, three runs of 30 s had 11 takeovers, and the longest wait was 615 ms. p99 was 207 to 329 ms, against 54, 55 and 326 ms for 0.3.0, whose last run had 420 ms/s of steal.
With network faults, whose proxy takes CPU time, both builds exceeded one second in all three runs. In the quiet pair, a partition cost 1,092 ms against 507, and `STALL_THEN_PAUSE` 1,381 against 1,210.

**Takeovers:** Commits 5b717183 and 17f3f89e, which differ only in the simulator, had ten runs of 50 s, each with ten faults of 500 ms, 3 to 7 s apart. One run had about 2,000 ms/s of steal, and the others means of about 50 to 500.
`WAIT` was the only violated check in 100 million requests. Four handovers did not take place. Every run had periods with two replicas out of service, because a fault did not wait for the previous rejoin; the table includes them.

| Fault | Takeovers | Median wait, ms | Every wait over one second, ms |
|---|---|---|---|
| Handover | 36 | 497 | 1,114; 1,119; 1,298; 1,621 |
| Partition | 20 | 643 | 1,346; 1,400 |
| Crash | 10 | 639 | 7,473 |
| Freeze | 10 | 1,078 | 1,075; 1,080; 1,083; 1,182; 1,362; 1,522 |
| `STALL_THEN_PAUSE`, with 59,000 to 73,000 requests in doubt | 20 | 1,442 | All: eighteen from 1,116 to 1,758; 13,808; 40,991 |

The three longest waits end with their run. The checker assigns that end to a refusal, such as `SESSION_DOWN`, and to an acked request that was never sent although its order was not canceled.
The second also violates `LOST_REQUEST` (`NoLossTest.ackedOrderThatNeverArrivesIsReportedWithItsEvidence`), which these runs did not, so they were refusals. Their reasons were not recorded.

**Test:** `FixPeakTest`, which is expected to fail, and runs only with `RAKESTONE_TEST_PEAK=1`, because it needs the whole host. No test fails without the changes above, which alter no result; the benchmark is their evidence.
