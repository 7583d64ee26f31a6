# Implied FIX requests, and the count of instructions

## Problem

With [rings](request-ring.md) and [the plain path](fix-report-runs.md), a FIX request still cost the state machine twice as much as a simulated one. The profile was flat, and timings on a
shared host varied by more than most changes gain. So the thread was single-stepped again, as in [the first count](engine-instruction-count.md), this time with the JIT compiler's inlining records,
which attribute each instruction to its source method. A trace has about 130 requests, so its mix varies by a few percent, but it does not depend on the host's load. That tool is not in the repository.

A request with its report took **10,700 instructions**, in 164 KiB of code, at about 2.7 instructions in a cycle. So the thread was not waiting for memory; it had too much to do.
Each request wrote and cleared a slot row, a sent row with a hash index, and their pages.

## Options

| Option | Assessment |
|---|---|
| The slot's and the sent row's columns in the request's row | The table of requests is sized for a cancel of every open order, so 24 more bytes would cost over 100 MB. A report that names only an order would still need an index. Not built. |
| Sent rows in pages, with a lazy index by order | It keeps two writes and two deletions. Not built. |
| No rows until anything unusual happens, and then rows for the whole session | A fill follows about every 30th report. With 60 or more requests in flight, nearly all would be stored anyway. Not built. |
| No rows until a search needs those of one order | Chosen: `ImpliedRequests`. |

An implied request's slot is its number plus an offset of its session, and it names its order's current ID. Only the time of its slot does not follow from anything, and that fits the 30 spare bits of its row, as
nanoseconds from the start of a range. A session message or half a second ends the range, and stores the few requests that are in flight.

Every search of `SentRequestTable` first stores what it may need, so the recovery rules are unchanged. A search by order scans the requests in flight, at four instructions each, and stores them all if there are over 512.
An order without an unanswered request, as for most fills, needs no scan.

A search now changes the state, although no output. So the plain and the general path no longer give equal digests, and `PlainAnswerTest` compares their outputs. The audit takes the general path, and checks no digest.

## What each step gained

Instructions for a request and its report, with 20,000 working orders and JDK 25.

| Step | FIX | Simulated |
|---|---|---|
| Before | 10,700 | About 4,900 |
| Implied requests; the plain path reads a record without decoding it | 8,200 | The same |
| No second search, copy or dispatch: see below | 6,700 | 4,800 |
| With pools, order types and scales, which were added meanwhile | 6,800 | 4,900 |

FIX costs 1.4 times the simulated protocol; the target is 1.3. The parts of the third step are read off the two traces, not built apart:

| Change | Instructions saved |
|---|---|
| The rows for an order's end are prefetched with its cancel, and answers are not parsed, unless many requests are in flight | About 900 |
| The plain path passes the request's columns on, and skips the layer's callback | About 450 |
| A cancel needs no extension row before its strategy's first bulk cancel | About 200 |
| The cursor checks the connection once for all new messages | About 170 |
| A confirmation skips the slot table above its last stored slot | About 150 |
| The venue's details are a view of the entry | About 90 |

They sum to more than the step, because the earlier trace also had replaces directly before their cancels, which the synthetic load no longer has.

| JVM option, on the second step's build | Instructions | Code |
|---|---|---|
| The gateway's options | 100% | 156 KiB |
| No limit on the inlined bytecode, and larger inlined methods | 97% | 180 KiB |
| Trap limits of 1 | 85% | 135 KiB |
| The JVM's default trap limits | 78% | 141 KiB |

The last two deoptimize at a first rare branch, and were not adopted.

## Wrong guesses and mistakes

- **"A cluster is slower than the microbenchmark because its code is not compiled yet."** The compiler works for 5 s of a run's first 12. But its log shows the order path compiled in the warm-up, and a run of 25 s was no faster at its end.
- **"An answer's rows are still cached from its request."** They are at 200,000 requests/s. At 400,000, with thousands in flight, answers took 51% of the time of applying entries, against 36% of the instructions. The first threshold, 512 pages of requests, is now 48.
- **The check of a replace's answer searches for the order's other requests, and so stored the replace after the plain path had read that it was implied.** Its row stayed, and a later replace named the ID 0. All engine tests and 60 simulated
  seeds passed; one of 400 found it. `ImpliedRequestTest` has the case.
- The synthetic venue filled orders that it had not accepted, which left requests unanswered for ever. The first traces measured the queue's path for gaps.

## What remains

| Work | Instructions |
|---|---|
| Answers, with the end of canceled orders | 2,000 |
| New orders | 1,300 |
| Assigning slots | 740 |
| Prefetching | 700 |
| Cancels and replaces | 530 |
| Copying for the venue threads | 470 |
| Fills, of which there is one for 20 requests | 460 |

A fifth of all instructions load a table's array and check it and the row. A saturated primary needs 0.27 to 0.36 ns for an instruction, against 0.13 here, probably because it shares its physical core with a spinning thread.
So a million requests a second need about 3,000 instructions, the feed of the venue threads included. No single part is large enough to give that.
