# Open faults

The [known issues](../docs/known-issues.md), with their tests. Each JUnit test has `@ExpectedToFail`. [Limits of the design](inherent-limits.md) says which cannot be fixed,
and [missed targets](missed-targets.md) has the speed targets.

## Lost or doubled executions and orders

| Fault | Test |
|---|---|
| A FIX venue's sequence reset discards a correction that it made while disconnected, and without a drop-copy session a bust too. The position is wrong, with an alarm, until `executions import` books the venue's statement. | `SequenceRecoveryTest.bustBetweenTheLogoutAndAScheduledResetIsBooked` |
| A FIX bust that needs a search of the history is dropped as a repetition if another day's order had the same IDs, account, symbol and side, and its bust was stored earlier that day, before version 4 was active. | `ExecutionSearchTest.bustOfAnotherDaysOrderWithoutADayCodeIsIgnored` |
| A FIX venue that loses both an executed order's number and its report in a crash gets that order again, with PossDupFlag, if it is back within a second or the primary fails too. | `HiddenVenueCrashTest.orderIsNotResentAfterACrashThatLeavesNoEvidence` |
| A FIX execution without Account, of an order from before the previous trading day, is a venue break and is not booked if its strategy traded several accounts on that session and day, or before version 4 or a restore. | `EarlierOrderReportTest.fillWithoutAccountOfAnOldOrderIsBookedIfItsStrategyTradedSeveral`, `ExecutionByOrderTest.fillWithoutAccountOfAnOrderThatTheHistoryLacksIsBooked` |
| A removed FIX session gets no busts, with an alarm, while no replica that can be primary has its saved settings, as after disk replacements or a removal before 0.4.0. | `FixAdapterTest.removedSessionConnectsFromAReplicaWithANewDisk` |
| A late fill or bust for which the venue states no time counts as later than the cutoff of `positions load`, with an alarm. If the file includes it, it counts twice. The simulated protocol states no times. | `PositionCutoffTest.bustWithoutATimeThatALoadIncludesIsCountedOnce` |
| An ID is a new order if it is sent with a venue or account of another group, or without a resume point after two day rolls or its account's move. | `OpenLimitIssuesTest.idThatAnotherGroupHasAckedIsNotAckedAgain` |
| A start does not detect another group's `derived-*` file that was copied over its own if an earlier release wrote the manifest without digests. Retries can then trade twice. | `ForeignDerivedFileTest.startDetectsAForeignFileUnderAnEarlierReleasesManifest` |
| After `promote`, the former site can still trade at a FIX or OUCH venue until the sessions' logon credentials are replaced. | No test. [The promotion's design](promotion.md) describes a simulated run. |
| With `durability = "memory"`, two overlapping crashes stop the group until `force-join`, which can lose acked orders. | `OpenDeliveryIssuesScenarioTest.ackedOrderIsServedAfterTwoCrashesWithMemoryDurability` |
| A restore of an account's former group from before the move transfers no bust that followed it. An alarm blocks `confirm-restore`. | `OpenProcedureIssuesScenarioTest.restoredFormerGroupTransfersABustThatFollowedTheMove` |

## Limits that can be exceeded

| Fault | Test |
|---|---|
| In `per-venue`, a partitioned group keeps its allocation after a limit cut, and another group can ack an order just after a bust. | `OpenLimitIssuesTest.partitionedGroupAdmitsNothingAboveACutLimit`, `OpenLimitIssuesTest.bustCountsInEveryGroupAtOnce` |
| Correcting a date that was too early, but not past in UTC, renews the day's filled notional if `--correct-date` is omitted. | `OpenAdmissionIssuesTest.correctionOfAFutureDateWithoutTheOptionKeepsTheFilledNotional` |
| A sell that fills above its price band can exceed `max_gross_notional`. | `OpenAdmissionIssuesTest.sellThatFillsAboveTheBandStaysWithinTheGrossLimit` |
| An idle FIX standby session whose logon takes over 8 ms fetches its busts only after 100 times that duration, or a minute, so the position is wrong meanwhile. | `StandbySessionTest.spareOfADistantVenueFetchesItsBustsWithinASecond` |
| After a failover or an outage, a venue can receive more than the rate limit in one second. | `OpenLimitIssuesTest.backlogForAVenueStaysWithinTheRateLimit` |
| A FIX venue that still reads a stalled connection after the session's next logon can receive more than the throttle in that second. | `ThrottleScenarioTest.burstFromAStalledConnectionIsWithinTheSuccessorsThrottle` |
| A new primary that has followed no other since its host's reboot trusts its wall clock. One that is behind by less than the outage sends expired orders; one that is ahead, or further behind, can end requests unsent. If a voter has kept running, this is [a regression](withheld-orders.md#deadlines-across-a-takeover-in-journal-time-version-5) from 0.4.0. | `StaleRequestScenarioTest.clockOffsetWithinARebootDoesNotChangeADeadline`, `StaleRequestScenarioTest.clockOffsetOfARebootedWinnerDoesNotExtendADeadline` |

