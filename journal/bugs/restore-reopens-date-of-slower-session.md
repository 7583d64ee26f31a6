# A slower session's wrong date discarded the corrected date's recovered events

**Found by.** The simulator's procedure runs.

**Cause.** A restore opened every unknown later date that a report named. Returning to the corrected date then started its events anew.

**Fix.** The later date is not opened if another session has shown its close, none has shown the close of the current day, and that is the only lost day with orders so far.
It is recorded as corrected, so its fills count in the current day's notional.

**Still open.** Without that close, as with FIX venues only, the report may be of the real next day, so it still opens its date.

**Test.** `OpenProcedureIssuesScenarioTest.restoreKeepsTheCorrectedDatesFillsAfterASlowerSessionReportsTheWrongDate`; `restoreFromFixVenuesKeepsTheCorrectedDatesFills` shows the open case.
