# `clear-breaks` exited with 0 if its status query failed

**Found by:** independent testing of the operator's tools.

**Cause:** The command looks for remaining venue breaks in the groups' status, and took a group without an answer for one without a break.

**Fix:** It repeats the query. If a group's state is still missing and no other group has a break, it prints a warning and exits with 3.

**Cost:** One more status query in that case. **Test:** `ClearBreaksCommandTest`, for the exit code. The repeated query has none.
