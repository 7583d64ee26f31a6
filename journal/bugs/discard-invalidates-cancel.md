# A cancel that named a discarded replace was denied

**Found** by independent testing of the clients. A strategy that canceled by its latest ID in a `finally` block got `UNKNOWN_ORDER`, and the order kept working.

**Cause.** The gateway never received the ID that the cancel named.

**Fix.** Both clients remember each discarded replace's target, and substitute it in queued cancels and in later cancels and replaces. A retry of such a request by another instance must name the substituted target.

**Test.** `DiscardTest` and `python/tests/test_discard.py`.
