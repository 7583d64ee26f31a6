# Denying old orders without a common clock

## Problem

At 700,000 requests/s, release 0.1.0 sent orders to the venue 6 s late. The backlog is not in the gateway, whose queues are short. It is
in the sockets and in the client's window of 131,072 requests, so the gateway cannot time it alone.

## Measuring age

Only the last option was built.

| Option | Assessment |
|---|---|
| Wall clocks | A client whose clock is a second behind has every order denied. |
| The client echoes the gateway's clock | It overestimates the age, by a whole pause if the client pauses before it reads the time. |
| The client drops its old orders | It cannot know whether a resent order was already journaled. |
| **Heartbeats carry the client's monotonic time** | The smallest difference between receive time and send time is the offset plus one transit. It underestimates the age by that transit. |

The minimum must expire, or a client clock that stood still once would make every later order old. It must not expire during an overload,
when every heartbeat is late. `ClockOffset` therefore ends a window of 2.5 s only when the connection has drained. Two errors remain:

- A delay in the network that lasts over 2.5 to 5 s stops counting. From protocol 4, [clock probes](bugs/lasting-delay-hides-age.md) bound that error at 100 ms.
- If a client's monotonic clock stands still for over a second and its connection survives, its orders are denied for up to 5 s.

The new fields are at the end of their messages, and 0.1.0 ignores further bytes, so no protocol version changed.

## A suspended client

A host's suspension stops the monotonic clock. Fresh orders were then denied for up to 5 s, and after a reconnect an order from before
it looked fresh. Only the client can know the second case, so both clients add the wall clock's excess to their monotonic time.
`CLOCK_BOOTTIME` was rejected: Java cannot read it, and it exists only on Linux. With 8 s of simulated suspension on a real cluster, the
earlier order was denied and the next one filled.

Before protocol version 3, `ClockOffset` accepts a step of 250 ms or more once two further heartbeats repeat it on a drained connection, and keeps
the old offset for earlier requests. After a network stall the heartbeats arrive together, so they do not repeat it. The price: a network
delay that rises at once and then stays constant looks the same, and counts as age for 0.1 s instead of 2.5 s.

## Clients of 0.1.0

They send no time. Every 25 ms the stage records how many bytes have reached the socket, which proves a minimum age for each of them.
The wait on the client's host, and before a resend, stays invisible. Denying whenever the socket has been full for a second would cover
more, but it would also deny young orders, and a denial is final.

## The denial is an entry

A retry must return it, so `ExpiredOrderEntry` and `ExpiredReplaceEntry` are journaled with the order's fields. The age is checked after
the retry filter, so an old retry of an acked order is still acked. An expired replace keeps its position behind a bulk cancel or an
allocation wait, because a later cancel may name its ID.

An expired backlog may use the full in-flight limit. Under the reduced one, a busy strategy's denials could fall behind its requests, and
its cancels with them.

## The default send deadline

The deadline is part of a request's fingerprint. A default that the client or the strategy stage filled in would differ in a retry, and
turn it into a conflict. The state machine applies it instead, from the topology.

## Measurement

One run of 4 s at 2,000,000 requests/s on an idle 32-vCPU machine, with 181 ms/s of steal. The engine thread was saturated, and answered
1,175,000 requests in the first second. The latest new order reached its venue after 1,022 ms, and the latest request of any kind after
1,044 ms. Fills ran at 68 to 76% of the first second's rate, below the target of 80%. Denials, and the cancels of denied orders, also use
the engine thread, and have no fast path. A cancel waits behind its strategy's backlog, for up to the same second.

# Sharing capacity under overload

## Problem

Beside a flood of three times the capacity, a strategy that sent 5,000 requests/s had all its orders denied. Expired requests could have 4,096
in flight for each strategy, and fresh ones 128, so twenty flooding strategies put 82,000 denials ahead of every fresh order.

## What the gateway does

- Requests that may trade have the per-strategy `InFlightLimit`. Denials, and the cancels among them, share one window of 16,384 for each stage.
- A backlog is read into 64 MiB outside the heap. Once its head has waited 50 ms, a cancel overtakes it unless a queued request has the target's ID.
  Overtaking at once was rejected: every overtaken ID is then out of order, and takes the event store's secondary index, also after each failover.
