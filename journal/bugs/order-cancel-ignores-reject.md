# `order cancel` exited with 0 after the venue had rejected the cancel

**Found** by independent testing of the clients. The order filled first.

**Cause.** Any event of the order counted as the venue's answer.

**Fix.** Only an event of the cancel itself, or the order's `CANCELED` or `REJECTED`, does.

**Test.** `RecordingListenerTest`.
