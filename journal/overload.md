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

- A delay in the network that lasts over 2.5 to 5 s stops counting.
- If a client's monotonic clock stands still for over a second and its connection survives, its orders are denied for up to 5 s.

The new fields are at the end of their messages, and 0.1.0 ignores further bytes, so no protocol version changed.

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