## Wrong or missing answers

| Fault | Test |
|---|---|
| With 2,000,000 replace IDs of open orders, a cancel that names an evicted one is denied, with `TARGET_ID_EVICTED`. | `OpenCommandIssuesTest.cancelFindsItsOrderByAnEvictedId` |
| By default, an acked order that cannot be sent within 3 s is canceled, and never reaches its venue. | `OpenAdmissionIssuesTest.ackedOrderIsSentAfterAnOutageOfFourSeconds` |
| After a restore, the retry of an order whose denial was lost can be acked. | `LostHistoryTest.retryOfLostDenialIsNotAcked` |
| A forward step of the primary's clock, or of its successor's just before a takeover, can end queued requests unsent. | `StaleRequestScenarioTest.forwardStepOfThePrimaryClockEndsNoRequest` |
| After a FIX Logon that is unanswered or takes a second, the first order that the venue requests again is canceled, even if the venue never had it. | `HiddenVenueCrashTest.orderThatTheVenueNeverReceivedIsResentAfterALateLogon` |
| The Java client's `close` sends queued orders after an exception outside the listener, unless `discardUnsentOrders` was called. | `DiscardTest.closeAfterAnExceptionSendsNoQueuedOrder` |
| `drop-copy` refuses an account whose only strategy `config apply` has removed, and cannot find a removed strategy in a group where no other trades the account. `audit export` has the events. | `DropCopyTest.onlyStrategyOfAnAccountIsObservedAfterItsRemoval` |
| `reconcile --group` with a CSV file reports another group's fills as `REPORT_MISSING_IN_JOURNAL` if their account moved into the group after that day's close. Omit `--group`. | `FixLogReconciliationTest.csvRowOfAnAccountThatHasArrivedAfterTheCloseIsOfAnUnknownGroup` |
| Most denials of shed orders are in no replay, and another order under a shed ID gets that denial instead of `ID_CONFLICT`. | `ShedDenialEventsTest.everyShedOrderHasASequencedDenial`, `ShedRunTest.otherOrderUnderAShedIdIsAConflict` |
| In `per-venue`, a slow transfer denies an order that fits, and the breaker can halt a strategy whose identical orders alternate between venues. | `OpenAdmissionIssuesTest.orderWithinTheSharedLimitIsAckedAfterASlowTransfer`, `OpenCommandIssuesTest.ordersThatAlternateBetweenGroupsAreNotIdentical` |
| In `per-venue`, a member group that cannot reach the home group after a bust denies reducing orders too. | `OverdraftTest.isolatedMemberAcksAReducingOrder` |
| In `per-venue`, a broken link between two groups' primaries denies the orders that need a transfer, although the standbys reach both. `status` shows no fault; `transfer-primary` ends it. | `SharedLimitScenarioTest.orderThatFitsIsAckedWhileOnlyTheLinkBetweenThePrimariesIsBroken` |
| Sells are valued too high after a band rise that is interrupted and not retried. | `OpenCommandIssuesTest.abandonedBandRiseChangesNoValuation` |
| After all three hosts have rebooted, earlier orders count against the rate limit until the primary's process has run for a second. | `CommitTest.rateWindowOfOneSecondEndsDuringARebootOfEveryHost` |
| After a FIX bust, a report that a later fill's report has overtaken can count as a contradiction. That is a venue break, and cancels the order. | `CrossedBustTest.fillThatABustAndAFillHaveOvertakenIsNoContradiction` |
| After a FIX bust or correction, an acked replace is rejected unsent, with `VENUE_QUANTITY_UNKNOWN`, until the venue's reports or its answer to an OrderStatusRequest determine the order's CumQty. | `ReplaceAfterBustTest.ackedReplaceIsSentIfNoReportHasCumQty` |
| On the day of an upgrade from 0.1.0, a conflict can pass for a retry. | `Version1FingerprintTest.symbolWithTheSameShortHashIsAConflict` |
| A FIX client's execution has a replace's native ID in OrderID, ExecID and ExecRefID if the gateway cannot link that replace at a FIX venue to its order: after a restore that has lost both, or in a bust of an order that it no longer knows. | `FixClientRestoreScenarioTest.fillOfALostOrdersLostReplaceKeepsItsExecId` |

