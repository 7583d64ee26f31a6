# After an account move, a late retry traded again

**Found** by independent testing of the operator's tools. After a move, `events --day previous` printed nothing, `order submit --id 77 --day D`
said that the ID was not used, and the same order without `--day` traded again.

**Cause.** Both commands asked only the groups that the current file gives the strategy. The new group accepts a replay of a day on which it did not have it.

**Fix.** `RetainedDays` asks every group of the file. A group had the strategy if it has an event of it, because each close publishes `DAY_CLOSED`.
Only such a group can show that an ID was not used.

**Cost.** `--id` without the current `--day` makes one more logon in each other group, and waits for `--timeout` if one is down. That is a refusal, which the current
`--day` avoids. If the strategy's own group retains no day, it is a warning: on a cluster's first day, nothing can have moved.
In `per-venue`, an ID that another group used on the previous day now needs `--day` too.

**Not covered.** A former group that has been removed, and one that is down while the new group retains no day. The strategy port does not tell that case from a first day.

**Test.** `SeveralGroupsTest.strategyMovesToAnotherGroupOnlyBetweenTradingDays`, which used to expect the second ack.
