# A restore could confirm the wrong date, and could not repeat a correction

**Found by.** A review of the restore's dates, and the simulator's random procedures.

| Symptom | Cause | Fix |
|---|---|---|
| The group traded on a wrong date that had had orders. | No session had orders of both dates, so the later one was taken. | `confirm-restore` is refused until the operator names the date. Ordering by the clock was rejected, because a day can open in advance. |
| A lost correction to a later date renewed the filled notional. | No report tells it from a new day, and the command did nothing on an open date. | The restore keeps the former day's notional, and the repeated command adds it. |
| The corrected date's first fill was published on the wrong date. | Only an acceptance or a reject showed a correction, and a fill can precede it. | At a simulated venue, a session's first report of a date counts too. A FIX session's may be a late fill after a reset, so it does not. |

**Cost.** A restore over several days can need one more command. Only the last lost correction can be repeated.

**Test.** `LostHistoryTest.datesThatNoSessionOrdersNeedTheOperatorFromVersion4` and `repeatedCorrectionContinuesTheFilledNotionalOnceFromVersion4`, and
`OpenProcedureIssuesScenarioTest.restorePublishesAFillThatPrecedesTheCorrectedDatesFirstAcceptance`.
