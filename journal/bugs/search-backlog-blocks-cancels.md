# A backlog of searches blocked cancels and a spare, and had no alarm

**Found by:** independent testing of the fix for [held executions](held-execution-overflow.md).

**Symptom:** With 4,096 held executions, a session that lost its connection sent no cancel. Its orders were denied for 21 s beside an idle spare. With about 3,600 busts unbooked, `status` listed no problem.

**Cause:** The pause covered all input, so no Logon reply could be read. A spare served only a session that was not open. Only the pause had an alarm.

**Fix:** The pause starts after a connection's first execution, so the session logs on and reads the venue's ResendRequest. It then sends its waiting requests before the recovery ends.
A paused connection whose write has failed is replaced as soon as a cancel is unanswered. The spare takes the new orders. From 32 held executions on, `RECONCILIATION_NEEDED` names the session until they are booked.

**Measured:** In one run of a real cluster with 30,000 busts and a connection reset, a cancel reached the venue after 0.6 s. The run did not record whether the input was paused at that moment.

**Cost:** The session stays down for 64 more searches, so that it does not flap. The unread input of a replaced connection must be resent, so a reset by the venue before that discards it, with the alarm of every reset.
The answers to the cancels still wait behind the executions.

**Test:** `HeldExecutionOverflowTest` and `FixAdapterTest.pausedSessionReplacesAClosedConnectionOnlyForACancel`.
