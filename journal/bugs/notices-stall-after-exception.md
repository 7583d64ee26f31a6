# An exception in a listener withheld the later risk notices

**Found** by independent testing of the clients. One of three resumes was delivered.

**Cause.** Only a notice frame started the delivery.

**Fix.** Each poll of the Java client continues it. Python queues its notices as events, and was not affected.

**Test.** `InterruptionTest.listenerThatThrowsLosesNoLaterNotice`.
