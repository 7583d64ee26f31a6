# An `order` command with a usage error ended the running strategy

**Found** by independent testing of the clients. It exited with 2 and sent nothing, but the strategy was superseded.

**Cause.** The account, the venue and the names were checked after the logon.

**Fix.** They are checked before it.

**Test.** `StrategyCommandsTest.usageErrorSupersedesNoInstance`.