- A burst that drains within the maximum age loses no order. A backlog that lasts that long and loses orders, or fills the memory, marks its
  logon as overloaded, and orders then wait at most 40 ms. This is CoDel's rule. A queue that stayed at one second would make every admitted order
  a second old, and would need more than a second to drain.

## Measurements, and a wrong guess

**Wrong guess: a denial in the gateway can be made cheap enough.** The hash set of pending IDs took 15% of a single order-path thread, and
became a queue for increasing IDs. The profile was then flat: socket writes 20%, reads 11%, the state machine 15%, the event stage 8%. On a
contended host that thread carried 950,000 requests/s, of which about 120,000 traded, against 450,000 without a flood. Reads of 1,024 frames and cycles of 8,192
entries, with denial at once instead of after 40 ms, lengthened the duty cycle until a quiet strategy waited 400 ms; they were reverted.

Three alternating runs on 32 cores, pipelined, 60 strategies with Zipf rates. Four of the six had over 3,000 ms/s of steal.

| | Before | The first version of the above |
|---|---|---|
| Acked at 1,800,000/s, thousands a second | 930-1,240; 1,010-1,140; 1,570-1,800 | 980-1,470; 1,100-1,330; 980-1,440 |
| Acked at 3,600,000/s | 660-1,240; 670-1,340; 710-1,360 | 680-970; 600-1,160; 660-940 |
| Longest wait of a strategy at 5,000/s, ms | 166, 238, 40 | 101, 97, 80 |

A socket is a FIFO queue. When denials cannot keep up with arrivals, every request behind them expires, so only the client can shed a larger flood.

## Cancels behind lookups

Simulator seed 157 left a cancel unanswered for 420 ms. Its strategy's IDs were unordered, so a whole window of its orders had passed their lookups and waited in the
retry filter. They took each free slot first, which cost the cancel a second round trip of about 200 ms. Overtaking cancels are now offered before that queue, and pass it
unless their target is pending or their own ID needs a lookup. **Wrong guess: the small send buffer delayed the answer.** The event arrived 67 ms after its entry, like all others.

## Shedding in the client

| Option | Assessment |
|---|---|
| The client fails an unsent order by itself | Free, but a retry from the next instance would trade. |
| One entry for a run, and a sequenced event for each ID | Keeps every denial in the event stream, at an estimated 190 ns each against 1,800 for an order: 76% at three times the capacity, and a collapse at nine. |
| The client sends expired orders last | Its window of 131,072 fills within a second, and then it refuses fresh orders too. |
| **One entry for a run, and one range of IDs for each client instance in the state** | Built. Only the run's last ID has a sequenced event. The client reports the others once that has arrived. |

The primary sends an overloaded client a window: 64 plus what it answered in 12.5 ms. Beyond it the client sheds new orders, and the cancels and
replaces of shed orders. It never queues them, so a cancel of a working order is behind at most one window, and needs no priority lane.
The range denies every unused ID in it, so a client sheds only while its IDs are consecutive. Other clients keep the gateway's denials.

**Wrong guess: one range for each strategy is enough.** It covered the unused IDs between two instances' runs, so an order with such an ID was denied, and
a cancel had to be applied even under a shed ID. `ShedRangeTable` has a range for each instance, and every request under a shed ID is refused.

**Wrong guess: the overload lasts while the state machine is saturated.** On one shared thread that signal comes and goes, so the window was lifted
after a second, and the backlog formed again. The overload now lasts while the client sheds in four consecutive ticks.

**Wrong guess: the answers of 12.5 ms fill the pipeline.** With a round trip of R ms above 12.5, the window converges to 64 R / (R - 12.5): 171 requests, or 8,500 a second,
at 20 ms. A faster strategy then sheds in every tick, so its overload never ends. On separate machines, one at 287,000 requests/s had about 98% of its orders denied
for the last 27 s of a run, after a backlog of 2 s. `SendWindow` now grows by a quarter in each tick with shedding and without a queue in the gateway or its socket,
and shrinks by an eighth with one, down to the former value. A window from the measured round trip was not built: the gateway does not know it, and the client's
includes its own queue. `DistantClientScenarioTest` fails without the growth.

