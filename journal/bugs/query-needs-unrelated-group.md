# `exposure --account` failed while an unrelated group was down

**Found by.** Independent testing of the fixes to commands and limits.

**Symptom.** It exited with 3 and printed no rows. The fix in [cut-never-journaled.md](cut-never-journaled.md) had introduced it; no release had it.

**Cause.** The comparison for `limit_state` required every group.

**Fix.** It compares only the groups that answered the query.

**Test.** `PartialCommandScenarioTest.comparisonOfSomeGroupsNeedsNoOther`.
