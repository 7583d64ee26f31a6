# The cost of release 0.4.0's fixes

`bench --rate 200000 --duration 12`, with simulated venues and one SIGKILL of the primary at 8 s, on 32 AMD EPYC vCPUs of a shared host. Commits 307d4428 and 1844b8b9 alternated, three runs each.

| To the venue | 0.3.0 | 0.4.0 |
|---|---|---|
| p50, undisturbed (µs) | 690; 522; 501 | 625; 497; 587 |
| p99, undisturbed (µs) | 3,616; 2,533; 1,805 | 3,386; 1,333; 2,176 |
| Longest latency in the crash (ms) | 46.8; 30.8; 43.4 | 35.7; 31.8; 58.4 |

The ranges overlap, so these runs show no cost.

The same rate with `--venue-protocol fix`, a crash and a freeze of 5 s, compared 307d4428 with 35d2874b. It decided nothing: the vCPUs waited 183 to 705 s for their host in each run of about 70 s,
and all six runs had waits of over one second before the first fault. The whole run took 17% more CPU time with the fixes (medians of 1,191 and 1,017 s).
The watchdog killed a stalled primary in each of its three runs. Later runs found [the engine saturated](bugs/fix-peak-saturates-engine.md).

## The final code

Commits 307d4428 and 79d435f5 alternated, three runs each. The runs with simulated venues are as above. No run had a violation.

| To the venue | 0.3.0 | 0.4.0 |
|---|---|---|
| Simulated venues: p50, undisturbed (µs) | 581; 508; 495 | 573; 484; 517 |
| Simulated venues: p99, undisturbed (µs) | 2,882; 1,124; 1,288 | 3,286; 1,002; 1,036 |
| Simulated venues: longest wait in the crash (ms) | 46; 41; 28 | 45; 48; 38 |
| FIX, 14 s without a fault: p50 (ms) | 8.9; 2.7; 2.9 | 9.5; 4.2; 8.4 |
| FIX: p99 (ms) | 109; 31; 39 | 385; 135; 685 |
| FIX: longest latency (ms) | 211; 127; 127 | 679; 340; 880 |
| FIX: denials among 2.79 million requests | 26,626; 26,478; 26,437 | 99,728; 26,085; 136,248 |

With FIX venues the fixes have a clear cost. The added denials came in the two runs with the longest backlogs. Their reason was not recorded; the checker counted none as a refusal of service.

## Earlier waits on a quiet host

Commits 307d4428 and 143e6e72 alternated on the same kind of host, three runs each. No run had a violation, or a takeover without a fault.

| Case | 0.3.0 | 0.4.0 |
|---|---|---|
| `bench --rate 200000 --duration 25 --chaos-actions KILL`: six crashes, each as soon as the last replica has rejoined. Longest wait (ms) | 61; 109; 95 | 153; 131; 127 |
| The same: median wait of the crashes (ms) | 54; 38; 46 | 82; 83; 65 |
| The same: longest rejoin (s) | 4.8; 4.3; 3.9 | 5.1; 4.2; 4.3 |
| The same: p99 to the venue (ms) | 22; 12; 14 | 28; 21; 21 |
| A stall of 170 ms with 600 strategies at 50,000 requests/s, on 12 CPUs: the longest `kill` after it, with its JVM's start (s) | 1.0; 1.2; 1.1 | 1.1; 1.0; 1.1 |
| 60 strategies request state images of 180,000 positions: takeovers | 0; 0; 0 | 0; 0; 0 |

So the fixes add about 35 ms to a crash in such a series. The wait of a [cold cluster on a small host](bugs/cold-cluster-on-small-host.md) did repeat.
