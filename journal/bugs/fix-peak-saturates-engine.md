# The FIX fixes left the engine no spare capacity at the peak

**Open.**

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

**Test:** None in the test suite, because the result depends on the host. The commands are `bench --venue-protocol fix --rate 200000 --duration 14`, and the same with `--chaos`.
