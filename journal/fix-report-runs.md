# FIX reports in runs, and the plain path

## Problem

At 200,000 requests/s over FIX, the engine thread of release 0.4.0 was saturated. Each report was an entry of about 160 bytes, and the state machine
matched it to its request through several hash tables. The simulated protocol needs neither: its reports come [in runs](report-runs.md), and name their request by number.

Nearly every FIX report confirms the session's oldest unanswered request, exactly as it was sent. The rules for contradictions, restores and lost requests are for the rest.

## Options for the entry

| Option | Bytes for a report | Result |
|---|---|---|
| One `InboundReportEntry` each | About 160 | Stays for executions, reports with PossResend and reports with a reject code. Resent reports [have runs of their own](failover-time.md#the-stalls-phases). |
| The adapter matches the report, and journals only its request's number | About 35, estimated | Not built. The adapter's view is older than the state machine's. If the request has ended by the time that the entry is applied, the record cannot be expanded, and the venue's words are lost. |
| A stateless record with trimmed values (`AnswerRunFormat`) | About 50 | Chosen. It decodes to the same `InboundMessage`, so the format decides nothing, and the audit trail loses nothing. |

Over half of a record is the venue's OrderID, ExecID and TransactTime, which the events need.

## The plain path

`PlainAnswers` compares a report with the session's next request, which it finds by number. If anything differs, it changes nothing, and `SequencedReports` gets the report.
So it is only a shortcut, and must give the same events. `PlainAnswerTest` and the [oracle](engine-freeze.md) check that.
In a review, 143,930 mutated reports gave equal digests and events on both paths.

## What each step gained

`StateMachineBenchmark`'s FIX load, with a million working orders, on a busy Xeon. Cells are the range of the iterations of one process, in ns for each event; a request has two events.
The steps are cumulative. The first two were [the rings](request-ring.md), which were measured only together.

| Step | ns | Journal bytes for each entry |
|---|---|---|
| Before, with the rules already folded | 1,331 to 1,656, with a profiler | 101 |
| Request ring and identity ring | 798 to 1,081 | 101 |
| Runs | 732 to 906, with a profiler | 56 |
| Plain path | 693 to 802, with a profiler | 56 |
| The simulated protocol | 306 to 413 | |

FIX went from 3.7 times the simulated protocol's cost to about twice. The target is 1.3. The runs and the plain path gain less than the noise of these measurements each.

## Wrong guesses

- **"A usual report has no Text."** The first format left out Text, and the microbenchmark's reports had none. The test venue gives each cancel one, as many real venues do.
  On real processes, 31 million requests became 55 million entries, and each such report also ended the open run. With Text in the record, they become 43 to 45 million. Why the runs are still so short was not examined.
- **"The warm-up covers FIX, so it covers the plain path."** Its venue sent no CumQty, so every report failed the first comparison. With `PerMethodTrapLimit=0`, the JIT compiler never revisits
  a branch that was cold. A microbenchmark cannot show this. The fix gained less than expected, and no more than the [noise of single runs](where-time-goes.md#the-warm-up-and-the-jit-compiler).

## What remains

A FIX request still wrote four rows more than a simulated one: its slot, its sent request with a hash index, an identity for a cancel or replace, and a cancel's reason in the order's extension.
[Implied requests](implied-requests.md) have removed all but the identity.
