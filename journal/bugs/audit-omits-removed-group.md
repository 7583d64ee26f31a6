# The audit of an earlier day omitted a removed group

**Found by.** Independent testing of group changes. `audit export --day` succeeded without that group's rows, and `reconcile` printed `all_groups_read: true`.

**Cause.** The commands took the groups from the current configuration.

**Fix.** They compare it with the groups that each journal has registered at the start of the day and after each command while it is open, and refuse `--day` if one is missing. Without `--day` they warn.

**Cost.** Such a day needs the earlier configuration file, `--group` or `--dir`.

**Test.** `DataOptionsTest.exportOfADayWithARemovedGroupIsRefused` and `exportOfADayWithinWhichAGroupWasAddedAndRemovedIsRefused`.
