# An `order` command disconnected the running strategy

**Found** by an independent review of the documents. `order cancel` for one order ended the strategy's process, and its cancel-on-disconnect then canceled the others.

**Cause.** The command logs on as the strategy, and every new logon superseded the running one.

**Fix.** The command's logon has the yielding flag, which `Rule.YIELDING_LOGON` refuses while an instance that is not manual is logged on. A takeover ends every logon, so such
an instance counts as running until the new primary has accepted logons for 2 s. The first fix counted from the election, which a tester defeated with a cold start. `--supersede` gives the former behaviour. An instance whose connection has just broken cannot be told from one that has exited, and is still superseded.

Two trading logons at once were rejected: the retry filter relies on one logon holding every unanswered ID, and the strategy's next ID would collide with the command's.

**Cost.** A script that relies on the disconnection needs the option. After a strategy's host is lost, the command is refused until the gateway closes the silent connection, which takes 5 s.

**Test.** `YieldingLogonTest` and `StrategyCommandsTest.orderCommandLeavesTheRunningInstanceConnected`.
