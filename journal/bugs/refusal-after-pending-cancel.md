# A kill waited 29 s after Pending Cancel and a reject

**Found by:** independent testing of the FIX fixes.

**Symptom:** The order worked for that time, although the venue would have accepted the next cancel.

**Cause:** The refusal did not end the postponement that Pending Cancel had started.

**Fix:** It does now.

**Cost:** None.

**Test:** `PersistentCancelTest.refusalAfterPendingCancelIsRepeatedAtTheUsualTime`.
