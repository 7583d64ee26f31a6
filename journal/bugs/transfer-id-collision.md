# Two busts of a moved account had one transfer ID

**Found by.** Independent testing of account moves.

**Symptom.** The second bust with the same ExecID, price and quantity was taken for a retry of the first, and was lost.

**Cause.** A FIX venue's ExecID may be unique only within its order, and the transfer ID did not cover the order.

**Fix.** It covers the strategy and the order ID.

**Test.** `Version4CommandRulesTest.bustsOfTwoOrdersWithOneExecutionIdHaveDistinctTransferIds`.
