# Firm-wide limits across groups

With a group for each venue, no journal sees an account's whole exposure. Four groups that each checked the whole limit would admit four times
as much. Asking one group about every order would add a round trip and two commits to the order path, and make that group's failover
stall all venues, so it was not built.

## Fixed against moving allocations

A *false denial* is a new order denied while the firm-wide exposure plus the order is under 90% of every limit. The checker counts them from
the strategies' events. The fixed variant was made from the finished code, by stopping orders from asking for more: the commit "Fix each
group's allocation at an equal share", which the next one reverts.

`bench --layout per-venue`. The busiest venue gets 48% of the orders, and three accounts with 0.4% of the orders each run into a divided limit.

| Allocations | 32 cores shared with other work, 50,000/s | 8 cores, 10,000/s, CPU-starved for the first 15 s |
|---|---|---|
| Fixed equal shares | 0.390% (one run) | 0.436%, 0.419% |
| Moving | 0, 0 | 0.009%, 0.112% |
| None (`shared`) | 0 (one run) | 0, 0, 0 |

Fixed shares falsely deny about a third of the limited accounts' orders. Moving allocations denied falsely only when groups were too
starved to answer within the wait: the 0.112% run had waits of 7 s. An overloaded run at 100,000/s on the shared host gave 0.005%.
The noise of that host hid any difference in latency: p99 to the venue was 7.1 ms fixed, and 5.4 and 10.3 ms moving.

## Design

The alternatives below were rejected by reasoning, not measured.

- **The home group holds the remainder.** Its allocation is the limit minus what it has granted and not got back. Transfers in flight
  need no separate count, and a cut that the remainder covers needs no message.
- **One base row for all symbols.** With a row for each (account, symbol, side), the first order in every rarely traded symbol would wait.
  The cost is compensation: a symbol that cannot spare a base transfer is excluded by a signed message that precedes it.
- **A cut freezes.** Withdrawing unused allocation is not enough. With a limit of 100 and usage of 60 in each of two groups, either could
  cancel 10 and order 10 again. Once the sum fits, the reachable groups resume even while the cut is pending, since the remainder still
  counts all of the missing group's allocation.
- **Only dependent requests wait.** A FIFO queue for each strategy is simpler. But every true denial costs a round of recalls, so a strategy
  that presses on one limit would delay its orders for every other account.
- **True denials carry the firm-wide reason.** A demand that does not fit is answered after recalls that were sent later than it arrived, so
  an order that follows a confirmed cancel at another venue finds that room. `ALLOCATION_UNAVAILABLE` is left for the undecided case.
- **The lowest group ID is home.** A hash would spread the work, but would move homes when a group is added. In exchange, a failover
  of that group delays every order that needs a transfer.
- **Receivers dial.** A primary connects to all three replicas of a peer, and whichever is primary writes. No side searches for a primary.

## Failures

- **Livelock between two limits.** An order for the whole position and notional limits got one grant and waited for the other. The home
  group, now low, recalled half of the first, without end. A refill of the home group now exempts the requester, and only an admitted order
  starts a refill.
- **Waits added up.** In 2 of the first 5,000 simulator seeds, a group cut from its home group took 1.0 and 1.15 s to answer. Each order
  waited only 400 ms, but waiting orders filled the strategy's in-flight window. Orders no longer wait for a home group that has confirmed
  nothing for a whole wait.
- **A false alarm of the invariant.** It read the engines after each step, and so missed a donor that sent a transfer and crashed within the
  step (5 of 600 seeds). It now also reads a sender's engine when the message leaves; its bounds are unchanged.

After these fixes, `simulate --layout per-venue --seed 7100001 --count 50000` passed, in ten parts: 148,000 simulated seconds with two to four
groups and the sums checked at every step.

