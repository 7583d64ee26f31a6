# The baseline

The tag `baseline` is commit `34f609f0967e`. [performance-0.1.0.md](performance-0.1.0.md) compares release 0.1.0 with it, and
gives the method and the hardware.

## Steady load

`bin/rakestone bench --rate 200000 --duration 30`, in disk mode. Latencies are in µs, and the first four are to the venue. No run
had a violation or an epoch change, and the busiest gateway used 4.3 cores.

| Run | p50 | p99 | p99.9 | Max | Ack p99 | First second's p99 | Median per-second p99 | Bytes per request | vCPU wait, s |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 702 | 1,888 | 18,202 | 28,134 | 2,312 | 21,402 | 1,376 | 495 | 4 |
| 2 | 752 | 3,325 | 14,976 | 30,848 | 5,437 | 18,534 | 1,600 | 487 | 4 |
| 3 | 817 | 3,805 | 19,098 | 34,534 | 4,163 | 23,347 | 2,778 | 476 | 16 |

## Earlier single runs

These were also at 200,000 requests/s, without a violation. With faults, over 30 s:

| Fault | `max_wait_ms` |
|---|---|
| `PAUSE` | 153 |
| `PARTITION` | 142 |
| `ISOLATE_FROM_VENUE` | 361 |
| `STALL_THEN_PAUSE` | 529 |
| `TRANSFER_PRIMARY` | 24 |
| `KILL` | 69 |

With 60 strategy processes for 8 s, p99 was 48 ms, and the epoch did not change.
