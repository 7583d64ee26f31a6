# Which layout is the default

One group stalls every venue when it fails over, and ends at one machine's throughput. `per-venue` addresses the first and `per-account` the
second. `shared` stays the default: at one site `per-venue` was no faster, and needs four times the machines.

The multi-host runs used virtual machines with tunneled networking and a round trip of up to 2 ms. The tunnels use the machines' own cores,
and processors differ between machines, so only ratios mean anything. A wait there ends at the receipt of the venue's answer.

## `shared` against `per-venue`

Separate 8-core machines, 30,000 requests/s of Zipf traffic for 6 or 8 s, with one account at its position limit. Group 1 is the home group and gets 48%.

| Layout | Fault | p99 to the ack (ms) | By group | Longest wait (ms) |
|---|---|---|---|---|
| `shared` | none | 20.3, 25.5 | | 54, 61 |
| `per-venue` | none | 20.9 | 20.4, 18.3, 22.4, 22.3 | 61 |
| `per-venue` | none | 25.3 | 18.3, 12.8, 34.0, 14.2 | 81 |
| `per-venue` | none | 15.3 | 15.1, 16.7, 12.5, 15.2 | 52 |
| `shared` | primary killed | 20.2 | | 99 |
| `per-venue` | primary of group 2 killed | 17.0 | 11.6, **32.9**, 16.7, 14.9 | 153 |
| `per-venue` | primary of group 1 killed | 16.8 | **18.9**, 13.8, 18.1, 11.4 | 110 |
| `per-venue` | primary of group 1 killed | 21.0 | **34.8**, 19.9, 15.9, 12.6 | 123 |

Against the best run without a fault, the other groups' p99 over the whole run was 0.75 to 1.44 times as high. No order was denied with
`ALLOCATION_UNAVAILABLE`. At 100,000/s both layouts had a p99 of 350 ms on these machines. With spinning threads a primary's machine used
6.1 cores and a standby's 2.2 to 3.2 in either layout, so `per-venue` costs four times the cores.

On one 32-core host that was shared with other work, with one disk, at 50,000/s:

| Layout | p50, p99 to the venue (ms) | Gateway cores | False denials |
|---|---|---|---|
| `shared` (threads spin) | 0.65, 2.8 | 7.3 | 0 |
| `per-venue` (no cores to spin) | 1.4, 5.4 and 1.7, 10.3 | 9.7, 9.5 | 0 |

`per-venue` broke the one-second limit where twelve gateways lacked CPU: 1.8 s to the venue at 100,000/s with a load average near 50, 4.2 s at
30,000/s without a warm-up, and 7.1 s at 10,000/s on an 8-core host, where `shared` stayed under 70 ms.

## `per-account` scale-out

Twelve 4-core gateway machines, 16 venues on eight machines (64 sessions), 600 strategies on four machines, 30,000 symbols. Each loaded group
was offered 400,000 to 450,000 requests/s for 6 or 7 s, more than it can take, so the answered rate is its capacity. One and four groups alternated.

| Loaded groups | Answered requests/s | Mean |
|---|---|---|
| One | 266,000; 262,000; 232,000 | 253,000 |
| Four, summed | 1,045,000; 1,130,000; 1,111,000 | 1,095,000 |

The ratio of the means is 4.3, and the worst pairing gives 3.9. It exceeds 4 because groups 3 and 4, which never ran alone, were faster than 1 and 2.

A run of 12 s at 4 x 149,000/s killed group 2's primary in the middle. The takeover took 113 ms, with 6,413 requests in doubt. `verify` found no
violation in 7.26 million requests, but cannot check waits without a common clock. The longest wait was 1,031 ms in group 2, seconds after the
takeover, while the killed replica restarted; the other groups had 567 to 640 ms. So this run does not show that the one-second limit held.

| Machine, at 149,000/s for each group | Busy cores |
|---|---|
| Primary | 3.6 to 3.9 of 4: 0.7 each for the order path and strategy I/O, and about 0.8 for the main tunnel thread |
| Standby | 2.3 to 3.2 of 4 |
| Two venues | 2.5 to 4.6 of 8 |

The primaries' machines are the only ones with no idle core, so their CPU, shared with the tunnel and the virtual disk, is the likely bottleneck.
Spinning counts as busy, and no profile was taken.

The same 64 sessions, 600 strategies and 30,000 symbols also ran on the one shared host, at 50,000/s with a p99 to the ack of 25 ms and no violation.

With a venue throttle of 2,000 requests/s for each session and about 2,400/s offered to the busiest ones, 1,836 requests were denied with
`VENUE_THROTTLE`, the venues rejected none for the throttle, and the longest time to the venue was 522 ms against a configured 500 ms.

## Both layouts with a failover, after write pacing

Twelve 8-core gateway machines, four for the venues and four for the strategies, after the changes in [write-pacing.md](write-pacing.md).
Each fault kills a primary in the middle of the run and restarts it after 2 s.

### `per-venue` at 200,000 requests/s

Runs of 12 s, alternating without and with a fault. Each load host ran 15 strategies with their own accounts. One account ran into its
rate limit; no order was denied for a position or notional limit. `verify` found no violation in the three runs with a fault.

