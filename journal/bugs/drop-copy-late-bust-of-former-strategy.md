# `drop-copy` omitted a late bust after its account had changed strategy

**Found** by independent testing of the drop copy. An account went to another strategy overnight, and the venue then busted a fill. No drop copy printed the bust, and the exit code was 0.

**Cause.** The event belongs to the former strategy. Only a strategy that had lost an account in the current day was searched, and only once.

**Fix.** With `Rule.FORMER_ACCOUNT_EXECUTIONS`, an earlier day's execution of an account that its strategy lacks is announced like a permission for the rest of the day.

**Failed attempt.** The gateway first announced only that the strategy had lost some account, and every drop copy followed it. A tester's twelve followers then held all of its observer permits.

**Cost.** A row for each such strategy and account, until the next day. Like the permissions, they are not in the heap estimate.

**Test.** `DropCopyTest.bustOfAnAccountThatItsStrategyLostOvernightIsPrinted`.
