# `session detach` could cause a takeover

**Found by:** a review of the engine's unbounded steps.

**Symptom:** The command deleted all of a session's orders and requests in one entry. An earlier estimate put a takeover at about 640,000 orders.

**Fix:** The command and each following tick carry 4,096 orders, and then retire 4,096 requests. Meanwhile the session is not reset, sends no cancel, and gives no request to its spare, and `day open` is refused as temporary.

**Cost:** None measured. Needs version 4. **Test:** `DetachKnownIssueTest.detachTakesBoundedSteps` and `DetachedOutcomeTest.dayOpensOnlyAfterTheLastStepOfADetach`.