## A cancel behind lookups

With random overloads, a cancel of a working order waited over 400 ms in 19 of 19 simulated runs. One retry in a flood was enough: the requests behind its
lookup moved from the backlog into the retry filter's queue, which no cancel overtakes. That queue is now as long as the current in-flight limit.

## Every run with shedding

60 strategies with Zipf rates flood for 7 s, beside one at 5,000 requests/s. Each also cancels a working order every 30 ms. The 32 cores were
shared with builds, at a load average near 35, and each row is one run. The runs precede the change to the retry filter, and have no retries.
The capacities were assumed, and were too low, so the lower rate is barely an overload. `single` and `split` each had one unexplained takeover.

| Layout | Offered, thousands/s | Acked | Quiet strategy's longest wait, ms: first 3 s; later | Cancel to its venue, ms: first 3 s; later | Longest wait in the 2 s after the flood, ms |
|---|---|---|---|---|---|
| `single` | 825 | 642 | 65; 164 | 349; 207 | 23, 41 |
| `single` | 1,650 | 615 | 278; 47 | 758; 33 | 41, 10 |
| `split` | 975 | 928 | 57; 19 | 564; 18 | 14, 11 |
| `split` | 1,950 | 1,263 | 66; 53 | 1,117; 112 | 29, 10 |
| `pipelined` | 1,500 | 1,285 | 60; 35 | 718; 610 | 9, 22 |
| `pipelined` | 3,000 | 1,351 | 58; 49 | 371; 71 | 89, 14 |

The quiet strategy had no denial in any run. Further runs, with one order-path thread on 12 cores:

| Load | Acked, thousands/s | Quiet strategy's longest wait, ms |
|---|---|---|
| 675,000/s, then 1,350,000/s, for 8 s each | 507, 673 | 114, 159 |
| 1,650,000/s for 20 s | 536 in the last 15 s | 151 |
| 1,650,000/s from 20 equal strategies for 10 s | 288, 129, then 607 to 735 | 242 |

After a freeze of 500 ms with a maximum age of 100 ms, the checker reported a wait of 626 ms. The longest time to an answer or a venue was 274 ms.

# The start of an overload

## Problem

Until its client shed, a flooding strategy's cancel of a working order waited up to 1,117 ms. The guess was a full client window. Timing the refused calls
showed that it explained at most 273 ms of 982. The rest was the socket: a session read 256 frames in each duty cycle, a saturated thread has long cycles,
and a cancel overtakes only once it has been read. Meanwhile each client queued up to 131,072 requests, which the gateway then denied one by one.

## Options

| Option | Assessment |
|---|---|
| The client holds orders beyond a window, and its cancels pass them | The window arrives too late. The busiest strategy offers about 38 times its share, so 10 ms of it in the socket are 380 ms of waiting. |
| Overload after 100 ms of backlog | Denies the bursts that would drain within the maximum age, such as the one after a takeover. |
| **Read the socket into the backlog, and shed what cannot be answered within the maximum age** | Built. |

- A socket that has not drained for 10 ms is read into the backlog, up to 8,192 frames in each cycle. The search for cancels is faster than that.
- After 100 ms of backlog with answers, the client's window is what the strategy's rate answers within the maximum age. That rate is the higher of the
  recent peak and the rate before the backlog, so a slow disk does not shed a steady strategy's orders early. The first shed run starts the overload.
- A cancel uses the window of trades when that of denials is full, because the other strategies' denials keep that one full.
- `InFlightLimit` falls by the elapsed time instead of once in each cycle, and is 128 while a stage has 16,384 requests in flight.
- Both clients reserve an eighth more pending slots for cancels.

**Wrong guess: an overloaded client sheds in every tick.** It has one run unanswered at a time. With answers after 80 ms, no four consecutive ticks had a run, so the
overload ended after a second and the backlog formed again. The count is now reset only by three ticks in which no run is unanswered.
`DistantClientScenarioTest` fails without that.

## Every run

