# `order show` omitted a rejected replace and a corrected fill

**Found** by independent testing of the clients and of the FIX connector.

**Cause.** It linked IDs only through `REPLACED`, and a correction's fill has the negated ID.

**Fix.** It links them through the acks, which name their order from version 3, and accepts the negated ID of a correction. So it now also prints the acks and rejects of cancels.

**Test.** `StrategyCommandsTest.orderShowHasARejectedReplaceAndFindsTheOrderByItsId` and `OrderShowCommandTest`.
