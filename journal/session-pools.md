# Session pools

## Problem

A real session carries 250 to 5,000 requests a second, and an account had one session at each venue. With 70% of 2,000,000 requests/s in one account
and 16 venues, that account needs about 18 sessions at each.

## What a pool is

| Option | Outcome |
|---|---|
| One route for each account and session, with any overlap | Rejected: 10,000 accounts and 512 sessions are 5 million routes, and each account needs its own selection state. |
| A named pool in the file | Rejected: one more name, and the accounts still have to agree. |
| **The sessions of a venue with equal `accounts`** | Chosen. Such a file was an error before, so no existing one changes its meaning. The routes name the member with the lowest ID. |

## Selecting the session

The options were compared on paper; only the last was built.

| Option | Flaw |
|---|---|
| A hash of the order ID | Ignores queues, and moves every order when a member fails. |
| Stay on a member until its throttle is used up | At low rates one member gets every open order, and so all of the later replaces and the whole of a kill. |
| The shortest queue, from a heap | Every answer has to update the heap. |
| The shorter of two queues, in turn | With 30 slow members and 2 fast ones, both candidates are usually slow, and an order is denied beside unused throttle. |
| **Weighted round robin over the members with a short queue** | Needs the tiers below. |

Each member is in one circular list: idle, busy, open standby, or connecting. A member takes a run of up to 16 orders, or 4 ms of its throttle, so that the orders share
a write and their answers a journal entry. One that has over 20 ms queued when its run starts moves to the busy list. Each run also checks one busy member, so
no answer touches a list. Once all are busy, an order takes the shorter of two queues. Admission then checks the selected session as it checks any other, so a stale list can
cost throughput but break no rule.

## Spares

A spare had cases in admission, the order lifecycle, self-trade prevention and the session events. Those are gone. The first plan was to make it an ordinary member, always logged on.
That would have removed its only use: a frozen host keeps every logon that it has, and [the spare](fix-sessions.md#spare-sessions) had cut the wait for new orders from 3 s to 0.2 s by being logged out.
So a member can be a standby, and `StandbyLogons` is all that remains in the FIX layer.

An order stays on its session, except that one without a sequence number leaves a member that cannot send. The first version moved such orders as soon as any member was open.
A test of a takeover then showed the first member to log on taking the orders of the next. Now they move only after 100 ms without a logon.

## Measured

One run each, on 7 CPUs of a shared host with a load average of 26 to 32. Two lean FIX acceptors, and 70% of the requests in one account, at 78% of the sessions' total throttle. Neither run had a `VENUE_THROTTLE` denial.

| Sessions | Requests a second | p50 and p99 to the venue | Longest wait |
|---|---|---|---|
| 16 of 2,000/s | 25,000 | 2.3 and 22 ms | 78 ms |
| 64 of 400/s, with a crash of the primary | 20,000 | 2.2 and 31 ms | 172 ms |

## What the simulator found

The breaker's hash of an order included its session, so identical orders on two members did not count as a run. 3 of the first 300 seeds failed for it.
