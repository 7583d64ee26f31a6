# `drop-copy` omitted a strategy that gained or lost the account

**Found** by independent testing of the clients and of the commands. It printed one fill of two, without a message.

**Cause.** It selected the strategies once, from the configuration file.

**Fix.** From strategy protocol 4, the gateway sends an observer key the journaled permissions of its accounts, and the strategies that may have lost an account during the day (`Rule.KEPT_ACCOUNTS_RECORD`). `drop-copy` follows the former and searches the latter. The cost: until a day has opened under version 4, it replays every strategy whose key it has, once. `--follow` also rereads the file, for new groups and for gateways of 0.3.0.

**Faults of the first fix**, found by independent testing of it. A strategy that was learned of after a roll started on the new day; it now starts on the day of the follower that learned of it. Concurrent searches used up a strategy's observer permits; a drop copy now waits for one, and a strategy that was added during the day is not searched. Before version 4, twelve searches can still refuse another observer.

**Test.** `DropCopyTest.strategyThatGainedTheAccountBeforeAMissedRollIsObservedFromThatDay` and `dropCopyWaitsForAnObserverPermit` cover those. `DropCopyTest.strategyThatGainsTheAccountIsObserved` and `strategyThatHasLostTheAccountIsObserved`, and `EndedDayLogonTest.strategyThatLostAnAccountIsListedUntilTheNextDay`.
