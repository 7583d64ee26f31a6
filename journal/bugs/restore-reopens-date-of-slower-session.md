# A slower session's wrong date discarded the corrected date's recovered events

**Found by.** The simulator's procedure runs.

**Cause.** A restore opened every unknown later date that a report named. Returning to the corrected date then started its events anew.

**Fix.** The later date is not opened if another session has shown its close, none has shown the close of the current day, and that is the only lost day with orders so far.
It is recorded as corrected, so its fills count in the current day's notional.

FIX has no close. There the evidence is a TransactTime of the later date's report that precedes that of an order of the current day, unless the session has shown the current day itself.

**Cost.** It compares two venues' clocks. If they differ by more than the time between the two days' orders, or a venue omits TransactTime, the wrong date can open;
`confirm-restore` then [waits for the operator](restore-doubtful-date.md) unless a session has orders of both dates.

**Failed attempt.** Without the clocks, a later date counted as mistyped whenever its session had not shown the current day. Both expected failures then passed, but a slower session's real next day
no longer opened. At that report the two histories look the same. A fix is possible, and is not built: the event store would have to continue its retained day when a restore returns to that date.

**Still open.** In those two cases, the corrected date's events still start anew. Two tests of `RestoredFixDateTest` are expected to fail.

**Test.** `OpenProcedureIssuesScenarioTest.restoreKeepsTheCorrectedDatesFillsAfterASlowerSessionReportsTheWrongDate` and `restoreFromFixVenuesKeepsTheCorrectedDatesFills`.
