# A cancel-all waited without a limit for a slow ID lookup

**Found** by an independent review of the journal. While the lookup of an old retry waited for the disk, so did a later cancel-all, every request behind it, and the replaces of older orders.
A handover usually ends the wait, but not if the other disks are slow too.

**Cause.** The slow request may be new. If a cancel-all had passed it, the next logon would not know that, and would admit the resent order.

**Fix.** After 600 ms, a slow request that delays another is recorded in an `OvertakenRequestEntry`, and then delays nothing. A retry never reaches the state machine, and gets its
original outcome when the lookup ends. A new order is denied with `ORDER_TOO_OLD` under any logon of the day (`Rule.OVERTAKEN_REQUEST_DENIAL`). A new [replace or cancel-all](overtaken-request-too-old.md) is applied,
and a request that names an overtaken replace [waits for it](overtaken-replace-alias.md).
A shed run is passed after 100 ms. Its `OvertakenShedRunEntry` adds the range at once, without the IDs of the requests that it has passed itself, and waits like a run behind requests that await an allocation.

**Failed attempt.** The 600 ms first counted from the logon's own lookup. A tester showed that a client logs on again every 300 ms without an answer, so they never passed. They now count
from the request's creation, with at least 100 ms in the current logon. A cancel-all has no creation time, so it is passed after 250 ms: later than a handover to a faster disk, and before the next logon.

Passing a request once it exceeds the maximum age needs no entry, and was rejected: a new instance's retry has a new age, a reducing replace has none, and the age can be disabled.

**Cost.** A new entry type, and a table of the latest 65,536 such requests. Not measured.
The slow request itself still waits for the disk or the handover.

**Still open.** Only cancels pass a full queue of lookups. Passing the retries behind it needs a row for each, and the table is only as large as the queue: an evicted row would let a new
order survive its cancel-all. No fix was built. `RetryFilterTest.cancelAllWaitsUnderOneSecondBehindAFullQueueOfSlowRetries` is expected to fail.

**Test.** `RetryFilterTest` and `OvertakenRequestTest`.
