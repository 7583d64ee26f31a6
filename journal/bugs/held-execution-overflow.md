# An execution beyond 4,096 held ones was doubled or lost

**Found by:** a review of the fix for [old executions](old-execution-booked-twice.md).

**Symptom:** Of 4,097 fills that each needed a search of the event history, the last was a venue break and was not booked.

**Cause:** The session consumed the message's number although the queue had no row for it.

**Fix:** From 4,096 held executions on, the adapter of each session that has one reads no input, and the session counts as down. It still writes, so cancels and Heartbeats leave. If the messages that it had
already read fill the queue's 8,192 rows, the state machine ends the connection without consuming the number. The session reconnects below 8,192, and the venue resends.
During a reset on the open connection no resend is possible, so the queue then takes what has been read.

**A failed first attempt:** The pause began at 1,024, without an alarm. In independent testing, 3,000 busts and a connection reset then kept a cancel from the venue for over 40 s, at about 40 searches/s.

**Cost:** 2.5 MiB of heap. [A later fix](search-backlog-blocks-cancels.md) lets a paused session reconnect. A paused session's other reports wait for the searches. The disconnection triggers a venue's cancel-on-disconnect.

**Test:** `HeldExecutionOverflowTest`, and `FixAdapterTest.pausedInputStaysInTheSocketAndIsNoSilence`.
