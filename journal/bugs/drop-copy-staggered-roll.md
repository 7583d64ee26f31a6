# `drop-copy` lost order events after a staggered day roll

**Found** by independent testing of the clients. Of six events of an order, it printed two.

**Cause.** One group's roll replaced the client of all groups. The new one resumed the others in the middle of their day, without the acks that name each order's account.

**Fix.** Each group of each strategy has its own `DayFollower`, which always starts a day at its first event.

**Test.** `DropCopyTest.orderKeepsItsEventsWhenAnotherGroupRollsLater`.
