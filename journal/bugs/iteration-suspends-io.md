# `async for` sent nothing while events were waiting

**Found** by independent testing of the clients. With 4,000 waiting events and a handler of 2 ms, an order became too old, and cancel-on-disconnect canceled 2,000 orders.

**Cause.** The iterator yielded buffered events without returning control to the event loop. A Java poll likewise delivered 1,024 events before its next write.

**Fix.** The iterator returns control whenever a flush or the timer is due. A Java poll ends after 20 ms, which it checks every 16 frames.

**Test.** `test_iteration_over_waiting_events_sends_requests` in `python/tests/test_interruptions.py`, and `SlowStrategyTest.slowListenerEndsThePollSoThatItsRequestsLeave`.
