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

## Following the primary

A standby kept a tunnel to a frozen primary, and the client left it only after its silence timeout of one second. The relay now compares each
tunnel's target with the known primary every 5 ms. A shorter timeout in the clients was rejected, because it would not help released ones.
A tunnel stays open while no primary is known, and a new one waits up to 500 ms for its target, so a client that dials during an election does not
redial. On separate machines, 18 of 19 such takeovers cost 193 to 287 ms. [packet-loss.md](packet-loss.md#every-run) has every run, and the other one.

## The reconnect storm

After one stall of 170 ms, 600 strategies each dialed the primary's own relay ten times a second for 10 s. Each attempt cost a handshake on the
admin thread and a task in the sequencer's queue, in which admin calls wait too.

- The relay reads the primary and the venues' addresses from published fields. It queues no task.
- Handshakes have their own thread. On the relay's thread they would delay relayed orders.
- A client skips the relay of the replica that last announced the highest epoch. **Two wrong versions:** using the link's current epoch, and then
  clearing the remembered one at a logout. The simulator found both: a client that had moved its logon to a relay dialed the primary's again.
- Relayed attempts back off from 100 ms to 3.2 s, or to 400 ms while the client has no working path. Only a second of stability or a new epoch resets
  that, because a full primary evicts spare connections just after their handshake.

One run each on a shared machine. The connections are those of the whole host, with other work. The changes were not measured separately.

| Build | Connections in 11 s | `kill` before and after the stall, s | Steal, ms/s |
|---|---|---|---|
| Old | 75,128 | 1.0, 9.2 | 38 |
| New, first version | 11,910 | 1.2, 1.6 | 1 |
| New, on a saturated machine, with a takeover | 16,632 | 4.6, 3.7 | 43 |
| New, saturated, with six takeovers. **Failed** | 14,668 | 4.0, 7.6 | 2 |
| Release 0.2.0, at a load average of 130, with nine takeovers | 1,205 | No result | 0 |
| New, at a load average of 120, with a takeover | 8,607 | 7.3, 3.5 | 1 |

In the last four runs, orders waited over a second before the stall, so they show nothing about it. The final build still needs a run on an idle machine.

## A venue's path

A cut from a venue waited for the handover: 60 ms of silence, its delay of 200 ms, and the reconciliation of that backlog. Relays are now dialed
after one silence timeout, and used after two if the direct connection is still silent. Switching after one was rejected, because a venue
that cancels on disconnect does so at each logon. The waits fell from 338 to 401 ms to 186 to 272 ms.

The direct path keeps its heartbeats meanwhile, and the logon returns after a second without silence. A venue counts as reached as soon as that
path answers, so the second causes no handover.
