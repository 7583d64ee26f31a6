# `session detach` could not end a closing day

**Found by:** independent testing of the core.

**Symptom:** A venue confirmed the close and failed before it answered later cancels. The detach did nothing, and `day open` was refused.

**Cause:** The detach selected sessions by their closing flag, and `day open` checks for unanswered requests.

**Fix:** The detach selects both.

**Cost:** None.

**Test:** `DayCloseCompletionTest.detachEndsTheCancelsBehindAConfirmedClose`.
