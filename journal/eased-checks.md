# A review of the checks that were eased for 0.5.0

When a test is wrong, its replacement must be as strict. These changes since 0.4.0 had relaxed a limit, added an exemption or deleted a test. Each was compared
with its history and with the product's code, apart from the work that had made it.

## Not as strict

| Check | What it missed | Now |
|---|---|---|
| `ProcedureRun` stopped traffic and faults 8 s into a restore | After a long import, the remaining lost days, `config apply` and `confirm-restore` ran undisturbed. In 0.4.0 every step had faults. | The 8 s apply to each import, and traffic and faults resume after it. No import reached them in 123 runs, so the resumption was tested with 100 ms. |
| `OracleTest` excused every difference in an unconfirmed restore | A lost fill or an added ack of a restored group. Results that only had new fields also counted as differences, and each replaced the live state with a converted one. | Seven named differences. The last was hidden by those replacements: a repeated opening records the ended day as used. |
| Its other exemptions excused an entry's whole output | An entry that rightly differed in a FIX slot could also lose an event. The pairing of a spare was excused whatever its output. | Each exemption names the lines that may differ. A pairing's output must be equal. |
| `TwoCopies`, in runs that change the voters | It took two of the first three replicas for a majority of five, and replicas 0, 3 and 4 for one of three. | A majority of the current primary's voters. A change of the count re-evaluates the batches that had none. |
| `ThrottleScenarioTest` stalled for 2 s, because 8 s had failed | Any stall that outlasts the connection and moves the role | 8 s, at a venue that discards the old connection. At one that still reads it, the test is expected to fail, and that is a known issue. |
| Imports are exempt from the order of a session's reports | The exemption is needed, and narrow: it covers only an event with an import's text, which must still match one ledger row, once. But it also covers a drop copy's import that overtakes a timely report, and `DropCopyTest` passed without the wait of 2 s. | A test of that wait, and the mutation `drop-copy-does-not-wait` |
| The halt digest in `getWithholdingVersion` had no mutation | Both halt tests of `StaleRequestScenarioTest` passed without it: the order's own request number had changed the version too. | A test with two halts, and the mutation `halt-keeps-withholding-version` |
| `RequestValidationTest` dropped the new order of 184 bytes, when extra fields made that length valid | A product fault: without the bit for instructions, such an order was acked, and its extra fields were silently dropped. | That frame is refused again, and the case is back. |
| Two expected failures of the old restore were deleted, with their known issues | Both faults remain: an ID whose denial was lost can trade, and a restored former group transfers no bust that followed a move. | The tests and the known issues are back. |

The longer stall showed one more limit. A recovery sends a gap fill for each number, and numbers its own TestRequests meanwhile. At a throttle of 10 a second, it then takes over 5 s.

## As strict

| Check | Why |
|---|---|
| `RecoveryCancelTest` has a throttle of 46 instead of 4 | The case is a window of 33 slots, which 46 now has, and it keeps its three ticks. The throttle of 4 stays, with 80 ticks: 16 s for cancels that the throttle permits in 20 s. |
| OUCH requests may wait behind a held login | As with FIX: only at a venue that refuses a second login, after a silent primary or a broken path, and for the same duration. Acks and denials keep the limit, and so do the venues that evict or serve both. The other exemption, while no replica reaches every venue, needs a relay that OUCH lacks. |
| The random runs' FIX venue refuses a delayed reset from a timed-out socket | That is the known issue which these runs already excluded, on another connection. The procedure runs still deliver it, and require agreement with the venue afterwards. `delayedResetLosesNoReport` now has both connections. |
| `RelayLimitTest` waits 400 ms instead of 200 | A full stage lengthens the heartbeat interval by 200 ms, and its clients wait as much longer before they use a relay. The margin is the same. |
| `ManyConnectionsTest` runs four cycles instead of three | A read of many ready connections takes fewer frames. The test now also requires that other connections are still unread, which is the property itself, and it fails without the queue of busy connections. |

`OuchClusterTest` was no weaker, but took Nassau's trading day from the clock before the gateways took theirs. It now starts Nassau with the group's day.

## Later changes

These were compared by reading.