## Outages and waits over one second

| Fault | Test |
|---|---|
| With FIX venues at 200,000 requests/s on one host, the engine has little spare capacity, so a backlog can deny orders and delay others by over one second. A freeze of the primary alone costs about 0.4 s, and 0.85 to 1.6 s if 60,000 requests were delayed on their way to the venues; 2 s with QuickFIX/J acceptors. [The stall's phases](failover-time.md#the-stalls-phases) has the runs. | `FixPeakTest.noRequestWaitsOverOneSecond`, which runs only with `RAKESTONE_TEST_PEAK=1`, since it depends on the host. [The benchmark](bugs/fix-peak-saturates-engine.md) has the figures. |
| With `sequence_reset = "logon"`, a deposed primary's Logon that a FIX venue reads after the successor has traded resets the numbers. The session's orders are canceled, and new ones get `VENUE_BREAK` until `session resync`. | `FixScenarioTest.orderIsAckedAfterADelayedReset` |
| On a saturated throttled FIX session, a queued request waits for the failover and then for its turn, which can exceed one second in total. | `ThrottledFailoverScenarioTest.queuedOrderArrivesWithinOneSecond` |
| If a FIX order ends before its replace is gap-filled, the replace is rejected only after one or two report timeouts, 2 to 4 s by default. | `LostReplaceTest.gapFilledReplaceOfAnEndedOrderIsRejectedWithinOneSecond` |
| With under two cores for each gateway, the warm-up is off by default, and the first orders after a start can wait for seconds, as with `per-venue` on one host of 8 CPUs. | `ColdClusterTest.firstRequestsWaitUnderOneSecond`, which runs only with `RAKESTONE_TEST_SMALL_HOST=1`. [The benchmark](bugs/cold-cluster-on-small-host.md) has the figures. |
| A frozen or lost host stops its FIX sessions for 3 to 5 s at a heartbeat interval of 1 s, and for 72 s at 30 s. Only new orders and a firm-wide mass cancel can use a standby session. | `FixScenarioTest.sessionResumesWithinOneSecondOfAHostsFreeze` |
| While a strategy thread's share of the 64 MiB backlog is full, a cancel waits behind its strategy's orders in the socket. | `OverloadTest.cancelOvertakesMoreOrdersThanTheBacklogHolds` |
| If every replica's disk is slow, a cancel or replace that names the ID of an unanswered replace waits for the lookup of that ID without a limit. | `RetryFilterTest.cancelThatNamesASlowReplaceWaitsUnderOneSecond` |
| If every replica's disk is slow, the requests behind a full queue of ID lookups, up to 65,536 old retries, wait without a limit. A cancel with a new ID passes them, unless it follows an old cancel's retry. | `RetryFilterTest.cancelAllWaitsUnderOneSecondBehindAFullQueueOfSlowRetries` |
| While 4,096 FIX executions await a search of the history, their session is down, and its other reports wait. Only the rest of its pool takes new orders. | `HeldExecutionOverflowTest.pausedSessionWithoutASpareAcksOrders` |
| A path that accepts TCP connections and carries nothing keeps a FIX session down for 11 s. The orders that are acked in the first 1.2 s of that silence wait as long. | `FixAdapterTest.pathThatCarriesNothingCausesAHandoverWithinOneSecond` |
| With TLS, a gateway whose clock is beyond the expiry of a peer's certificate, but not of its own, cannot connect to that peer. | `TlsCertificateTest.nodeWhoseClockIsBeyondOnlyItsPeersCertificateAcceptsIt` |
| A replay from the disk has one read in progress at a time, and the strategy's requests wait for its end. With the simulator's small pages and a latency of 3 ms, 3,600 FIX events take 1.1 s. | `BulkCancelScenarioTest.replayFromASlowDiskDelaysRequestsUnderOneSecond` |
| With one host down, a reboot of a second without `prepare-reboot` stops the group until the first returns or an operator runs `force-join`. | `RebootOutageScenarioTest.twoReplicasTradeAfterOneRebootsWhileTheThirdIsDown` |
| After two or three hosts reboot, one unreachable venue blocks all trading until `accept-journal`. | `RebootOutageScenarioTest.reachableVenueTradesAfterAllHostsRebootWhileAnotherIsUnreachable` |

## Security

| Fault | Test |
|---|---|
| A flood that sends bytes from the operator's own address can evict the handshake of a `kill`, which then needs further attempts. | `AcceptorTest.handshakeOutlastsAFloodThatSendsBytes` |

## Waits over one second that are not reproduced

At 200,000 requests/s over FIX, builds of 0.5.0 had [stalls without a fault](where-time-goes.md#release-050), and [missed the limit on separate machines](separate-machines.md). Neither has a test.

The others are from builds up to 0.3.0, at up to 200,000 requests/s. None lost or repeated an order. [Runs on a quiet host](performance-0.4.0.md#earlier-waits-on-a-quiet-host) repeated some of the cases.

- Without idle CPU time, orders waited up to 1,767 ms after all three replicas had restarted, and the primary changed five times in 5 s ([the run](promise-check.md#the-failed-run)).
- A restarting gateway's JVM delayed the primary beside it by over 2 s at a load average of 65. `demo` and `tools/promise-check` each had waits of about 2.5 s on a saturated machine.
- A cold JVM had a p99 of 1.58 s at the peak ([warm-up](warm-up.md)), and a restarted replica warms up only after it has rejoined.
- Single runs had waits of 1.9 to 6 s without an established cause ([memory bounds](memory-bounds.md), [failover time](failover-time.md), [write pacing](write-pacing.md)).
  Replicas twice stayed behind for 35 and 59 s ([promise check](promise-check.md)).
- After a stall with 600 strategies on a saturated host, `kill` took up to 7.6 s ([partitions](partial-partitions.md)).
- Before Linux 6.15, 5% [packet loss](packet-loss.md) on every host breaks the limit, unless the operator lowers `rto_min`.

## Faults without a test

- OUCH seed 2014 of `shared` has `LOST_REPORT` on commit 28f78ca6. One Replaced message lowered the order from 26 to 16 and had the state Dead. `OrderReports.applyReplaced` checks no terms then,
  so the strategy gets `CANCELED` for 26 without the reduction. No execution or reservation is wrong.
- A restore or promotion requests each FIX session's resend from message 1. After 40 s at 200,000 requests/s, a venue that kept only 64 MiB did not answer, and the restore had not finished after 150 s. One `session resync` did not end that.
- OUCH seed 1089 of `per-account` has `NO_PROGRESS` in a procedure run on commit 47ad79fd, and passes on aecb37b0. After a restore of 200 simulated seconds, every session is up and has no unanswered request,
  and the venues still fill resting orders when the wait for an idle cluster ends. The cause of the long restore is not analysed.
- A blocked path between the primary and an OUCH venue causes no handover within one second, although the simulator requires that if the venue accepts a second login. A logged-in connection ends only after
  `silence_timeout_ms`, by default 3 s, and `VenueConnector.countsAsReachable` counts the venue for over a second after its last packet. Seed 4200153 of `per-account` has `WAIT` on commit 65ff0f9d:
  both directions were blocked for 1.5 s, and an order waited 1,459 ms, until the repair. Seed 296 waited 1.5 s on 672d8f79, when only the requests were blocked; it passes on 47ad79fd. Why few seeds show this is not analysed.
- OUCH seed 4200166 of `per-venue` has `WAIT` on commit 65ff0f9d, and the check is wrong. Only the venue's reports were blocked, and the cancel arrived after 6 ms. Its IOC order had ended, so the venue's `DISCARDED` row
  names no order, and `WaitCheck` measured the 1,120 ms until the order's final event. That delay of the reports is real, and has the previous entry's cause.
- OUCH seed 4200022 of `shared` has `FALSE_DENIAL` on commit 65ff0f9d, and the check is wrong. The venue began its next session during a day roll, and the gateway read no End of Session. An order of the new day was acked 2 ms after
  a connection reset, and before the login that showed the new session. `SessionEnds.endVenueSession` then raises the [documented break](../docs/operating/ouch-venues.md#breaks), but `DenialReasons` allows `VENUE_BREAK` only at a restored venue.
  The break is safe but was unnecessary, because that order had never been written. The engine treats every open order as one that the ended session may have executed.
- The cancel of a FIX order that a bust reopens after 131,072 later ClOrdIDs lacks the tags that the bust does not echo. A venue that requires them leaves it working, with a break.
- Three FIX seeds fail with `SLOW_CANCEL`, a cancel in a flood without an answer after 400 ms: 800059 of `shared` on commit c287dda0, 4100040 of `per-venue` on 46b7cd60, and 4200151 of `shared` on 65ff0f9d and ce7db7da.
  The cancel waits 250 to 400 ms behind its strategy's orders before the gateway reads it, and can overtake only after that. `StrategyAgent.receiveFrom` polls no session while the stage's queue to the sequencer is full,
  which it was in 92 to 97% of those duty cycles, and with the simulator's small buffers a poll reads about 30 requests. In both `shared` seeds the simulator's 128 KiB backlog was also full, at 500 to 590 requests,
  although `OverloadSchedule` assumes that it holds 800. There the cancel overtook at the next poll, 69 and 111 ms after it was read. The wait is not measured with production buffer sizes.
- The applied replace of a FIX order that ended before its resync's cancel is reported as rejected if a sequence reset has discarded its confirmation.
- An opening burst of 180,000 orders or more still has 45 to 67% denied as too old on 7 CPUs, and none on 14.

## Gaps in the checks

- Random FIX seeds have no lost ledger, and their venue refuses a delayed reset. The simulator runs without TLS.
- Random FIX seeds state cutoffs, but 240 of them miss both mutations `cutoff-*`, with an unchanged run hash. Directed tests detect them, and `PositionLoadScenarioTest` covers each layout.
- The [procedure runs](../testing/simulation/README.md#procedure-runs) avoid the known issues and the restore of a group that has gained an account, have only crashes and connection resets as faults, and do not use the history checker.
- The history checker keeps the lower band and rate, omits a detached venue's orders until the next day, and skips the open notional after a position load.
  The comparison with the venues' books covers quantities and filled notional there, but no limit. It skips the filled notional after a lost ledger.
- The checkers exempt FIX arrivals for 6 s after a broken path, a power loss or a stall without the watchdog. `tools/quickfix-check` checks no wait.
- The simulator applies the one-second limit to the faults of one replica, but not to a link delay, to slow disks on a whole group, or to its random fault phase.
- The simulator's `SLOW_COMMAND` allows a second, and misses the mutation `handshakes-on-admin-thread` in 2,563 seeds. A directed test detects it.
- The first 2,563 seeds and `FencingScenarioTest.lateReconciliationOfEarlierLogonSendsNothingTwice` miss the mutation `any-reconciliation-permits-sending`. A unit test detects it.
- The random runs' FIX venue refuses a deposed primary's delayed reset, which is a known issue.
- No random run has a `force-join`, an upgrade, a diverged replica or an exhausted capacity.
- `FixAdapterTest` has no TLS case. `tools/multi-host-namespaces --promise-check` needs `--load-hosts 192.0.2.5`.