The [promise checks](promise-check.md#every-layout-at-200000-requestss) then kept accounts at their limits at 200,000 requests/s:

- **A pass for each entry.** Retrying the whole queue after almost every entry stalled the home group. Passes are now spaced by 5 µs per waiting request.
- **Starved members.** That spacing also skipped the pass before a recall, so a member returned its grant unused. In 20 s without a fault, 685 orders
  waited the full 400 ms and were denied, none of them in the home group. A member now postpones recalls while it has unused answers, which gave no such
  denial on the same trace and lowered p99 from 98 to 68 ms. A pass before every recall would have brought the stall back, so it was not tried.
- **Two waits for one order.** A takeover drops the waiting orders, and the resent ones waited again: 922 ms in all. Their wait is now halved.

About one order in two seconds still waits the full time. The likely cause is an order that needs several exhausted limits at once, and loses one grant
while it waits for the next. Reserving the first grant was not built: other groups would count it as usage, and deny orders that fit.

## A bust in another group

The long limit is 20. Group A sells 10, which frees 10 more, and B gets an allocation of 30. B has 20 working.

| Step | Event | Position plus working buys |
|---|---|---|
| 1 | The link between A and B fails. Each keeps its quorum, its venue and its clients. | 10 |
| 2 | A's venue busts the sale. A journals that, and the strategy receives `BUSTED`. | 20 |
| 3 | The strategy sends a buy of 10 to B, which acks it. | **30** |
| 4 | Another buy is denied in both groups. | 30 |
| 5 | The link returns, and B is frozen. After a cancel of 10, a new buy is denied. | 20 |

So a client can observe it: the groups together are not linearizable. `SharedBustScenarioTest` runs this history with either group as the home group.
Without step 1, the window is the one or two messages of the freeze, each with its commit.

**No gateway can close it.** Suppose that the order of step 3 says nothing about the bust. That holds for every released client, and for any
other strategy of the account that the first one has told.

- B receives the same bytes with and without step 2. Without it, the order fits the limit and B's allocation, so promise 5 requires the ack within a second. So B acks it in both histories.
- A could withhold `BUSTED` until B is frozen. But let the strategy send A a cancel after step 2. Promise 5 requires its outcome within a second, and promise 4 requires `BUSTED` first.
  Journaling the bust later is no better: the venue's later reports queue behind it, and A itself would admit orders without it.

The partition can outlast that second, so one of the three has to yield. A limit cut differs only in that its command can answer `PENDING`.

**What promise 3 means.** No ack exceeds a limit, counting every group's orders and fills, and the busts that the acking group has journaled or been frozen for.
The allocations add up to at most the limit, and only a bust takes a group beyond its own, so the excess is at most the busted amount. Exchange steps 2 and 3, and
`shared` acks the same order and ends at the same 30. No layout can prevent that, because a venue can bust at any time. So closing the window would not lower the worst case.

These were rejected by reasoning:

| Option | Why not |
|---|---|
| Allocations as leases | B would refuse every order while A is down, with or without a bust, which breaks promise 5. |
| Withholding `BUSTED` for at most 200 ms | No guarantee in a partition. Every later event of the strategy waits too, on top of an order's own wait, and [400 ms is too much](#the-wait-limit). |
| Fills free no allocation until they are final | A venue can bust a day later. Position limits would bound the turnover, and two groups could never net. |
| The client tells B that it has seen a bust, and B waits for A | In a partition, any bust stops that strategy in every healthy group, although most cause no excess. |
| The event and the next order carry the overdraft's amounts | This could cover one new client's own orders, and no others. It needs the amounts in the stored event, in both clients and in B's journal, and leaves the worst case as it is. |

## The wait limit

The limit was 400 ms, so that an order could outlast another group's failover. But a failover of its own group adds to the wait. In a promise
check with all twelve gateways on one 32-core host, 242 requests took over a second, at most 1,102 ms. `STALL_THEN_PAUSE` had hit the home
group 0.4 s after the start, and its takeover took 631 ms. The three requests that were traced were orders at a limit.

The same seed, alternately, for 6 s at 200,000 requests/s with 10% of the orders at a limit. The host was noisy:

| Limit | Longest wait, ms | Steal in the first second, ms | False denials, with the faults |
|---|---|---|---|
| 400 ms | 623, **1,218**, 688 | 180, 1,470, 70 | 0.010%, 0.009%, 0.001% |
| 200 ms (chosen) | 892, 747, 932 | 2,050, 290, 7,320 | 0.046%, 0.041%, 0.059% |

Steal dominates these waits, so they do not measure the gain. The choice follows from the sum: 400 ms and that takeover already exceed the second.
The cost is about five times as many false denials around failovers. With 200 ms, the full 40 s run passed with at most 592 ms while a quorum ran,
on a quieter host. The default workload without faults had no false denial in 15 s.