The load is as in [the earlier runs](#every-run-with-shedding), without the gateway's warm-up, and only the eight busiest strategies cancel a working order
every 30 ms. A cancel's wait includes the time in which the client refused it. Each row is one run. Pairs are the first 3 s of the flood, and the rest.

Floods of 6 s on an idle 32-vCPU machine, alternating. The prototype had the read-ahead, the window, the reserve and the decrease by elapsed time, which were not measured apart.

| Layout | Offered, thousands/s | Build | Acked | Quiet strategy's longest wait, ms | Cancel to its venue, ms |
|---|---|---|---|---|---|
| `single` | 1,800 | Before | 349 | 234; 38 | 982; 144 |
| | | Prototype | 622 | 141; 45 | 494; 54 |
| `split` | 2,700 | Before | 1,080 | 109; 107 | 308; 99 |
| | | Prototype | 1,092 | 100; 28 | 255; 31 |
| `pipelined` | 3,600 | Before | 1,648 | 51; 23 | 90; 30 |
| | | Prototype | 2,156 | 83; 34 | 132; 45 |

Floods of 20 s with the final build, on a machine that ran nothing else. The rates are 1.5 and 3 times what the prototype acked. This host was slower: in 5 s
without an age limit, at 900,000, 1,500,000 and 2,800,000 requests/s, the layouts acked 236,000, 813,000 and 1,471,000 a second. Steal was 0.8 to 1.9 cores in those
runs and the ones at the lower rates, and the first figure is too low to be a capacity.

| Layout | Offered, thousands/s | Acked | Quiet strategy's longest wait, ms | Cancel to its venue, ms | Longest wait in the 2 s after the flood, ms |
|---|---|---|---|---|---|
| `single` | 1,050 | 494 | 153; 68 | 268; 66 | 46, 9 |
| `single` | 2,100 | 558 | 161; 354 | 203; 368 | 87, 11 |
| `split` | 1,800 | 859 | 123; 74 | 209; 64 | 42, 8 |
| `split` | 3,600 | 1,084 | 94; 385 | 114; 348 | 203, 9 |
| `pipelined` | 3,300 | 1,270 | 153; 134 | 234; 117 | 35, 6 |
| `pipelined` | 6,600 | 1,330 | 109; 1,105 | 300; 1,090 | 548, 7 |

**The limit of 100 ms is missed in the first 1 to 2 s of every run.** Each later wait above it came in a second in which a cancel was submitted about as late, and the quiet
strategy shares the generator's process. A pause of that process is the likely cause; its collections were not logged. The quiet strategy had 230 denials in the last
run, and none in the others. No run had a takeover, or a lost, repeated or wrongly answered request. A cancel that follows a queued order waits for that order, up to 1,143 ms.

Runs with one order-path thread on a machine that builds had saturated, which show no more than the behaviour without enough CPU:

| Load | Build | Load average | Acked, thousands/s | Quiet strategy's longest wait, ms | Other |
|---|---|---|---|---|---|
| 1,500,000/s for 6 s | Before | 24 | 281 | 323 | A cancel took 2,022 ms. |
| The same | A prototype in which a shed run did not start the overload | 45 | 75 | 692, with 2,270 denials | A cancel took 8,015 ms. Waits were 651 ms before the flood. |
| 1,650,000/s from 20 equal strategies for 10 s, on 12 cores | Final | 86 | | 183, without a denial | |
| 1,650,000/s for 20 s, on 12 cores | Final | 82 | 248 | 466 | |
| The same | Final | 26 | 157 | 356 | A generator fell 20 s behind its schedule. Steal reached 2 cores. |
| The same, directly afterwards | Final | 20 | 690 | | |
| A cancel-all of a million orders, on 12 cores | Final | 49 | | 67, without a denial | |

Floods of 20 s with the final build, on that saturated machine. The rates are 1.5 and 3 times the idle machine's approximate capacity, so they are a larger
multiple of this one's. Its capacity is unknown: a run at 900,000/s without an age limit, meant to measure it, waited 11 s before its flood, and acked 206,000/s.

| Layout | Offered, thousands/s | Load average | Acked | Quiet strategy's longest wait, ms | Cancel to its venue, ms | Longest wait in the 2 s after the flood, ms |
|---|---|---|---|---|---|---|
| `single` | 1,050 | 82 | 332 | 272; 489 | 395; 280 | 67, 54 |
| `single` | 2,100 | 66 | 237 | 274; 185 | 347; 258 | 78, 26 |
| `split` | 1,800 | 59 | 960 | 127; 255 | 268; 299 | 55, 20 |
| `split` | 3,600 | 92 | 618 | 284; 403 | 442; 390 | 62, 13 |
| `pipelined` | 3,300 | 177 | 4 | 5,734; 5,832 | 4,495; 11,849 | 8,847, 7,864 |

The `pipelined` run had waits of 25 s before its flood, seven takeovers, and 71,728 denials for the quiet strategy, which had none in the other four.
At 2,100,000/s the busiest generator fell 11 s behind its schedule, and at 3,600,000/s 5 s.

## A burst beside a flood that fills the memory

About 1 seed in 20,000 failed with `STARVED_STRATEGY`. A flood held nearly all of the backlog memory. Another strategy's burst of 84 requests found it full
for 200 ms, which marked that strategy as overloaded too, and its orders were denied at an age of 183 ms. A full memory now marks only a logon that holds at least
half of an equal share. The others wait in their sockets.

## Reports that fill the window

Seed 930013555 of `shared`, one in 45,000 at commit 00ff277, answered a flooding strategy's cancel after 425 ms instead of at most 400. The cancel had overtaken the backlog at once.
But an earlier cancel-all had caused 257 venue reports, which had strict priority: in 200 ms the sequencer took 321 reports and 25 requests. The simulator's window has 48 entries and
a real one 65,536, so a real gateway needs a burst of reports of that size, such as a long replay.

While only the reserved part of the window is free, requests now get one entry for every three reports. A request causes at least one report, so a flood cannot keep the reserve full that way.

# What is queued ahead of a quiet strategy

## Causes

A temporary trace printed each strategy stage's requests in flight at every tick.

**The extra requests had no common bound.** A logon without denials got one more request in flight for every 16 denials of its stage. At the start of a flood the
busiest logons fill the window of 16,384 denials, while the others have a backlog but no denial yet, so each got 1,024 more. In `single`, the requests that may trade
rose from 7,700 to 58,000 at a limit of 128, and stayed above 33,000 for the next 0.9 s. Only the excess of the denials over those requests now counts.

**A client that cannot shed ignored its window.** Sixty of them can queue 7.9 million requests, and the backlog holds under a million. Both clients now refuse
new orders and replaces at 16 windows, which is at least 200 ms of answers. No other factor was tried. A strategy that queues its cancels behind its refused orders gains nothing.

**The maximum age equalled the one-second limit.** It ends at admission, so orders reached the venue after up to 1,108 ms. The default is now 900 ms.

| Other option | Assessment |
|---|---|
| A maximum age of 800 ms | Built first. It denies an order after a partition of 850 ms, which `OrderAgeScenarioTest` forbids. `OverloadScenarioTest`'s cancel also took over 100 ms in that build, for a reason that was not established. |
| No extra requests | Not built. 128 in flight at a round trip of 30 ms are 4,300 requests/s, less than the quiet strategy sends. |
| A backlog for every client's pending requests | Not built: about 900 MB. |
| A fingerprint for each shed ID, so that its reuse gets `ID_CONFLICT` | Not built. It needs a stored value for each ID, which is the cost that shedding removes. |

**Wrong guess: the first denials deoptimize the order path.** The JVM options compile every branch. The warm-up has no overload, so that code does start cold,
but the requests in flight explain the waits. Its cost was not measured apart.

## Every run

Floods of 4 s from 60 strategies with Zipf rates, after 4 s of light load, with the gateway's default warm-up. The quiet strategy has its own process. Builds shared the host, at a load
average of 17 to 28. Each row is one run; pairs are the first 3 s, and the last. The new builds have all three changes, with the stated maximum age. Back-pressure affects
only the rows with gaps. The other two were not measured apart.

| Layout, thousands/s | IDs | Build | Steal, ms/s | Acked | Quiet strategy's longest wait, ms | Cancel to its venue, ms | Latest order at its venue, ms |
|---|---|---|---|---|---|---|---|
| `single`, 1,800 | Consecutive | Before | 2,822 | 544 | 191; 49 | 273; 59 | 1,108 |
| | | Before | 792 | 615 | 122; 45 | 161; 53 | 1,039 |
| | | 800 ms | 282 | 595 | 61; 81 | 80; 64 | 717 |
| | | 900 ms | 427 | 687 | 54; 58 | 84; 48 | 566 |
| | With gaps | Before | 95 | 481 | 102; 73 | 4,212; 3,096 | 1,103 |
| | | 800 ms | 195 | 396 | 178; 50 | 74; 27 | 758 |
| `pipelined`, 3,600 | Consecutive | Before | 1,477 | 2,355 | 34; 22 | 65; 49 | 1,014 |
| | | 800 ms | 3,545 | 1,909 | 90; 29 | 170; 39 | 409 |
| | With gaps | Before | 607 | 1,658 | 119; 117 | 151; 148 | 1,023 |
| | | 800 ms | 2,570 | 1,534 | 73; 58 | 89; 80 | 825 |

No run had a takeover, a wrong answer or a denial of the quiet strategy. In `single` with gaps, the flood's own denials came up to 5.7 s after their intended time before, and 4.9 s after.

`bench --rate 1500000 --duration 5` passed before the changes, without a profiler, with a longest wait of 288 ms. At 2,400,000/s for 4 s, the old build failed with a denial's
wait of 1,168 ms, and the final one passed with 557 ms. The old build's run had eight times the steal, so that pair proves little.

## An amendment ahead of its shed order

`simulate --seed 12000017430` failed with `OVERTAKEN_ORDER` on 0c81cc03. The overload ended while seven shed orders were in a run that was not queued yet. A replace of one of them
was sent and denied with `UNKNOWN_ORDER`. The run never arrived, the next logon sent the seven as new orders, and that order was acked. With a cancel, an order would have survived it.
The client now queues the open run before any amendment of a shed order that it sends.

That was not enough for seed 13000036281. The gateway's backlog knows only a run's last ID, so a cancel can overtake the run there.
The client therefore sheds such an amendment until its order is answered, even after the overload. These were the two failures in 100,000 fresh seeds.

# An opening burst

Sixty strategies each send 3,000 or 6,000 orders at one instant. Each row is one run on an otherwise idle host. The 7-vCPU runs shared their host with two or three others.
"Shared visits" means that a visit takes 64 requests instead of 256 while many connections are ready, and that reading ahead counts little against a duty cycle's requests.

| vCPUs | Orders; venue | Build | Denied as too old | Steal, ms/s |
|---|---|---|---|---|
| 32 | 360,000; lean FIX | Before | 0; the longest wait was 455 ms | 3 |
| 14 | 180,000; lean FIX | Shared visits, and bursts in the warm-up | 0; the longest wait was 880 ms | 16 |
| 7 | 180,000; QuickFIX/J | Before | 64% | 13 |
| 7 | 180,000; lean FIX | Before | 40% | 15 |
| | | Visits of 256, and bursts in the warm-up | 42% | 8 |
| | | Shared visits | 57% | 355 |
| | | Shared visits, and bursts in the warm-up | 45% | 358 |
| 7 | 360,000; simulated | Before | 29% | 15 |
| | | Shared visits | 58% | 361 |
| | | Shared visits, and bursts in the warm-up | 67% | 360 |

**On 7 vCPUs for the whole cluster and its load, the burst still loses orders, and shared visits show no gain in that.** They were kept for fairness: a connection's reading ahead had used up a whole duty cycle, so in a
run on a busy host eight of ten sampled strategies had no answer for 900 ms while another finished. In that run's profile the order path had 31 to 51% of a CPU, and the gateway's JIT compiler up to two.

**Wrong guess: the warm-up lacks bursts.** Adding one of 1,024 requests in every thousand duty cycles gave no clear gain, and was dropped.

## Open: 600 overloaded strategies

The lowest in-flight limit is 128 for each strategy, or 77,000 requests for 600. With the engine saturated over FIX, the median apply queue was 221 ms, which a quiet strategy waits too.
Dividing that limit among the waiting strategies should shorten it. It has not been measured.
