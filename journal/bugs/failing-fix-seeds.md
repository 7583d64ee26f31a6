# Failing FIX seeds

**Found by:** 5,000 fresh simulator seeds each of `shared` and `per-account` with FIX venues, at commit 1b0e91f0. Seven failed.
They, and seed 53117, are reproduced with `bin/rakestone simulate --seed N --venue-protocol fix --layout LAYOUT` at commit df62cb3f, which is release 0.4.0.

Five of them were expected failures in `OpenSeedsTest`. They began to pass when changes to the code changed their runs, although no fault was fixed.
That test now keeps them as ordinary runs, and each cause has a test without a seed.

| Seeds | Check | Cause | State | Test |
|---|---|---|---|---|
| `shared` 301421 | `NOTIONAL_MISMATCH` | [A passed correction](#a-passed-correction) | Fixed for this seed's case; a narrower one is open | `PassedCorrectionTest` |
| `per-account` 305497 | `EXPOSURE_MISMATCH` | [A load marks its whole group](#a-load-marks-its-whole-group) | Open | `DoubtfulPositionTest.bustOfAPositionThatNoLoadHasIsNotInDoubt` |
| `shared` 302179; `per-account` 306945 and 306979 | `NO_PROGRESS` | [A refusal before the roll](#a-refusal-before-the-roll) | Fixed | `SequencedSessionTest.cancelThatWasRefusedBeforeTheRollIsRepeatedBeforeAnyBreak` |
| `shared` 304277 and 304433 | `NO_PROGRESS` | [One page per read](#one-page-per-read) | Fixed: a read covers up to four pages | `BulkCancelScenarioTest.replayAfterACancelAllAtAFixVenueDelivers1200EventsPerSecond` |
| `per-account` 53117 | `WAIT` | A gap-filled replace of an ended order | Open | `LostReplaceTest` |

## A passed correction

The lost history had the wrong date 20300726, its correction 20300108, and a roll to 20300109. BRAVO replayed faster, and had no order on 20300108.
So the restore took 20300109 for the correction. The excess of 23,599.99 is the wrong date's 236 net shares at about 100.
The direct test showed a second effect, which the simulator does not check: those fills stayed out of the opening position, so a load gave 231 instead of 121.

**Fix** (`LostDays.inspectOrder`): if a session replays an order of the wrong date and then one of a day before the current one, that day is the correction.
The wrong date's fills leave the filled notional and join the opening positions. The operator can still repeat a correction of that day.

**Still open:** if that session has no order of the wrong date, no report shows which of the two dates came first. The venues' TransactTimes could decide it,
but an error would lower the filled notional, so the engine keeps the higher amount.

## A load marks its whole group

`positions set` named only a position of group 1, which refused it. Group 2 accepted its part, without a row, and so raised `LAST_LOADED_DAY`.
A late fill of 92 in group 2 was then reserved, although no load had its position. The checker's bound of 0 is right. In other runs it is too loose,
because any recorded load excuses every account and symbol. The command's dry run would have refused this set, but an accepted one has the same effect.

A fix needs the day of the last load for each position, also for a flat one, which has no row. It was not attempted. The present error only reserves too much.

## A refusal before the roll

The venue refused a detached order's cancel without proving its end, while the order's day was the current one. The day rolled before the report timeout.
At that timeout the gateway repeated the cancel, and in the same entry raised the break that is meant for a venue that refuses an earlier day's cancels.
The answer proved the end 3 to 5 ms later, but the break remained. The simulator's operator was right not to resync.

**Fix:** such a refusal raises no break. The repeated cancel does, if it is refused too. The exposure stays reserved meanwhile.

## One page per read

`EventStream` read one page, and started the next read after sending it. The simulator's pages of 256 bytes hold few events with a FIX venue's details.

| Venue | Page | Disk latency | Step | Events | Simulated replay time |
|---|---|---|---|---|---|
| Simulated | 256 B | 3 ms | 0.67 ms | 18,000 | 4.6 s |
| FIX | 256 B | 0 | 0.67 ms | 18,000 | 4.8 s |
| FIX | 256 B | 3 ms | 0.67 ms | 18,000 | 14.1 s |
| FIX | 256 B | 3 ms | 1 ms, 40% skipped | 3,600 | 4.8 s |
| FIX | 4,096 B, as in production | 3 ms | 1 ms, 40% skipped | 3,600 | 0.9 s |

So the replay does not stall, and the simulator's page size causes most of the time. The limit of 15 s is unchanged.

Seed 304277 then failed again, with 3 to 9 events in each read, where the send space held 35. A read now covers up to four pages, and the scenario with
3,600 events takes 1.1 s instead of over 3 s. More pages would delay the history thread's ID lookups further.

The simulator charges one latency for the whole read, so it overstates the gain for pages that are not cached: a real disk serves them one after another,
and only the round trips between the threads are saved. The gain on a real disk is not measured.

## Fresh seeds

At commit 77ca8146, 27 of 2,400 seeds failed, 20 of them with `REPORT_ORDER`. They started at 700000 in `shared`, and at 710000 in `per-account`.

| Seeds | Check | Cause | State |
|---|---|---|---|
| `shared` 700159, 700215, 700259 and others | `REPORT_ORDER` | All are runs with `executions import`. In these three, the event that comes too early is an imported fill. An import books rows in any order, and ahead of a cut-off session's reports. The checker required ledger order, which the promises do not. | [The checker](../execution-ledger.md) exempts imported events |
| `shared` 700224 and 701118 | `WAIT` | With `send_order_id`, the cancel of a gap-filled order awaited an OrderID, and blocked the session until the timer's TestRequest, a second later. | Fixed: a TestRequest follows the gap fill. `VenueOrderIdTest.gapFilledOrderDelaysLaterRequestsOnlyForARoundTrip` |
| `shared` 701037 | `NO_PROGRESS` | A refusal before the roll | Fixed |
| `per-account` 710384 | `INVALID_SEQUENCE` | After a cold start and a scheduled reset, a lost primary's delayed Logon consumed number 1. The venue then seemed ahead of the journal. Version 4 has the same rule, but had no such run. | Fixed: number 1 is always a Logon, so it shows no lost request. `SequencedSessionTest.delayedLogonAfterAScheduledResetAndAColdStartShowsNoLostHistory` |
| `shared` 700358 | `WAIT` | An ack took 1,006 ms across the handover of a primary with a slow network. | Probably fixed with [the replay that never caught up](../slow-primary.md#a-replay-that-never-caught-up), but not rerun |
| `shared` 701529 | `WAIT` | A request waited 1,008 ms behind gap fills, on a session with `send_order_id`. | Probably fixed with 700224, but not rerun |
| `per-account` 710049 | A refused move | The venue's corrections put the position in doubt again before each of the simulated operator's ten attempts. The refusal is intended. | The operator is unchanged |

The fixed seeds pass on that commit with only the fixes applied.
