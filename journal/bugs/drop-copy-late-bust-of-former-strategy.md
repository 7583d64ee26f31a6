# `drop-copy` omitted a late bust after its account had changed strategy

**Found** by independent testing of the drop copy. An account went to another strategy overnight, and the venue then busted a fill. No drop copy printed the bust, and the exit code was 0.

**Cause.** The event belongs to the former strategy. Only a strategy that had lost an account in the current day was searched, and only once.

**Fix.** With `Rule.FORMER_ACCOUNT_EXECUTIONS`, an earlier day's execution of an account that its strategy lacks marks that strategy as having lost one. A drop copy follows a marked strategy for the rest of the day.

**Cost.** Each following drop copy then holds one of that strategy's 12 observer permits, and omits its denials of that day.

**Test.** `DropCopyTest.bustOfAnAccountThatItsStrategyLostOvernightIsPrinted`.
