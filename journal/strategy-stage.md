# The strategy stage above a million requests a second

Each figure is one run of 4 s with 60 strategies, on a 32-vCPU virtual machine that ran nothing else. The busiest strategy sends 21%.

## Wrong guess: the stage needs more CPU

The client and the stage now copy each frame once and use array offsets, and the client indexes only requests that an answer has
overtaken. Their gain was not measured alone. With them, 1,200,000 requests/s still waited 3.3 s. A profile showed both strategy threads
mostly spinning or in socket calls. Counters then showed the busiest strategy blocked by its in-flight limit for over 830 ms of each second.

| Requests/s | Rule for the in-flight limit | Blocked, ms per s | p50 / p99 to the venue, ms | Steal, ms/s |
|---|---|---|---|---|
| 1,500,000 | Halved per millisecond of engine backlog | 830 to 891 | 2.4 / 1,923 | 418 |
| 1,500,000 | Reduced by an eighth, with a lookup queue of 4,096 | 0 to 238 | 0.7 / 64 | 58 |
| 2,000,000 | The same | 741 to 917 | 4.9 / 2,897 | 182 |
| 2,000,000 | Also only while answers take over 4 ms (kept) | | 67 / 1,010 | 181 |

The last row is a later build, which [denies old orders](overload.md). Its engine thread was saturated at a lower rate than the third
row's 1,548,000 requests/s, for an unknown reason, so the latency condition has no measured gain yet. Its four strategy threads worked 33
to 51% of the time. Strategies therefore stay assigned by ID, and are not moved between threads by load.

With random IDs and 15% old retries at 1,000,000 requests/s, p99 was 383 and 754 ms. In the second run the engine thread worked 83% of the
time, the strategy threads 65%, and the lookup threads 36 to 54%.

`WritePacer` allowed one buffer per interval, which is 70,000 orders a second at the longest one. It no longer defers 8 KiB or more.

## Threads and the ack's latency

A stage writes one commit's events to its sockets in turn, and polls for requests between writes. p50 / p99 in µs at 200,000 requests/s:

| Mode | Strategy threads | To the venue | To the ack | Fill to strategy | Steal, ms/s |
|---|---|---|---|---|---|
| Disk | 2 | 377 / 1,294 | 494 / 1,549 | 518 / 1,118 | 174 |
| Disk | 4 | 380 / 1,685 | 416 / 1,787 | 440 / 1,359 | 110 |
| Memory | 4 | 71 / 951 | 88 / 1,021 | 124 / 414 | 157 |
| Memory | 4 | 68 / 149 | 83 / 195 | 115 / 273 | 72 |

No thread hop was removed. In the last run the handoff to the engine thread took 1.5 µs at the median, and each stage that includes a
socket call took 8 to 14.

## Yielding to the lookup thread

The slowest 1% of requests showed stalls of 3 ms before the sequencer. The suspected cause is a lookup thread that is woken on the CPU of
a busy strategy thread, while a logon's requests wait behind its lookup. The stage now yields after that wakeup. Both pairs improved, but
their runs also had less steal, so the cause is unproven. One run each at 200,000 requests/s:

| Strategy threads | Yield | p99 before the sequencer, µs | p99 to the venue, µs | Steal, ms/s |
|---|---|---|---|---|
| 2 | No | 766 | 3,766 | 665 |
| 2 | Yes | 182 | 1,139 | 572 |
| 4 | No | 160 | 3,170 | 155 |
| 4 | Yes | 109 | 1,674 | 68 |

## Cost per order

`StrategyStageBenchmark`, five warm rounds on a busy shared machine, with increasing IDs, two events per order and the socket calls: 203 to
219 ns in the client, 212 to 230 ns in the stage, and no allocation. Writing and reading only the orders' bytes takes 72 ns.
