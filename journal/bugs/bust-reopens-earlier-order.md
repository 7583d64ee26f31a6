# A bust that reopened an earlier or unknown order was not followed

**Found by:** the seeded simulator's venue, once it sent busts that restore quantity.

**Symptom:** After a day roll or a restore, a Trade Cancel with LeavesQty 63 raised no break. The order worked without a reservation, and `kill` confirmed.

**Cause:** The check for reopened orders skipped every other trading day, and every order without a known identity.

**Fix:** A bust or correction with working quantity counts on any day, except during a restore's replay. An unknown order takes the account, symbol and side to which the bust was booked.

Independent testing found that the first attempt took a bust under a detached order's earlier ID for a reopening, a false break: `DetachedOutcomeTest.bustUnderAnEarlierIdIsNoBreak`.

**Cost:** A venue that reports an expired order as working in its bust causes a break. **Test:** `EarlierOrderReportTest.bustThatReopensAnOrderOfThePreviousDayIsABreakAndCancelsIt` and `bustThatReopensAnUnknownOrderIsABreakAndCancelsIt`.
