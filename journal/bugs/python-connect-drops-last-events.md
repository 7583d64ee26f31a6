# Python's `connect` dropped the previous day's last events

**Found by.** Independent testing of the clients. In `per-venue`, one group had no request on Monday. On Tuesday, `connect` with Monday's resume points raised `WRONG_TRADING_DAY`,
and a fill in the other group was never delivered.

**Cause.** `connect` waited for a logon to every group. The idle group refused it, so `connect` closed the client with its undelivered events. Java's listener gets them as they arrive.

**Fix.** Both Python clients return from `connect` if the day has ended and events are undelivered. `poll` raises the termination after them.

**Cost.** None found.

**Test.** `test_connect.py`.
