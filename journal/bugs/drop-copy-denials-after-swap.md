# `drop-copy` printed another account's denials

**Found** by independent testing of the drop copy's fixes. After two strategies had swapped accounts on a closed day, each account's copy had the other's denials.

**Cause.** A denial names no account, so it was attributed by the strategy's current permissions. A follower also never forgot a permission, and so omitted that strategy's denials on every later day.

**Fix.** The gateway announces that a strategy has lost an account in the day, which counts as a further account. A follower uses only the permissions that were announced for the day that it reads.

**Cost.** On that day, the copy has none of the strategy's denials, as for any strategy with further accounts.

**Test.** `DropCopyTest.denialOfAnotherAccountIsOmittedAfterItsStrategyHasGainedThisOne` and `followerPrintsDenialsFromTheDayAfterItsStrategyHasLostTheOtherAccount`.
