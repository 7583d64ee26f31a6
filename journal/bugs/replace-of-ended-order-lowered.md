# A replace of an ended order reached the venue with a lower quantity

**Found by:** the simulator's history check `ARRIVAL_MISMATCH`, in a FIX seed.

**Symptom:** An order filled 8 while its replace to 80 was unwritten. The venue busted the fill with OrdStatus DoneForDay and CumQty 0, and the replace arrived with OrderQty 72. The venue rejected it as too late, so no position was wrong.

**Cause:** The [fix for replaces after a bust](replace-after-bust.md) took that CumQty as proof that the venue would work the busted quantity again. A venue works no quantity of a canceled or expired order.

**Fix:** After a bust or correction with such a status, a replace has the strategy's quantity. After one with the status Filled it still omits the busted quantity, because a replace can raise a filled order.

**Limit of the checker:** It expects the strategy's quantity in every arrival. That is exact for the test venue, whose CumQty counts an open order's busted fills in the runs that it checks.

**Cost:** None measured. Needs version 4. **Test:** `ReplaceAfterBustTest.orderQuantityOmitsTheBustOnlyIfTheReplaceCanTakeEffect`.
