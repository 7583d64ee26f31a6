# A day roll ended a client before another group had delivered its events

**Found** by independent testing of the clients. A slowly polling client got at most 121,037 of 175,000 final events.

**Cause.** Only a replay extended the wait of 5 s, not a live backlog.

**Fix.** If a group sent events during the wait, the client logs on to it once more, which turns the backlog into a replay of known length. Extending the wait at every event was rejected: a group that stays on the day and trades would keep the client alive without a bound. The cost is a wait of 10 s for such a group. A pause of the client no longer counts.

**Test.** `InterruptionTest.backlogOfAnotherGroupOutlastsTheTimeoutOfADayEnd`, and its counterpart in `python/tests/test_interruptions.py`.
