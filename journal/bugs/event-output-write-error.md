# `drop-copy` and `events` exited with 0 after a failed write

**Found** by independent testing of the clients. With a full disk they wrote nothing and reported nothing.

**Cause.** A write error only ended their loop.

**Fix.** Every command that connects as a strategy checks its output at the end. One that has sent a request exits with 3, and the others with 1. A closed pipe counts too.

**Test.** `StrategyCommandsTest.failedWriteFailsTheCommand`.
