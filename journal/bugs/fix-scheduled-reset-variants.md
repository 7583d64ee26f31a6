# The default daily reset failed with three kinds of venue

**Found by:** independent testing of the FIX session layer. No seed or cluster test had used the default.

**Symptom:** The next day's first order was denied if the venue refused yesterday's number with a Logout, reset on the open connection, or reset before `day close`.

**Cause:** A reset was accepted only from a Logon or a ResendRequest, outside the open phase, and between the gateway's trading days.

**Fix:** `NumberingResets` accepts it whenever no sent order or request is open. A low Logout proves nothing, since some venues give every refusal number 1, so the old numbers return if a
later refusal continues them. One FIX seed in four adds a run with the default. Seed 28 then found that a new session whose first Logon was lost never sent number 1 again.
A scenario showed a sibling with the `logon` policy: the reply to a deposed primary's delayed reset was a break if it arrived on the open connection, even before the day's first order.

**Cost:** While a venue refuses logons after a low Logout, the Logons can alternate between the two numberings. Needs version 4.

**Test:** `SequenceRecoveryTest`, `FixScenarioTest.scheduledResetNeedsNoOperatorAndRaisesAnAlarm` and `FixDefaultsClusterTest`.
