# A third replace named a superseded ID

**Found by:** independent testing of the FIX connector.

**Symptom:** After the later of two pending replaces was rejected first, the next one was rejected too.

**Cause:** The reject forgot the earlier pending replace.

**Fix:** That replace becomes the latest one again.

**Cost:** None.

**Test:** `OrderVersionTest.replaceNamesTheEarlierPendingOneAfterTheLaterIsRejected`.
