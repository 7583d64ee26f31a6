# Packet loss, and the runs on separate machines

## Problem

With 5% loss, orders waited up to 1,396 ms. TCP's minimum retransmission timeout of 200 ms exceeds the failure timeout, so a loss that fast
retransmission did not repair caused a takeover or a change of path. [Shorter timeouts in the gateway](partial-partitions.md) had gained nothing.

## Options

| Option | Result |
|---|---|
| `rto_min` on each route, or `net.ipv4.tcp_rto_min_us` | It needs root and an operator, so the default stays slow. It remains the remedy before Linux 6.15. |
| A failure timeout above 200 ms | Not built. Every freeze would cost that, and the stalls would remain. |
| Duplicate connections, or UDP | Not built: a second transport. |
| **`TCP_RTO_MIN_US` of 20 ms on every socket** | Chosen. 150 to 349 ms and no takeover, against 459 to 944 ms. |

The kernel's `do_tcp_setsockopt` refuses less than two ticks, which is 20 ms at 100 Hz. The JDK has no API for the option, so `RetransmissionTimeout` calls
a private method that JDK 17 and 25 share. If that or the kernel refuses, the host's setting applies. A strategy's JVM needs
`--add-opens=java.base/sun.nio.ch=ALL-UNNAMED` for its own direction. A lost SYN still costs the dialer's 500 ms.

