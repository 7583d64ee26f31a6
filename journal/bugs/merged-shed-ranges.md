# Merged shed ranges denied unused IDs

**Found** by an independent review of the code. A strategy's 1,025th range of a day was merged with the newest one, so an order under an unused ID between them was denied.

**Cause.** The gateway invited every instance to shed, although each needs a range of its own.

**Fix.** Once the ranges are used up, a logon gets no `SendWindow`, so no client sheds. Released clients obey that too. Only a client that breaks the protocol still has its range merged.

**Cost.** For the rest of that day, the gateway denies that strategy's excess orders one by one, and its cancels can wait behind them.

**Test.** `ShedRunTest.logonAfterTheLastRangeMayNotShed` and `OverloadTest.logonThatMayNotShedGetsNoWindow`.
