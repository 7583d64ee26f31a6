# `reconcile --group` reports the fills of an account that arrived after the close

**Found by.** Independent testing of the operator's tools. An account moved from group 2 to group 1 after the close. For that day's CSV file, `reconcile --group 1` reported its fill as
`REPORT_MISSING_IN_JOURNAL` instead of [`REPORT_OF_UNKNOWN_GROUP`](reconcile-group-reports-other-groups.md). Without `--group`, there was no break.

**Cause.** `GroupSelection.addReferenceData` counts a permission for the current trading day even if it was added after that day's close, as in every move.

**Still open.** `FixLogReconciliationTest.csvRowOfAnAccountThatHasArrivedAfterTheCloseIsOfAnUnknownGroup` is expected to fail.
