# Orders for a spare were stranded after a cold start

**Found by:** independent testing of power losses.

**Symptom:** Five acked orders were neither sent nor ended, even by a kill.

**Cause:** Until the main session had logged on, every waiting request counted as possibly sent in a lost part of the journal.

**Fix:** Only the requests that precede the cold start count so.

**Cost:** None. Needs version 4.

**Test:** `SessionAvailabilityTest.orderAfterAColdStartMovesToTheSpare`.