The option was not measured apart from the [relay changes](partial-partitions.md#following-the-primary). Its effect on a peer with the default
delayed acknowledgement of 40 ms, which may cause spurious retransmissions, was not measured either.

## Every run

`tools/multi-host` with 200,000 requests/s for 70 s, on two sets, A and B, of six 8-vCPU virtual machines: three gateways, one for the venues and two for
the load. They ran Linux 7.3 with BBR, through tunnels with a round trip of at least 2 ms and an MTU of 60,000. Speed varies between such machines.
*Old* is commit 22c6f78. *New* is four successive builds, of which the last, in runs 15 and 16, is 142aa19. Nodes started as under systemd, 32 to 40 s before the load.

Cells are the longest wait in ms. *Denied* means `ORDER_TOO_OLD` after more than a second, which the older checker counted as a wait until the end of
the run. Steal is the highest mean of a host, and the highest second. No request was unanswered. Only run 8 checked the ledgers.

| Run | Build, set | Start | Relayed, then freeze | Relayed, then partition | Cut from a venue | Steal, % | Result |
|---|---|---|---|---|---|---|---|
| 1 | Old, A | 551 | Denied, denied | 213 | 382, 401 | 9.7, 12.9 | Failed |
| 2 | New, B | 78 | 242, 218 | 193 | 223, 220 | 3.3, 7.3 | Failed: a fault was not injected |
| 5 | New, A | 54 | 279, 236 | 213, 201 | 213, 252 | 6.1, 12.0 | Passed |
| 10 | Old, B | Denied | Denied, denied | 202, 173 | 360, 338 | 2.4, 9.8 | Failed |
| 11 | New, A | 121 | 224, 221 | 254, 206 | 209, 216 | 8.9, 16.9 | Passed |
| 13 | New, B | 49 | 228, 234 | 287, 244 | 233, 186 | 4.0, 10.7 | Passed |
| 17 | Old, A | Denied | Denied, denied | 224, denied | 378, 392 | 4.8, 15.8 | Failed |
| 15 | New, A | 106 | 206, 206 | 247, **655** | 272, 187 | 3.1, 16.2 | Failed: a fault was not injected |

| Run | Build, set | Start | 5% loss on the primary | On every host | Takeovers | Steal, % | Result |
|---|---|---|---|---|---|---|---|
| 3 | New, A | 73 | 157, 236, 204 | 239, 244 | 0 | 6.0, 13.1 | Failed: a fault was not injected |
| 4 | Old, B | 970 | 642, 511, 573 | 639, 547 | 2 | 2.1, 7.3 | Failed: a fault was not injected |
| 7 | Old, A | 786 | 596, 492, 531 | 944, 554, 469 | 3 | 9.2, 18.5 | Passed |
| 9 | New, B | 95 | 261, 246, 189 | 170, 165, 150 | 0 | 4.2, 5.9 | Passed |
| 14 | New, A | 83 | 218, 239, 270 | 349, 199, 191 | 0 | 4.9, 13.0 | Passed |
| 18 | Old, B | 865 | 501, 459, 573 | 649, 606, 672 | 2 | 3.4, 8.0 | Passed |

`COLD_SLOW_DISK` at 1,000 operations/s, with `--load-option=--old-retry-rate=20000`:

| Run | Build, set | Start | The two faults | Steal, % | Result |
|---|---|---|---|---|---|
| 6 | New, before requests could overtake slow lookups, B | 100 | 1,379,623 orders denied | 3.9, 15.2 | Failed |
| 12 | New, B | 83 | 547, 773 | 3.0, 34.1 | Passed |
| 16 | New, B | 97 | 573, **1,298** | 12.4, 29.5 | Failed |

Run 8 (new, A) sent 1,000 requests/s with `--history`, and passed `verify`, with steal of 1.8 and 7.7%. A cut from a venue cost 162 ms, each replica's cut
from another venue 141, loss on the primary 223 and on every host 138, and a relayed freeze and partition 154 and 174.

- In runs 1 to 4, no host injected the first fault. The probable cause is that a gateway's first HTTP answer takes longer than the runner's 300 ms.
  The runner now makes one query before the load, and it did not recur.
- In run 15, the wait of 655 ms began a second *before* its fault, without a takeover, and five hosts got no answer from the primary then.
  The previous primary had resumed 3 s earlier. The cause was not found.
- In run 16, the handover followed the second fault after 0.7 s, and requests waited over 700 ms for two more seconds.
- One more batch never started, because its build had failed.

The runner used to stop the venues 15 s after the last request. Now each load host keeps a port open while its load runs, and every host waits for those
to close. The cgroup version 2 branch of `COLD_SLOW_DISK` has not been run: these machines have version 1.

## Slow disk and old retries

Two more sets, C and D, with 200,000 requests/s and `--load-option=--old-retry-rate=20000` for 70 s. *Old* is commit 9e75051, and *new* adds only the
[earlier handover](retries.md#how-soon-a-slow-lookup-causes-a-handover). The old runs came first, so the builds did not alternate. No request was unanswered, and no ledger was checked.

| Run | Build, set | Fault | Start | Each fault | Takeovers | Steal, % | Result |
|---|---|---|---|---|---|---|---|
| 19 | Old, C | `COLD_SLOW_DISK`, 1,000 operations/s | 59 | 541, 603 | 2 | 7.5, 28.1 | Failed: one `ORDER_TOO_OLD` |
| 20 | Old, D | 300 operations/s | 69 | 165, 590 | 3 | 7.1, 25.3 | Passed |
| 21 | Old, C | `TRANSFER_PRIMARY` | 82 | 134, 91, 264 | 3 | 10.5, 29.2 | Passed |
| 22 | Old, D | `PAUSE` | 79 | 170, 229, 169, 254, 137, 143 | 8 | 8.1, 26.2 | Passed |
| 23 | New, C | 1,000 operations/s | 73 | 221, 205 | 2 | 7.3, 20.6 | Passed |
| 24 | New, D | 300 operations/s | 102 | 233, 282 | 2 | 17.5, 41.0 | Passed |
| 25 | New, C | 300 operations/s | 56 | 183, 247, 275, 226 | 4 | 10.8, 46.1 | Passed |
| 26 | New, D | 1,000 operations/s | 90 | 183, 211, 241, 305 | 4 | 7.1, 22.9 | Passed |
| 27 | New, C | `TRANSFER_PRIMARY` | 70 | 86, 121, 77, 54, 93, 54 | 6 | 7.6, 34.6 | Passed |
| 28 | New, D | `PAUSE` | 63 | 216, 138, 197, 143, 134, 118 | 6 | 3.9, 19.1 | Passed |

Four more sets ran a later build. In it, replaces wait for a slow lookup without a timeout, and venue writes are [paced](scale.md).

| Run | Operations/s | Start | Each fault | Takeovers | Steal, % | Result |
|---|---|---|---|---|---|---|
| 29 | 1,000 | 75 | 206, 283, 247, 221 | 4 | 12.8, 44.4 | Passed |
| 30 | 300 | 66 | 331, 229, **418**, 259 | 4 | 9.7, 34.9 | Passed |
| 31 | 1,000 | 79 | 96, 203, 234, 251 | 4 | 9.8, 24.6 | Passed |
| 32 | 300 | 94 | 198, 218, 370, 252 | 4 | 5.0, 17.7 | Passed |

- Run 19's denial came without a wait of a second. It was probably a replace that another overtook after 100 ms behind a slow lookup.
- In run 20, the primary went unheard a second before the first fault, which therefore hit a standby. After the second, the successor's cold cache caused another handover.
- In run 22, one takeover had no injected fault, and one followed from the impairment of a replica that had been frozen 20 s earlier.
- The wait of 655 ms did not recur after the 12 resumptions of a frozen primary.
