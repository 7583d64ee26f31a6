# `drop-copy` printed another account's denials

**Found** by independent testing of the drop copy's fixes. After two strategies had swapped accounts on a closed day, each account's copy had the other's denials.

**Cause.** A denial names no account, so it was attributed by the strategy's current permissions. A follower also never forgot a permission, and so omitted that strategy's denials on every later day.

**Fix.** The gateway also announces the accounts that a strategy has lost in the day. A follower uses only the permissions that were announced for the day that it reads, and the file's accounts that the group has never announced. The first fix omitted the latter, so a tester got the denial of an account that only another group routes.

**Cost.** On that day, the copy has none of the strategy's denials, as for any strategy with further accounts.

**Test.** `DropCopyTest.denialOfAnotherAccountIsOmittedAfterItsStrategyHasGainedThisOne` and `followerPrintsDenialsFromTheDayAfterItsStrategyHasLostTheOtherAccount`.
