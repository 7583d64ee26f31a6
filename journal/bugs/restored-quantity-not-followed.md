# Quantity that a bust restored could lose its reservation again

**Found by:** a property test against a model of the venue's book.

**Symptom:** In the first run, 57 of 300 seeds failed, most with less reserved than worked.

**Cause:** A pending replace's reservation hid the restored quantity until its reject, and a second bust of a reopened order added nothing.

**Fix:** A bust is compared with the confirmed version, and a detached order's row follows its LeavesQty.

**Cost:** 8 bytes for each detached ID.

**Test:** `OrderStatePropertyTest`, `OrderStateCheckTest.pendingReplaceDoesNotHideWhatABustRestores`.
