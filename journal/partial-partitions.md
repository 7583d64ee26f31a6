# Partial partitions and packet loss

## Problem

A strategy host that could not reach the primary waited until the network healed (4.6 s measured). So did a venue when every replica missed one.
A handover cannot fix either: the next primary may miss another host. With 5% loss on the primary or on every host, waits were 1.1 and 1.6 s.

## Design

A standby forwards bytes, after a handshake on its strategy port. The ends repeat the handshake inside the tunnel. Forwarding requests
through the replication connection was not built: it needs a second logon, flow control and event path on the primary, and would delay commits.
A separate port would have invalidated existing configurations.

- Silence does not reveal a blocked path to the primary, whose announcements still arrive. So the client also times its answers, with backoff.
- A relayed strategy does not count as heard. Otherwise the relay, at 150 ms, would preempt the handover of a primary that hears no strategy.
- A new client first opened relays after 150 ms too. It then left a direct link with 50 ms of delay before that finished its handshake. It now waits 500 ms.

## Measurements

Six network namespaces on eight cores of a busy machine, 5,000 requests/s. Every run that sent requests passed `verify`.

| Fault | Longest wait of each trial (ms) |
|---|---|
| Half of the load hosts miss the primary | 169 |
| Each replica misses a different venue | 324 |
| 5% loss in each direction on the primary, for 3 to 6 s | 151, 126, 134, 369 |
| The same on every host, for 6 s, 20 strategies | 777 |
| On every host, for 15 s, 60 strategies | 1,173, 1,278, 1,396; 55 takeovers |
| The same with `rto_min 10ms` on each host's route | 418, 891, 392; no takeover. The CPUs were saturated: 577 before the first fault |
| The same, instead with a 50 ms reconnect timeout and half the replication connection timeout | 1,311, 970. The CPUs were saturated: 922 orders were denied as too old before the first fault |

Two more runs, one of each variant, sent nothing because the strategies missed the start time.

The guess that strategy and venue connections cause the long waits under loss on every host was at best incomplete. The logs of two such waits show both replication
connections of a primary stalled together, and chains of takeovers and handovers within a second. TCP's minimum retransmission timeout
of 200 ms is above the failure timeout. Shorter timeouts showed no gain, so "Try shorter connect and replication timeouts under packet loss" was reverted.
Not tried: no handover while stalls are frequent, and a failure timeout that learns from 200 ms stalls.

On a 32-core host at 200,000 requests/s, one run each: `ISOLATE_FROM_STRATEGIES` waited 234 ms without a takeover (1% steal). In `per-venue`, three
freezes of a primary waited 286 to 323 ms, and three kills 108 to 156 ms (3% steal).
