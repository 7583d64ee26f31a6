# A former group's resume point ended every start of a Python client

**Found** by independent testing of the clients, as a lead from reading. A program that kept that point, and dropped only those of its current groups, always got `WRONG_TRADING_DAY`.

**Cause.** A group without a resume point [takes the earliest day of the others](retry-after-day-roll.md), which included groups that the strategy had left. The error did not name the point.
The Java client refuses such a point in its options.

**Fix.** A former group's point sets the day only if no current group has one. The client then still ends, because it has the same input as a moved strategy that is about to retry
the earlier day's orders, but the error names the entry to remove. No release had the binding.

**Cost.** None found.

**Test.** python/tests/test_resumed_day.py.
