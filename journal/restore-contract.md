# A restore infers nothing

## Problem

Version 4 rebuilt a lost history from the venues' reports. It chose the trading day from the order of those reports and the venues' clocks, followed lost FIX orders through their replaces
in order to cancel them, and guessed which executions a sequence reset had renumbered. Each rule had exceptions: 16 known issues, of which five lost an execution or left an order working.
No report shows a correction of a date, a sequence reset, or an order whose reports that reset discarded, so no further rule could have closed them.

## The contract

| Unknown | Source | The state machine's check |
|---|---|---|
| The trading days | The operator repeats each opening. | A report of an unopened date stays unread. `confirm-restore` must name the current date. |
| The working orders at a FIX venue | The venue cancels all, and the operator records that. | No statement is accepted as of an earlier time. |
| The executions | The replay, and then the venue's statement | The statement must have each fill that the replay has booked. |
| Halts, kills and limit cuts | The operator | None is possible. The command line requires `--commands-repeated`, and compares the halts and limits with the other groups'. |

A simulated venue cancels every order at the reset's logon and replays every report, so it needs neither the confirmation nor the statement. Every venue with a `SessionLayer` needs both. An OUCH execution names neither its day nor its order's terms, so the replay books no lost order's, and the statement books them all.

## Options

Decided by reasoning; only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Reports of a lost day before its opening | The session pauses at the first one. A restore within one day, as after a promotion, never pauses. | Booking them as late executions: the day's events and audit would lack its fills, and a load would erase them. Connecting no session before the operator's command: a cold start finds its loss in the middle of a replay, so it needs the pause anyway, and the cancels would wait. |
| How a pause ends | The venue stage stops the adapter, and then journals a `SessionResumeEntry` through the adapter's own queue. | Ending it at the opening: the old connection's `SessionResetEntry` can be journaled later, and would end the replay without its fills. |
| Naming only the last date | Every lost opening is repeated. | **The first plan** treated an unknown earlier date as ended. But after a mistyped later date, the corrected one is earlier too, and could then never be opened. |
| A wrong opening | The operator restores again. | Reopening a lost day: its fills are in the first opening's events. |
| Whether the replay stays | It does. An import books at most 32,768 missing executions, and a day can have millions. | The statement alone |
| A FIX mass cancel as proof | It is sent, and proves nothing: its report is optional. | |
| A firm-wide halt that outlasts the confirmation | An option, whose refusal says what would lapse | `resume --firm` goes to every group, and would end a kill in a healthy one. |

## Identifying an execution without its order

The ledger finds an execution through its order's ack, which also links the order's IDs. A lost order has none, and the report and the statement may name it by different ClOrdIDs. So on a restored day each
execution is also indexed by its venue and execution ID. Under another ClOrdID, an event is the row's execution only if the symbol, side, quantity and price are equal too.
If a venue reuses IDs so that two rows match one event, the second is rejected.

An ordinary import refuses new rows that would overfill their order, which is what stops a statement with other IDs than the ExecIDs from doubling every fill. A lost order has no known quantity. Instead the group
counts the fills that it has booked since the restore, the client counts the rows that match them, and nothing is booked unless the statement has them all. That also refuses an empty file.
The same holds for an order of the backup, whose quantity a lost replace may have raised. While the restore has booked no fill of that venue and day, a completely filled order keeps its bound, since the count then proves nothing.

The lookup reads an order's own day and the current one. A row of a lost order is therefore accepted only while no other day can have its events. Version 4's events have no index, and are scanned for each such row.

That count misses the backup's own fills, so a statement with other IDs doubled them if no order in it was completely filled. Counting those too would need a counter on every fill, which a backup of
version 4 lacks. Instead the lookup says whether an order has a fill from before the restore, and such an order's new rows are rejected unless the file also has one of its booked executions.

## Two restores around one move

A former group repeats its transferred busts to a restored holder. If it has itself been restored from before the move, it has booked them as its own and erased them with the account, and the holder's restore lacked them silently.

| Option | Assessment |
|---|---|
| The restored former group rebuilds its list of transfers | It cannot tell which busts preceded the move. |
| `--confirm-account` whenever a former group has ever been restored | It would be needed for ever, also for later backups. |
| The former group's restore raises the account's [move count](bugs/restore-omits-round-trip.md) in both groups | Chosen. The holder's earlier backups then look outdated to the existing check, and no format changes. |

The count rises when the restored group gives the account up, and again at its confirmation, for a bust that no venue has replayed. It must not rise earlier while a gap in the counts marks recovered busts as doubtful.
The price is a refusal although the list may be complete.

## Results

The engine lost 1,080 lines of inference, and gained 830 for the pause, the confirmations and the import of lost orders. Fifteen of the sixteen known issues are gone: most now wait for an input of the operator.

| Found by | Fault |
|---|---|
| A directed test | Yesterday's date, opened today in a restore, passed for a wrong one, so today's opening continued its filled notional. |
| The procedure runs, once they restored across a sequence reset | A session's correction missed the imported fill of a lost order, because it states other terms. |
| The same, with scales | The revaluation multiplied each fill's rounding. |
| The same, with OUCH | A bust of a lost order's imported fill was a break, and one after the statement's cutoff could be cleared with the replay's alarm. |

## Not covered

- A group that was added and removed since the backup shows only in another group, or in the [key directory](bugs/restore-omits-round-trip.md) of the host that removed it.
- A lost order without a fill, whose reports a reset has discarded, fences no ID. Its retry reaches the venue again, and trades once.
- A lost FIX order works until the mass cancel or the operator ends it. Version 4 canceled those that it saw within a second of the replay.
- The count proves that the statement has the replayed fills, and not that it has the others.
