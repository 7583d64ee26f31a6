# Open faults

## Found by running the manual's procedures

Each was seen once. None lost or repeated an order.

- `demo` broke the one-second limit on commit 847b798, on a machine that other work had saturated. At its lowest rate of 500 requests/s the
  median to the venue was 200 ms. The takeover after the kill was reported after 11,254 ms, and 451 waits exceeded one second, by up to
  2,469 ms. Lack of CPU or disk capacity is the likely cause, but the logs were not kept.
- `tools/promise-check` at 2,000 requests/s, at a load average of about 60 on 32 vCPUs, had waits of up to 2,672 ms, and the orders in them were denied as too old.
  The first began 11 s after a primary was wiped, with no takeover or warning in the logs. Every other check passed. The cause is not established.

## Found by the final promise check

With no idle CPU time, orders waited up to 1,767 ms just after all three replicas had restarted, and the primary changed five times in 5 s.
[promise-check.md](promise-check.md#the-failed-run) has the run. Handovers to a busy standby are now delayed, but on four vCPUs the limit is [also broken without them](handovers.md#every-run). The last check on separate machines predates the latest FIX, logon and open-notional fixes.

These came from the last check's review:

- In the test venue, `FixMarket.advanceTime` can take a request that `fromApp` has just queued, so a crash can leave a file store with the number of an unrecorded request.
- On a broken path to a FIX venue, orders waited 3,342 ms without a `SESSION_DOWN` denial, because the adapter's timeout is 3 s.
- `tools/multi-host-namespaces --promise-check` needs `--load-hosts 192.0.2.5`.

## Found on separate machines

[packet-loss.md](packet-loss.md#every-run) has the runs.

- One wait of 655 ms had no injected fault and no takeover. A frozen primary had resumed 3 s earlier. It did not recur in 12 more freezes.
- With 20,000 old retries a second and a throttled disk, one fault in 28 cost 418 ms; the target is 400.
- Four groups at 2,000,000 requests/s [broke the one-second limit](scale.md#every-run) in two of the last three runs, with waits of up to **2,766 ms**.
  At 1,300,000/s, one run of three had a wait of 1,199 ms without a fault.
- Before Linux 6.15, packet loss still costs TCP's 200 ms for each timeout, unless the operator lowers `rto_min`.

## TLS

See [tls.md](tls.md#latency-and-failover).

- The longest wait after a primary's crash is about 19 ms longer with TLS: a median of 46 ms against 27. Most of that is the killed process's slower exit, whose cause is only partly known.
- p99 at 200,000 requests/s was 1.15 times that of plaintext in three quiet rounds, whose own ratios were 0.82 to 1.43.
- A FIX session makes its TLS handshake at the takeover, not in advance. Once, QuickFIX/J left a Logon over TLS unanswered after a crash, and the session was down for 3.2 s.
- A command takes up to 0.5 s longer, so on a busy host `status` can exceed 2 s while a replica is frozen.
- For a request without a creation time, the time in the kernel's receive buffer does not count as age. Both clients always send one.
- The simulator runs without TLS.

## Slow lookups and shedding

See [retries.md](retries.md#slow-lookups) and [overload.md](overload.md).

- While the lookup of a replace's ID waits for the disk, so do the strategy's replaces of older orders, without a limit.
- A shed ID has no fingerprint. An order that reuses it with other fields gets the denial, not `ID_CONFLICT`.
- For a client of 0.2.0, a sudden and constant network delay counts as age for only 0.1 s, because it looks like a suspension.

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

## Catching up after an outage

[catch-up.md](catch-up.md#at-200-million-entries) has the runs.

- A standby that was down for 20 s rejoined in 3.7 to 5.5 s, equally at 7 and at 233 million entries; the target is 3 s. With random IDs, a large index merge during the outage is copied whole.
- On a host without spare CPU time, a restarting gateway's JVM delays the primary beside it. At a load average of up to 65 on 32 vCPUs, orders waited over 2 s.

## A saturated group

1,000,000 requests/s is the state machine's capacity, and the busiest strategies bear any excess. Of 15 runs, three had waits of up to 1,135 ms, and five had orders denied as too old.
With random IDs, 15% old retries and 900,000 working orders, two runs of three had waits of 2.1 s. [retries.md](retries.md#handovers-in-a-saturated-group) has those runs.

With 1,500,000 requests/s offered for 5 s and a profiler attached, six runs of six ended with `FAILED`. Their longest latency to the venue was 1,006 to 1,028 ms,
and their violations were not kept. [engine-thread-cost.md](engine-thread-cost.md) has the runs. The maximum age now leaves 100 ms for the path to the venue,
but those runs were not repeated. A longer stall after admission, or a late denial, still breaks the limit.

## Optional limits

See [open-notional.md](open-notional.md), [strategy-limits.md](strategy-limits.md), [valuations.md](valuations.md) and [self-trade-prevention.md](self-trade-prevention.md).

- The groups' shares of the firm's limits are fixed. A group can deny orders while another has headroom, and while one is over its share, the others still use theirs.
- In `per-venue`, an order that a client sends to another group after it has received `BUSTED` can be acked as if it had preceded the bust. The gateways alone
  [cannot prevent that](allocations.md#a-bust-in-another-group). A client that carried the overdraft could, for its own orders; that is not built.
- With a limit on the open notional, a member group that has an unanswered overdraft and cannot reach the home group denies reducing orders too.
- A strategy's shares are fixed too, and the breaker halts it only in the group whose share it exceeds. A denial's cause calls the share the limit.
- In `per-venue`, metrics, the live page and the firm's usage count unused position allocations as open notional. Near the firm's limit, those beyond the
  8,192 that one recall visits can deny an order that fits, and so can any of them for an account that does not span groups.
- Setting the firm's open notional paused the engine for 59 ms with 990,000 positions, and enabling self-trade prevention for 239 ms with a million orders of one account, on a busy machine.
- An update of 30,000 prices still has a step of about 20 ms on that machine, probably the one that stores them.
- Self-trade prevention adds about a third to the engine's cost per entry. With every optional limit and a feed, [p99 was 1.0 to 2.4 ms](risk-desk.md#after-the-warm-up), against 0.9 to 2.2.
- The simulator only raises a band or an exchange rate, and then restores it. The checker keeps the lower values, so only the engine's tests show that the higher ones are applied.

## The FIX session layer

- A restore recovers no fill and no order from before the venue's last sequence reset, unless the backup has it.
- A venue that resets its numbers on its own or insists on ResetSeqNumFlag, while it still reads a deposed primary's socket, can execute an order of the previous day that ended as unsent. Its check of SendingTime is the only protection.
- With `sequence_reset = "logon"`, a deposed primary's delayed reset Logon that arrives after the day's first order is a break that needs `session resync`.
  The resync books the discarded fills of open orders, but no bust. Random seeds still avoid this case.
- A reset between two connections [discards the venue's unread busts and corrections](bugs/fix-reset-discards-reports.md). It raises an alarm.
- After a reset, an order that the venue calls canceled or unknown without a CumQty ends without its discarded fills. No OrderStatusRequest is sent.
- An idle spare session fetches busts only once a minute.
- A detached order gets no final event, and a detach is one step of about 47 ms for 500,000 orders. `DetachKnownIssueTest` shows both.
- A crossing post-only order is `VENUE_REJECTED`, because FIX 4.2 and 4.4 have no reject code for it.
- A spare session with open orders is held by a frozen host, as its main session is.
- With a constant Account in `order_tags`, a restore does not book the fills of orders that the backup lacks, if their strategy has several accounts on that session or is not in the backup. Their alarm names the order.
- If a venue rewrites the Account field, a restore books the fills of orders that the backup lacks under the venue's account name.
- Up to 32 KiB of encoded orders can leave after their deadline or a halt, behind a full socket.
- The heap estimate omits 60 bytes for each order of a detached session, and for each request that a venue has confirmed but not answered.
- A gap fill whose entry is lost at a takeover still waits for the report timeout if its cause was `possible_duplicates = "gap-fill"`, or a halt that has since ended.

## The FIX adapter

- At 200,000 requests/s on one host, [16 of 502 takeovers broke the one-second limit](fix-venue.md#the-final-runs), and a restarted gateway needed up to 14 s to rejoin.
  Twelve had 60,000 orders in doubt, and two met a slow disk. In one, **a session's recovery stalled for 2 s**, probably after a reordered resend. That case is fixed, but the cause is unconfirmed.
  Those runs had an eased proxy, and were not repeated.
- No relay carries a FIX session. A path that accepts TCP connections and carries nothing keeps the session down for 11 s, until the handover.
- A `tls_ca_file` that cannot be reloaded is logged, and raises no alarm.
- Above `max_gap_fill_number`, a number is skipped with a PossDup Heartbeat, which the FIX specification does not provide for.
- A venue that needs over 3 s to answer during a recovery has its logon dropped and repeated.
- A bust of a replaced order that has been deleted has the replace's ID as its order ID.
- With TLS 1.3, MINA 2.1.4 leaves a Logon unread if it arrives together with the handshake's end. The local acceptor works around that; at such a venue, that logon costs 3 s and is repeated.
- `FixAdapterTest` has no TLS case, and a client certificate was checked only in one manual run.

## Certificates

- The expiry metric and alarm cover only a gateway's own certificate and its CA. A simulated venue's expiry shows only in the output of `keys issue`.
- `keys retire-ca` checks the certificates in its own directory, not those that the servers use. A gateway that gets the new `ca.crt` before its renewed
  certificate raises an alarm and hands over, and clients with that `ca.crt` cannot connect to it until the certificate arrives.
- A connection outlives the retirement of the CA that it was verified with. After a leak, restart the servers.
