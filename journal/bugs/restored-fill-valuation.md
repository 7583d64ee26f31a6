# A restore booked fills without a later multiplier

**Found** by independent testing of the operator's tools: 950,000 filled against a limit of 500,000.

**Cause.** The venues' fills are booked before the operator can repeat `symbols apply` or `symbols set-rate`, so they had the backup's factor, or 1.

**Fix** (`Rule.RECOVERED_FILL_REVALUATION`). Until the confirmation, `RecoveredFillTable` keeps their amounts, and each command raises the filled notional to their current value.

**Cost.** The time of a lost rate change is unknown, so a fill counts at the highest rate. A later bust releases it at the day's lowest. Both can deny an order that fits.

**Test.** `LostHistoryTest.recoveredFillFollowsRepeatedMultiplierFromVersion4`.
