# The cache's `isHalted` stayed true after a resume

**Found** by independent testing of the clients. The account was resumed while the strategy lacked it, within one logon.

**Cause.** A resume goes only to the strategies that have the account, and a topology change repeated only the halts.

**Fix.** A topology change also sends a resume for each permitted account that is not halted. Clients, released ones too, ignore a resume without a halt.

**Test.** `DropCopyTest.cacheLearnsOfAResumeWhileItsStrategyLackedTheAccount`.