| Killed primary | Takeover (ms) | Longest wait without, with the fault (ms) | Other groups' p99, worst ratio on any load host | False denials |
|---|---|---|---|---|
| Group 1, the home group | 83 | 109, 188 | 1.23 | 0 |
| Group 2 | 49 | 82, 118 | 1.36 | 0 |
| Group 1 | 49 | 135, 128 | 1.21 | 0 |

With all 60 strategies on one host, that host's tunnel was the limit: p99 was 160 ms without a fault. With one, the longest wait was
701 ms, in the first second, and another group's p99 was 3.2 times as high. False denials were 0.01%.

`bench --layout per-venue --chaos --rate 1000 --duration 60` had no violation in three seeds on an idle 8-core host: 150 faults and 107
epoch changes. On eight cores shared with builds, where the generator itself sent 175 ms late, it waited up to 4.4 s.

### `per-account`: the target of 3.6 times one group was missed

Runs of 20 s with 150 strategies and 16 sessions in each group. The group with the fault is bold. A single group ran once at each rate.

| Requests/s for each group | Group 1, longest wait (ms) | Group 2 | Group 3 | Group 4 |
|---|---|---|---|---|
| Alone: 250,000 | | **413** | | |
| Alone: 275,000 | | **3,999** | | |
| Alone: 300,000 | | **4,760** | **689** | **459** |
| Alone: 325,000 | **410** | **7,057** | **7,049** | **1,891** |
| Together: 275,000 | 343 | **3,177** | 306 | 563 |
| | 274 | 813 | **385** | 2,479 |
| | 286 | 6,290 | 1,864 | **578** |
| Together: 300,000, 225,000, 280,000 and 280,000 | **350** | 1,935 | 5,582 | 1,363 |
| Together: 250,000 | 299 | **1,696** | 388 | 315 |
| Together: 200,000 | 119 | **342** | 206 | 371 |
| | 226 | 664 | **220** | 283 |
| | 214 | 379 | 242 | **879** |

The groups held a mean of 294,000/s alone and 800,000/s together: 2.7 times. No rate between that and 1,000,000/s was tried, nor group 1
above 325,000/s. At 1,100,000/s offered they answered 1,067,000 to 1,095,000/s, which is 3.6 to 3.7 times, but not within a second.
The series at 250,000/s and at unequal rates were each stopped, without a result, during their second run.

Only one of the eight waits over a second in the joint runs followed that group's fault. Takeovers took 50 to 229 ms. Groups failed
together at rates that they had held alone, while group 1 never did with the same venues. The virtual machines probably competed for
their physical hosts, which was not confirmed; up to four more were running simulations during most of these runs. One machine of group 2
had been replaced beforehand for its 100 ms commits, and its replacement was little better.

| Machine, at 200,000/s for each group | Busy cores of 8 | Tunnel thread |
|---|---|---|
| Primary | 5.8 to 6.3 | 77 to 97% |
| Standby | 2.9 to 3.7 | 24 to 41% |
| Four venues, spinning | 4.8 to 5.2 | 41 to 50% |
| 150 strategies | 2.8 to 3.4 | 63 to 82% |

`verify` cannot check waits here, and found no other violation in six of the eight joint runs. In the last two it reported 56 and 150
`SEQUENCE` violations, and each listed one was a recording in group 3 that began at sequence 5. The last run's log shows four `SESSION_DOWN`
events before the load, from venues that started late. `verify` had read `partial_day` from only one host, and now reads it from each.
The histories were deleted before that change, so they were not checked again.
[promise-check.md](promise-check.md#the-sequence-violations) shows that the recorder was the cause.

### `per-account` again, with one criterion for one group and for four

New machines of the same kind, with nothing else running. Every loaded group's primary was killed after 10 s. Longest waits in ms:

| Requests/s for each group | Group 1 | Group 2 | Group 3 | Group 4 |
|---|---|---|---|---|
| Alone: 275,000 | 1,055, in the first second | 8,965 | 175 | 242 |
| Together: 275,000 | 387 | 4,483 | 207 | 405 |
| Together: 250,000 | 148 | 3,434 | 583 | 185 |
| *After a machine of group 2 was replaced:* | | | | |
| Alone: 300,000 | 261 | 4,640 | | |
| Alone: 275,000 | | 264, 269 and 429 | | |
| Together: 250,000 | 269 | 211 | 179 | 336 |
| | 233 | 777 | 918 | 193 |
| | 619 | 188 | 7,550 | 300 |
| Together: 225,000 | 374 | 170 | 194 | 478 |
| | 177 | 159 | 137 | 169 |
| | 534 | 3,749 | 228 | 149 |

Four groups held 3.6 times 275,000/s in two of three runs, so the target is still missed. A group failed in 3 of 9 runs alone and in 4 of 32
together, at lower rates: nothing suggests that groups slow each other, but a joint run has four chances to fail. `verify` passed all four
runs at 250,000/s, 80 million requests. The others were not verified.

Five of the six failures after a kill were examined. Each first takeover that was read took about 0.1 s, and the backlog grew afterwards,
while the new primary lost 0.3 to 1.4 cores to CPU steal. In three it retransmitted 500 to 1,800 segments a second. In two its commits took
120 to 200 ms with a full window and a half-idle tunnel thread; the one disk that was tested afterwards was fast. The network under the
tunnels is the likely cause of both, which was not confirmed.
