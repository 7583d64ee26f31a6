# One cancel became about 1,400 cancels a second

**Found by:** independent testing of the FIX connector.

**Symptom:** While a replace was pending, each reject caused the next cancel at once.

**Cause:** Any reject of a cancel behind a replace counted as naming the wrong version.

**Fix:** Such a cancel is repeated when the replace is answered, or by the timer.

**Cost:** None.

**Test:** `PersistentCancelTest.cancelBehindAPendingReplaceIsRepeatedAtItsAnswer`.
