# A restore omitted the fills of a strategy that its backup lacked

**Found** by independent testing of the operator's tools. The position was right, but the events, the drop copy and the audit export had no fill.

**Cause.** `ExecutionHandler` published only for configured strategies, and the repeated `config apply` follows the fills.

**Fix** (`Rule.RECOVERED_FILL_EVENTS`). An unconfirmed restore publishes every execution. The strategy can read them once it is added.

**Test.** `LostHistoryTest.fillOfStrategyThatBackupLacksIsPublishedFromVersion4`.
