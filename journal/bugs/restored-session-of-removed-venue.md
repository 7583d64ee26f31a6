# After a restore, the session of a former venue could not be removed

**Found** by independent testing of the operator's tools. Every `config apply` was refused with "has a break", also after `accept-journal`.

**Cause.** A restore gives each session a break that only its venue's answer ends, and a session with a break cannot be removed.

**Fix** (`Rule.EXCUSED_SESSION_REMOVAL`). A session that `accept-journal` has excused can be removed. One that had reports is retired as usual, so it still books the fills if its venue returns.

**Test.** `LostHistoryTest.excusedSessionCanBeRemovedFromVersion4`.
