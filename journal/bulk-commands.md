# Large commands in bounded steps

## The problem

Every admin command was one engine step. With a cluster on two cores, a limits file of 18,000 overrides caused a takeover, and one of
180,000 stalled the group for 5 s. `CommandBenchmark` then showed that most other commands also passed the 75 ms failure timeout at
their largest size.

The table has the longest step in ms of thread CPU time, over three runs. Each command runs once, so its code is cold, as in a gateway.
The JVM was told that it has two cores, and ran on eight vCPUs shared with builds. Contention changed single results by a factor of two.
"Before" alternated with "first version"; "final" ran ten minutes later. `config apply` did not change, so its row shows the noise.

| Command, with one million working orders | Before | First version | Final |
|---|---|---|---|
| `limits apply`, 261,544 new overrides | 2,149 to 2,746 | 9 to 13 | 6 to 8 |
| The same, all changed | 1,556 to 1,743 | 5 | 3 to 4 |
| The same, `--dry-run` | 1,449 to 1,836 | 2 | 1 |
| The same, all removed | 760 to 945 | 26 to 31 | 3 to 5 |
| `positions load`, 262,144 rows | 644 to 1,429 | 32 to 36 | 15 to 19 |
| `symbols apply`, 30,000 rows | 45 to 83 | 7 to 23 | 7 to 10 |
| The same, every band raised | 220 to 470 | 15 to 28 | 13 to 15 |
| `limits show` (now its first page) | 87 to 124 | 4 to 5 | 3 to 4 |
| `exposure --positions` (now its first page) | 38 to 59 | 8 to 9 | 5 to 6 |
| `kill` of one venue, then of the firm | 55 to 123 | 12 to 14 | 9 to 12 |
| The query with which `kill` waits | 33 to 63 | 11 to 12 | 6 to 7 |
| A state image of all the orders | 154 to 266 | 28 to 36 | 15 to 20 |
| `config apply`, 600 strategies | 8 to 15 | 5 to 18 | 6 to 7 |

## The design

Steps are bounded by row counts and driven by journal entries, never by time, so replicas stay identical and a snapshot can fall anywhere.

- **Files take three passes.** A row is validated and compared when its entry arrives. `StagePrepareEntry` entries follow and, if every
  row is valid, add the names and empty positions. The command's entry writes the values. The primary journals 512 entries per 4 ms.
  A command that is lost between its preparation and its entry, and never retried, leaves untradable names and empty positions behind.
- **Overrides are double buffered**, in two sparse sets, and the last step switches them. An order for a position with an override reads
  one more row; that cost was not measured.
- **Kills and over-limit reviews continue at ticks.** The first step is part of the command, so small cases are unchanged.
  100,000 cancels were confirmed in 121 to 179 ms at 5,000 requests/s, against 80 to 137 ms at 200,000 requests/s for the single step.
- **A band rises after its revaluation.** If one step does not revalue every sell, the command is incomplete, and the client's retry
  applies it. If no retry comes, those sells stay valued at the higher price.
- **Queries have pages** of 1,024 rows, and a reply lists 1,024 changes. In exchange, a large answer is not from one journal index.

## Rejected without a measurement

| Option | Why not |
|---|---|
| Add names and positions during validation | A dry run or a refused file would use up capacity. |
| Raise the band first and revalue afterwards | Orders would meanwhile be checked against too low a gross notional. |
| Overrides in their own hash table | Every order would need another lookup, and clearing the old table is linear work again. |

## Wrong guesses

- **A tight loop would be enough for the revaluation.** One allocation-free pass still took 73 ms, against 426 before.
- **The engine was the only cause.** With the engine fixed, 180,000 rows of JSON still cost the admin thread 0.46 s of CPU time, and a
  kill had to wait for the parsing. The live rows caused collections of 46 and 55 ms, one with an evacuation failure. The CLI now sends
  compressed entries, which the gateway inflates as it journals them. Each replica then had one young collection in a run with four files.
- **Allocation-free means fast.** A loop that runs once a day is interpreted at first. Calling the position loop's body during preparation,
  with no effect, took that step from 26, 16 and 24 ms to 10, 14 and 17 ms in alternating runs.
- **An account is a small unit of work.** In `per-venue`, cutting 3,000 overrides of one account sent its messages in one step of
  101 ms. Counting messages against the step's budget gave 25 ms (one run each).

## Cancel-all and shared accounts

`EntryWorkBenchmark` gives the longest entry in ms of CPU time, in compiled code on JDK 17 and a shared 32-core machine. There are a million
orders, or 30,000 symbols in one shared account. Each column is one run.

| Operation | 0.1.0 | Now |
|---|---|---|
| Cancel-all | 28 | 0.2 |
| Cut of every override | 158 | 1.7 |
| Then a change of the order rate | 30 | 1.8 |
| Then a cut of the default position limit | 23 | 10 |
| Then a raise of it | 72 | 1.8 |
| The open orders of the firm | 1.6 | 0.2 |

