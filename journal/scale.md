# Two million requests a second in four groups

## Problem

Four `per-account` groups with 16 venues had failed in every run, at 1.26 to 1.8 million requests/s, and the busiest strategy usually failed first.
The target is 2,000,000/s in every run while each primary is killed. **It is missed:** with the changes below, 4 of 7 runs passed.

## Limits

| Limit | Evidence | Change |
|---|---|---|
| The primary's tunnel thread | 80 to 92% busy at 1.6 and at 2 million requests/s, with dropped packets. It carries about 140,000 segments a second: 63,000 for strategies, 45,000 to 60,000 for venues and 14,000 for standbys. Without spinning, no thread of a primary exceeded 54% at 500,000 requests/s. | `SendPacer` spaces a session's writes by a quarter of the commit latency above 2 ms, and by at most 2 ms. A fixed 1.5 ms left 21,000 venue segments, and the thread at 65 to 85%. |
| 4,096 requests in flight | At commits of 15 ms that is 273,000 requests/s. The busiest strategy sends 287,000, and fell behind while the rest of its group did not. | `InFlightLimit` rises to 16,384 with the commit latency. |
| The send window | After one backlog, the busiest strategy shed for the rest of run 1. | [It grows](overload.md#shedding-in-the-client). |
| A load host with 350 strategies | Its 4,200 connections took half of its tunnel thread before the load began. | The planner balances connections too. |
| The window before an overload | In run 12 a client shed after a takeover, although no request waited over 718 ms. A new primary's first ticks underestimate the drain rate. | No such window for the maximum age after a takeover. Run 13 had the same seed, a wait of 750 ms there, and no denial. A flood in that second starts shedding later. |

The first two changes were measured only together. Pacing costs a busy session up to 2 ms, also when the commits are slow because a standby is distant.
Pacing by the venue's own round trip was rejected: it would delay orders to a distant venue in a group with fast commits.

**Wrong guess: spinning threads starve the tunnel.** Run 5 without them was the worst. **Wrong guess: a pacing interval of 20 ms reduces the strategies' segments.**
Run 6 had as many as run 5, so the interval stays at 10 ms.

## Every run

28 virtual machines with 8 vCPUs: 12 gateways, 8 for 16 venues (64 sessions) and 8 for 600 strategies, which ran with `--strategy-threads=4`. Speed varies between
such machines. Each run lasts 50 s, and kills each group's primary once. No request was unanswered, and no ledger was checked. Steal is the highest mean of a host, and the
highest second. Before run 6, three gateway hosts and two load hosts with high steal were replaced.

| Run | Build | Million/s | Start, ms | The four kills, ms | `ORDER_TOO_OLD` | Steal, % | Result |
|---|---|---|---|---|---|---|---|
| 1 | 84b2c0d | 2.0 | 5,112 | 583, 1,560, 374, 2,451 | 4,627,455 | 42, 50 | Failed |
| 2 | The same | 1.4 | 2,857 | 326, 609, 695, 416 | 3,377 | 40, 46 | Failed, on the last load host only |
| 3 | Growing send window, balanced load hosts, 16,384 in flight | 2.0 | 1,193 | 531, 4,823, 4,299, 2,071 | 800,692 | 36, 58 | Failed |
| 4 | As 3, with 4,096 | 1.6 | 277 | 387, 819, 1,861, 3,224 | 644,484 | 42, 53 | Failed |
| 5 | As 3, with `spin = "off"` | 2.0 | 3,067 | 1,769, 11,849, 10,119 | 5,663,969 | 34, 51 | Failed; one kill was not injected |
| 6 | As 3, with venue writes 1.5 ms and strategy writes up to 20 ms apart | 2.0 | 518 | 370, 229, 600, 718 | 0 | 23, 39 | Passed |
| 7 | 88973ab: 4,096, no venue pacing | 2.0 | 1,599 | 411, 1,429, 442, 2,071 | 710,585 | 35, 68 | Failed |
| 8 | 88973ab with the first two changes | 2.0 | 406 | 387, 315, 329, 482 | 0 | 22, 49 | Passed |
| 9 | The same | 2.0 | 626 | 492, 606, 590, 383 | 0 | 33, 46 | Passed |
| 10 | The same | 2.0 | 419 | 763, 734, 262, 398 | 0 | 31, 53 | Passed |
| 11 | As 7, with the seed of 8 | 2.0 | 3,041 | 1,579, 475, 590, 1,055 | 1,954,672 | 19, 58 | Failed |
| 12 | As 8, with the [window before an overload](overload.md#the-start-of-an-overload) and other later commits | 2.0 | 718 | 344, 642, 485, 252 | 44,333 | 30, 51 | Failed |
| 13 | As 12, without that window after a takeover | 2.0 | 318 | 415, 750, 285, 277 | 0 | 41, 59 | Passed |
| 14 | The same | 2.0 | 436 | 1,337, 1,330, 256, 442 | 660,222 | 50, 70 | Failed |
| 15 | The same | 2.0 | 1,730 | 1,566, 1,783, 2,766, 1,219 | 1,768,936 | 12, 41 | Failed |
| 16 | The same, rebased | 1.3 of 1.6 | 172 | 171, 300, 256, 375 | 0 | 53, 61 | Failed: a load host was not ready |
| 17 | The same | 1.3 of 1.6 | 247 | 244, 287, 475, 274 | 0 | 52, 60 | Failed: likewise |
| 18 | The same | 1.3 of 1.6 | 1,199 | 405, 262, 244 | 0 | 14, 48 | Failed: likewise, a wait over a second, and one kill was not injected |

In run 14, only the two load hosts with the busiest strategies exceeded a second, each after a takeover of under 0.1 s. Run 15 was slow from its start, with less steal and
less busy tunnel threads than the runs that passed. Its cause is unknown, and a regression in the later commits is not excluded.

Runs 16 to 18 had only 60 to 80 s to prepare, which was too short for one load host; 90 s sufficed elsewhere. The cause of run 18's wait before its first kill was not examined.
**No rate is therefore shown to hold in every run.**

## Disk writes at a low rate

`per-venue` wrote about 4 KB for each request at 10,000 requests/s. Each synced write is padded to 4 KiB, so that no synced sector is rewritten, and a journal writes as
soon as its previous write has ended. At a low rate the volume therefore follows the number of syncs that the host completes, in any layout: 4 KB per request is
10,000 syncs a second over all replicas. One run each of `bench --duration 12`:

| Host | Layout | Requests/s | Bytes per request | KiB per disk write | Longest wait, ms | Steal, ms/s |
|---|---|---|---|---|---|---|
| 8 vCPUs | `shared` | 10,000 | 1,297 | About 4.3 | 87 | 3,618 |
| 8 vCPUs | `per-venue` | 10,000 | 876 | About 5 | **4,357** | 13 |
| 8 vCPUs | `per-venue` | 100,000 | 236 | 5 to 16 | **15,413** | 82 |
| 32 vCPUs at a load average of 47, for 8 s | `shared` | 10,000 | 2,057 | | 85 | 26 |
| The same | `per-venue` | 10,000 | 774 | | **4,470** | 74 |

Twelve gateways overloaded both hosts, so they completed fewer syncs. On 32 idle vCPUs the same `per-venue` run wrote 15,979 bytes per request, and its longest wait was 60 ms. Nothing was changed: a delay before each write would add its length to every order,
and a write of 512 bytes could tear a synced physical sector. Segments are recycled and archives are compressed, so the cost is wear, not space.