| Check | Verdict |
|---|---|
| `PreviousDayRetryScenarioTest` replaced the expected failure of a retry after a day roll | Stricter: it keeps the check of the venue's arrivals, for 20 orders, and adds the answer and a takeover. The former test was wrong: its instance had a resume point of the new day, which makes the request a new order, as `sameOrderIsNewWithAResumePointOfTheNewDay` now asserts. No test shows the remaining issue after two day rolls or an account's move. |
| The restore from before a temporary group moved to `TemporaryGroupScenarioTest` | As strict. The former test required a refusal too. The new one adds and removes a real group, and shows that a later backup is confirmable. It supplies the record of `keys/removed-sessions`, which the former one lacked. Without that file the restore is still accepted: that is [a limit](inherent-limits.md) without a test. |
| `AccountHolderScenarioTest` requires a refusal after the restores of both the former group and the holder | A weaker property: the former test required the position with the transferred bust. The new one requires that the move and the confirmation are refused until the operator abandons the account, and asserts no position. So the wrong position is no longer silent, but the bust is not recovered. |
| `FormerCommandTableTest` requires that an eviction is reported, instead of that none happens | The former property needed unbounded memory. With `AdminClientTest.retryIsNotSentToAGroupThatMayHaveForgottenIt`, it covers the refusal, but in two halves: no test takes the flag from a real engine, or `--command-id` to `markAsRetry`. A `halt`, a `kill` and an earlier release's command are still applied again. |
| `RecoveryTest.laggingWinnerSkipsNoCommittedEntry` expects one more entry | As strict. The comparison is still exact. The fixture's hosts have different wall clocks, and the winner now journals that offset. |
| The simulator's settlements and `ReportingVenue.settleExecutions` pass the flag that busts recovered fills | As strict: with the flag, the command does exactly what it did before, and no assertion changed. But no random run uses the default, so none would find a complete statement that is wrongly refused. Only directed tests do, such as `MissedFillTest` and `FixRestoreScenarioTest`. |

## The FIX port's tests and the OUCH test venue

These were compared by reading, and three also by a temporary change of the code or the test.

| Check | Verdict |
|---|---|
| `floodThatIsNeverReadEndsAtItsMemoryLimitAndDelaysNobody` sends 24,000 duplicate ClOrdIDs instead of 12,000 distinct ones | The same assertions and limit, but narrower. A full session now refuses an unknown ClOrdID for 4 bytes, so the former flood no longer reaches the logout. `fullSessionRefusesEveryOrderAndStillCancelsAndReports` has that flood, but reads its answers and times no other strategy. With the former flood restored, the limit of 50 ms still held, and only the logout was missing. |
| `repeatedCopyKeepsItsTradeReportId` replaced `tradeReportIdHasTheJournalGeneration` | **Not as strict.** It adds that a repeated fill and bust keep their IDs. But the former test pinned the format, and the generation that keeps a new execution from reusing an ID. With the execution's ID, and a recovered fill's sequence and generation, removed from tag 571, the restore and drop copy scenarios and `SessionStateTest` still pass. No other test reads that tag. The [check with real processes](promise-check.md#the-check-after-the-last-fixes-of-050) found no ID with two executions across restores. |
| `resendOfALostOrderDoesNotTradeAgain` first expects the lost order's fill | Stricter: that fill must have PossResend and no ClOrdID. Every refusal and the count of the venue's orders remain. |
| An order without its Price expects a BusinessMessageReject instead of a Reject | As strict: Price is only conditionally required, which is 380=5. The test still requires the exact answer, and that the ClOrdID stays unused. A missing OrdType takes over the case of 373=1. |
| The Logon without HeartBtInt has tag 383 instead of 58 | As strict: a Logon has no tag 58, so that case would now have two errors. The Logout must still name tag 108. |
| The OUCH test venue lowers a replace at most once | The same checks, on a narrower workload. Its ledger had two quantities that one Replaced cannot report, so the venue was wrong, and its new test fails without the change. But no run now sends a Replaced below the quantity that a self-match decrement leaves. The gateway takes any lower quantity from the report, on the path that `decrementLeavesTheOrderOpenAndCountsInItsNextReplace` covers. |

## The deleted tests of the old restore

| Class | Its behaviour now |
|---|---|
| `PassedCorrectionTest`, `RestoredFixDateTest` | No report orders two dates any longer. `LostHistoryTest.correctedDateContinuesTheMistypedOne` has each order of the replays, and `dayAfterACorrectionHasNoneOfTheMistypedDatesFills` the third day and its load. |
| `RepeatedCommandsTest` | `LostHistoryTest.loadWithoutACutoffNeedsTheOperatorsConfirmation` and `repeatedCorrectionContinuesTheFilledNotionalOnce`. Its expected failure passes as `FixRestoreScenarioTest.repeatedLoadWithItsCutoffKeepsABustThatFollowedTheLostOne`. |
| `UnidentifiedReplayTest` | The replay skips those numbers, and the statement is mandatory: `LostFixOrderTest.executionsThatTheReplaySkipsAreBookedByTheStatement`, which also shows that the backup's fill is not repeated. |
