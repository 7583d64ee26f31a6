# Mass cancels

## Problem

A kill sent one cancel for each order, so 6,000 orders took 13 s at a throttle of 500/s. FIX 4.4 and 5.0 have an OrderMassCancelRequest, but it names no order.
It must not end an order that nobody has canceled, and its report proves nothing about one order's fills.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| What the request is | A hint beside the orders' own queued cancels, which wait and are dropped once their orders end | A request kind that replaces those cancels needs a list of its orders, a timeout, a second bulk pass after a refusal, and a state in each of detach, resync and day close. |
| When it is decided | When a bulk cancel is the session's next request to get a number | At the command: the session may be down then, and a later order could precede the message. |
| What ends an order | Its own report, with the usual checks of CumQty | The OrderMassCancelReport: some venues send it before they cancel, and it has no CumQty. |
| What ends the wait | The Heartbeat of a TestRequest that follows it, or 0.5 s | That report is optional. An early end only wastes cancels, which the venue rejects as too late. |
| A resend | A gap fill, and a new decision on the new connection | Resending is safe too, but the slot would have to outlive its confirmation for no gain. |
| A strategy's scope | A count of the session's requests shows that each sent order has a cancel | A counter for each session costs every cancel a write. A scan of the orders costs 5,000,000 tags for each of 512 sessions. |
| An account's scope | The same count | FIX 4.4 has no Account in the message, and venues that add one cancel across sessions. |

The venue consumes each number once and in order, so a deposed primary's delayed copy cannot follow a later order. Only a sequence reset makes a number valid again,
and such a slot is then skipped like a stale order's.

A mass cancel that covers all sessions has no such order: the venue could read it after another session's later order. So only a kill of the firm or the venue uses it, and that kill's `resume` waits for its confirmation.

A dropped cancel gets no answer, and answers are what release a throttled backlog. So each drop releases the next request, for up to 8,192 in one entry.

## Result

From the start of `kill --firm` to the client's last of 6,000 `CANCELED` events, at 500/s against QuickFIX/J: 1.3 s and 1.7 s with the scope `"session"`, and 13.1 s without.
The first event took 0.7 s to 1.0 s in each run, including the command's JVM start. The host's load average was about 30.

## A wrong guess

The order after a cancel-all was expected to wait one round trip. Behind over `max_throttle_wait_ms` of queued cancels it is denied, as before, until they are dropped. Admitting
it would break the bound on its wait whenever the venue refuses the mass cancel.
