# A restore expired a FIX order that still worked at its venue

**Found by.** Independent testing of restores. The backup had an open order of a session that the lost history had detached, and another session had traded on the next day.
The order got `DAY_EXPIRED` without a cancel, and the position reached 200 at a limit of 100.

**Cause.** Opening a lost day ended every session's orders, although only the reporting session had shown that it had closed the earlier day.

**Fix.** The other FIX sessions' orders keep a reservation and a row for their cancel (`Rule.RESTORE_CANCELS_EARLIER_ORDERS`). A replayed report of the order's end deletes the row,
and the restore waits for the cancels of the rest.

The first fix kept that reservation for ever if the venue had been removed since the backup, and refused its removal, as independent testing showed.
Removing a session that `accept-journal` has excused now releases it (`removalOfAnExcusedSessionReleasesTheOrderOfTheBackup`).

**Cost.** After a venue's sequence reset, such a restore also cancels the backup's orders that have long ended. A venue that neither confirms that nor calls them unknown causes a break, which needs `session resync`.

**Test.** `AbsentSessionRestoreTest.orderOfTheBackupIsReservedAndCanceledAfterAnotherSessionShowsTheNextDay` and `orderWhoseEndTheReplayShowsIsNotCanceled`.
