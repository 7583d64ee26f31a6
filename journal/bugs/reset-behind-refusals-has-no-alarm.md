# A scheduled reset behind refused logons raised no alarm

**Found by:** independent testing of the fix for [refusals around a reset](refusals-around-reset-block-logon.md). An earlier build raised a venue break.

**Symptom:** A venue consumed a number in both directions at every refused Logon, busted a fill, and reset. The session resumed without an alarm, with position 10 instead of 0.

**Cause:** The refusals raised the new numbers above the previous ones, so the accepted Logon looked like a gap in the previous numbering. The same held for a session that never left
that numbering, because an order was open or its policy was `never`.

**Fix:** A refusal whose number is above 1 and below the expected one is recorded. The next accepted Logon then raises `RECONCILIATION_NEEDED`, whichever numbering it seems to have (`Rule.ALARM_AT_EVERY_RESET`).
Number 1 is exempt, because [some venues give it to every refusal](fix-refusals-with-number-one.md). To hide a reset, a venue must consume many Logons, so it also shows the next numbers.

**Cost:** One flag for each session. **Test:** `RefusalsAroundResetTest`, of which one case was an expected failure.
