# A repeated report of a removed strategy was a false break

**Found by:** the seeded simulator.

**Symptom:** After `day close` and a `config apply` that removed the strategy from the group, the venue repeated a Canceled of that day. The break said that the journal lacks the ID.

**Cause:** Only a configured strategy had used IDs. The same test guarded late fills and the search of the history.

**Fix:** A removed strategy's highest ID of the day still counts.

**Cost:** Needs version 4. **Test:** `EarlierOrderReportTest.repeatedCancelOfARemovedStrategyIsNoBreak`.
