# The asyncio client stopped reading, but kept sending

**Found** by independent testing of the clients. A strategy that read only its cache had a cached position of 5,460 and a real one above 16,000, without an error.

**Cause.** At 16,384 unread events the client suspended its reads and timers, but not its flushes.

**Fix.** Only an observer, and an initial replay without a queued request, suspend their I/O. A trading client keeps reading, and terminates at 1,000,000 unread events. The cost is the memory of those events. The queue is a deque, because removing the head of a long list takes linear time.

**Test.** `UnreadEventsTest` in `python/tests/test_interruptions.py`.