- **In version 2, a cancel-all holds its strategy's later requests** until its last step. Marking orders with a generation would avoid the wait, but a new
  order would then overtake the cancels, and could trade with the strategy's own old quote. Waiting in the strategy stage instead would cost every
  small cancel-all a commit. On a local cluster, the order after a cancel-all of a million waited 1.9 s.
- **A shared account's symbols are reviewed in steps,** and so are the deficits that the home group polls.
- **Each scope's open orders are counted** as they start and end. The scan took only 1 ms when compiled, but 14 ms on its first use.

Wrong guesses about the cut of every override: reviewing the symbols in steps left 131 to 156 ms, and a limit on the exclusions of equal shares
left 145 ms. Stack samples then showed the poll, which scanned every symbol of a base row whose deficit had already ended. The limit on
exclusions stayed, for the raise of a default; its gain was not measured alone. Keeping the rate window's cursors in local variables gained little.

## Requests behind a bulk cancel

A cancel-all of a million orders held its strategy's requests until they were too old. A kill queued 1,600,000 cancels a second, twice what
the group could carry, so every other strategy waited behind them.

- **A bulk cancel has a number,** and an order that becomes cancelable meanwhile stores the next one in its extension. The price is the one that
  version 2 avoided: a new order can pass the cancel of an old quote. The first 4,096 cancels are still queued at once.
  A few spare bits of the order's row would wrap, and one flag cannot separate the orders before a second cancel-all from those after it.
- **A cancel costs 16 times as much of its step** while its session has 2,048 unanswered requests. A fixed window would let other strategies'
  traffic, or one frozen venue, stop a kill. Skipping a full session's orders would scan them again at each tick. Neither was built.

A million orders on four venues, beside 60 strategies at 50,000 requests/s. One order-path thread, 12 cores of a shared machine, every run:

| | Longest wait of the others, ms | Of the owner, ms | `ORDER_TOO_OLD` | Last `CANCELED`, s after second 12 |
|---|---|---|---|---|
| Cancel-all, before | 41 | 1,810 | 654 | 1.80 |
| Numbered, paced from 4,096 | 20 | 13 | 0 | 1.26 |
| Kill, before | 925, 778, 851 | 313, 172, 274 | 0 | 1.50, 1.20, 1.31 |
| Paced from 4,096 | 403 | 55 | 0 | 1.32 |
| **Paced from 2,048** | 45, 48 | 35, 37 | 0 | 1.33, 1.37 |
| Direct cancel of one venue, before | 56 | 50 | 0 | 0.60 |
| Limit cut, before | 24 | 23 | 0 | |

## What is still one step

- The end of a deficit of a default position limit, and a member's release of that limit, scan the account's symbols. Each symbol must be
  frozen or retained before the base row changes.
- The expiry of the rate window after a pause: 1.4 ms for 200,000 admissions.
- `day open`: 2.7 ms for 30,000 positions. No order is admitted at that time.

These entries at the usual size and at ten times that, in ms of CPU time, from one run of `EntryWorkBenchmark` each on a busy machine:

| Operation | 50,000 orders, 3,000 symbols | 500,000 orders, 30,000 symbols |
|---|---|---|
| `day open` | 1.1 | 1.9 |
| Cut of a shared default position limit | 1.4 | 5.7 |
| `session detach` | 4.7 | 47 |

`session detach` is linear in the session's open orders, and would pass the 75 ms failure timeout at about 800,000. It runs only after
`day close`, so no order waits for it. Steps would need a session state between closing and detached, in which the venue may reconnect.

## Quoting during a cancel-all

A new order was held until the last cancel of its strategy's cancel-all, if its account had any working quantity on the other side. After a cancel-all of 500,000 two-sided
quotes on one FIX session, 13,519 of the next 28,000 orders were denied as too old, although none crossed an old quote.

| Option | Assessment |
|---|---|
| The best working price in each position row | Every plain order would write it, and an order that does cross would still wait for the last cancel. |
| Cancel the other side of the order's position first, at any price | No search by price, but a requote of every symbol then needs all cancels first. |
| An index of the covered orders by position, built at the first new order | No wait, but one entry would visit every order, and it needs 4 bytes for each order row. |
| **One search of the strategy's orders for all held requests, which cancels those that they cross** | Built, as `CrossingOrders`. A step visits 65,536 orders. A request waits for the running search and its own. |

The same run then denied nothing, and its longest wait was 164 ms. That was one run, on 7 quiet CPUs.

A replace is now held too. An order that passed used to have no covered order on the other side, and now it may be moved across one.

## Many bulk cancels at once

A tick served one strategy, so the cancel-on-disconnect of 600 strategies with 100 orders each took 3.4 s. A tick now continues with the next strategy until one needs a further step, and one run on a quieter host took 265 ms.
Each logon and disconnection also scanned all strategies for the earliest grace period. The stored time is now only a lower bound, at the price of one needless tick.
