# The default heap held about 2,000 strategies instead of 4,096

**Found by.** A review of the [heap estimate's fix](heap-estimate-omissions.md), whose regression it was.

**Cause.** Each strategy could have 1,024 ranges of shed IDs, which is 66 KiB.

**Fix.** From 32,768 ranges in a group, no logon gets a send window, so each strategy adds at most one more. From version 4 (`SHARED_SHED_RANGE_BOUND`), the further ranges of a client that sheds regardless are merged.

**Cost.** Once a group has used up its ranges, its later logons do not shed for the rest of that day. Before version 4, a client that breaks the protocol is bounded only by its 1,024 ranges, as in 0.3.0.

**Test.** `SharedShedRangeBoundTest` and `DetachHeapTest.defaultHeapHoldsTheDefaultStrategyCapacity`.
