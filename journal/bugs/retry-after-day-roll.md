# A new instance's retry traded again after a day roll

**Found** by an independent review of the documents against the promises. The fix below covers a client with a resume point, and [a later check](../retries.md#a-retry-after-a-day-roll) the others.

**Cause.** IDs restart each day. A resume point bound only its own group to its day. A group without one started on the current day, and took the queued retries as new
orders. In Python that included every group of a strategy that had moved, because the former group's resume point was ignored.

**Fix.** Each group without a dated resume point takes the earliest day of the others, unless the client observes. A group that is on a later day then ends the client with `WRONG_TRADING_DAY`.

**Test.** `ResumedDayTest` and python/tests/test_resumed_day.py.

## Why no rule serves every client without a resume point

Take two programs that the manual permits. One numbers its orders from 1 each day, and opens Monday and Tuesday with the same order. The other sends that order on Monday,
crashes, and retries it on Tuesday. Both start from a state image, and call the client with the same arguments, so the client and the gateway see the same input.
The first must trade and the second must not. Only the program knows the day of its ID, and a resume point is how it states that.

Each of these trades one program's failure for the other's. The second was built and reverted, and the first is now in force.

| Option | Assessment |
|---|---|
| Refuse an order whose ID and fields the retained day has | The first program's order is refused until another day has had trading. Each order of a strategy that restarts its IDs needs a disk read, and the retained day has no index of unordered IDs. |
| Refuse every ID up to the retained day's highest | The retry no longer reached the venue, but the next day's first order got `ID_CONFLICT` (`TradingDayTest`). A strategy that restarts its IDs cannot trade, so it was reverted. |
| Put the day into each allocated ID | It covers only allocated IDs, makes them 18 digits long, and refuses a chosen ID that falls into an earlier day's range. |

## Why no rule covers another group

A retry has its original's venue and account, and routes do not move within a day, so it reaches the same group. The same ID in another group is another order.
A group could refuse it only after asking the others. During a partition it must then either ack, or deny every order against promise 5.
A check in the client would miss the IDs of earlier instances, and would stop a program with a counter for each group, which the documented scope permits.
