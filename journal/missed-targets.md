# Missed speed targets

These runs of release 0.3.0 missed a target for speed or scale, and broke no promise at up to 200,000 requests/s. [Open faults](open-faults.md) has the bugs.

## Separate machines

[separate-machines.md](separate-machines.md) has the runs of 0.5.0, at 200,000 requests/s:

- With QuickFIX/J acceptors, two runs of three refused orders, and all had waits of over a second.
- When a FIX venue holds a lost site's logons, the backlog delays acks by up to 3.4 s, and about 500,000 orders are refused.
- `promote` traded after 161 s over OUCH; the target is 60. Over FIX it did not finish, because the test venue no longer had the day's first reports.

[packet-loss.md](packet-loss.md#every-run) has the runs.

- One wait of 655 ms had no injected fault and no takeover. A frozen primary had resumed 3 s earlier. It did not recur in 12 more freezes.
- With 20,000 old retries a second and a throttled disk, one fault in 28 cost 418 ms; the target is 400.
- Four groups at 2,000,000 requests/s [broke the one-second limit](scale.md#every-run) in two of the last three runs, with waits of up to **2,766 ms**.
  At 1,300,000/s, one run of three had a wait of 1,199 ms without a fault.

## FIX clients

In 0.5.0 the port adds 60 µs before the primary reads a request, but the medians of noisy runs differ by 125 µs to the venue and 226 µs to the ack. The target is 100 µs.
[inbound-fix.md](inbound-fix.md#speed) has the runs.

## TLS

See [tls.md](tls.md#latency-and-failover).

- The longest wait after a primary's crash is about 19 ms longer with TLS: a median of 46 ms against 27. Most of that is the killed process's slower exit, whose cause is only partly known.
- p99 at 200,000 requests/s was 1.15 times that of plaintext in three quiet rounds, whose own ratios were 0.82 to 1.43.
- A FIX session makes its TLS handshake at the takeover, not in advance. A command takes up to 0.5 s longer.

## The start of an overload

In two of five floods on a shared host, a wait in the first 3 s exceeded the target of 100 ms: 170 ms for a cancel of a working order, and 178 ms for a quiet strategy.
Neither cause is established. Later waits of up to 1,105 ms in earlier runs, with 230 denials of the quiet strategy in one, are probably pauses of the load generator.
With a maximum age of 800 ms, the cancel in `OverloadScenarioTest` takes over 100 ms, 2 s into the flood. The cause is not established.
A flood that cannot be shed had about 60% of the acks of one that can, on one order-path thread. Its cancels still wait in the socket if its client is of 0.2.0 or older.
[overload.md](overload.md#what-is-queued-ahead-of-a-quiet-strategy) has these runs.
With one order-path thread on 12 shared cores, three floods of 1,650,000 requests/s had 248,000, 157,000 and 690,000 acked a second. In the second, a generator
fell 20 s behind. Lack of CPU is the likely cause; a client also sheds at most its limit of pending requests in each round trip.
[overload.md](overload.md#every-run) has the runs.

## The order cache, the price feed and the drop copy

See [order-cache.md](order-cache.md) and [risk-desk.md](risk-desk.md).

- An update of 3,000 prices is staged twice if a band rises, so a feed completes only about four a second. Its last step pauses the engine for about 0.6 ms.
- The cost of an order with tags or post-only is not measured.
- A halt or limit notice has no time, and reaches only a client with a cache.
- A drop copy's denials have no order, and its orders have no tags. Without a cache or an observer key, an event has neither its order nor its wall-clock time.

## A saturated group

1,000,000 requests/s is the state machine's capacity, and the busiest strategies bear any excess. Of 15 runs, three had waits of up to 1,135 ms, and five had orders denied as too old.
With random IDs, 15% old retries and 900,000 working orders, two runs of three had waits of 2.1 s. [retries.md](retries.md#handovers-in-a-saturated-group) has those runs.

With 1,500,000 requests/s offered for 5 s and a profiler attached, six runs of six ended with `FAILED`. Their longest latency to the venue was 1,006 to 1,028 ms,
and their violations were not kept. [engine-thread-cost.md](engine-thread-cost.md) has the runs. The maximum age now leaves 100 ms for the path to the venue,
but those runs were not repeated. A longer stall after admission, or a late denial, still breaks the limit.

## Catching up after an outage

A standby that was down for 20 s rejoined in 3.7 to 5.5 s, equally at 7 and at 233 million entries; the target is 3 s. With random IDs, a large index merge during the outage is copied whole.
[catch-up.md](catch-up.md#at-200-million-entries) has the runs.

## Optional limits

- Setting the firm's open notional paused the engine for 59 ms with 990,000 positions, on a busy machine. An update of 30,000 prices has a step of about 20 ms there.
- Self-trade prevention adds about a third to the engine's cost per entry. With every optional limit and a feed, [p99 was 1.0 to 2.4 ms](risk-desk.md#after-the-warm-up), against 0.9 to 2.2.
