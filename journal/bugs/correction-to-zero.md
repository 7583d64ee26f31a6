# A FIX correction to quantity 0 was not booked

**Found by:** independent testing of the FIX connector.

**Symptom:** The correction was a venue break, and the position kept the fill.

**Cause:** Only a bust could remove a whole fill.

**Fix:** With `Rule.EXECUTIONS_BY_ORDER`, a correction to 0 is booked as a bust.

**Cost:** Not measured. **Test:** `ExecutionByOrderTest.correctionToZeroIsBust`.
