# A cache skipped the executions of a day

**Found** by independent testing of the clients. A checkpoint that was saved between the replay of the previous day and the next logon had no day, and a day later gave a position of 10 instead of 20. The same testing suspected two siblings: a roll during the replay, and a group that the checkpoint lacks.

**Cause.** "Day 0" stood for whichever day was current when it was used.

**Fix.** In both clients:

- The checkpoint stays at the replayed day's end until the next logon is accepted.
- From strategy protocol 4, `CurrentTradingDay` names the day that follows the replay, so a roll before the next logon causes another replay.
- A replay that ends before its logon's last sequence terminates the client.
- A group without a resume point starts on the other groups' day. With `Rule.EMPTY_HISTORY_OF_NEW_GROUP`, a group that is younger than that day accepts it. Before version 4 it refuses, and the client ends instead of guessing.

A second logon to learn the current day was rejected: closing the primary's connection could cause a handover.

**Test.** `CacheContinuationTest`, `python/tests/test_cache_continuation.py` and `EndedDayLogonTest.newGroupHasNoExecutionOfAnEarlierDayFromVersion4`.
