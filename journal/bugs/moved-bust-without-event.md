# A strategy that had moved with its account got no event for a late bust

**Found by.** Independent testing of the clients.

**Symptom.** The gateway's position changed, and the strategy's cache and the drop copy lacked the bust.

**Cause.** The former group no longer had the strategy, and a transfer carried only the change of the position.

**Fix.** In that case the transfer also carries the event's fields. The holder publishes it with `PREVIOUS_DAY`, if the strategy may trade the account there.

**What remains.** The event has no FIX OrderID, ExecID text or TransactTime. There is none if the holder books the execution before it routes the account, during
an unconfirmed restore, or if the strategy has lost the account.

**Test.** `MovedEventTest`.
