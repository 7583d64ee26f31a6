# A pause of the venue started an unbounded loop of cancels

**Found by:** independent testing of the FIX session layer.

**Symptom:** 75 s after a pause of 12 s, the venue had a growing backlog of over 72,000 requests.

**Cause:** Every unanswered cancel was repeated at each timeout, outside the slot window.

**Fix:** `CancelRetries` repeats an unanswered cancel only after a later request was answered, except for one probe in each timeout.
Intervals double up to 30 s, and repetitions have a window.

**Rejected:** Repeating only at the longest interval while the venue is silent: a lost cancel on an idle session would wait 30 s.

**Cost:** A cancel that the venue has refused five times can wait 30 s after the venue would accept it.

**Test:** `PersistentCancelTest.silentVenueGetsOneProbeForEachTimeoutUntilItAnswers`, `intervalBetweenRefusedCancelsGrowsTo30Seconds`.
