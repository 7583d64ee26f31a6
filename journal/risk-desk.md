# Denial causes, the price feed and the drop copy

## The cause of an invalid order

`--price 125` gave `INVALID_ORDER limit=1100000 requested=1250000`. New reason codes would have been simplest, but a released strategy that
tests for `INVALID_ORDER` would have seen an unknown reason. So the reason stays, prices are marked as notional, and the used amount tells the causes apart.
The first version described a price denial of version 2 as a quantity off the lot, because both have the same amounts. That cause now has its own used amount.

## Reference prices

A feed could have sent `ApplySymbols`. It would have had to know every tick size and band width, overwritten an operator's change of them, copied
the name tables in each update, and displaced the 4,096 remembered commands within 70 minutes. `SetReferencePrices` shares the staging and the
revaluation of sells, and does none of that. `symbols feed` keeps one unsent price for each symbol.

Valuing sells above the band's top would make revaluations rarer. It was not built, because it changes what a sell reserves.

## Drop copy

| Option | Result |
|---|---|
| An event sequence for each account | Not built. Every event would be stored twice. |
| Send the journal to a reader that replays it | Not built. The reader would see every account. |
| A read-only key for each strategy | Chosen. Observers already follow failovers and replay the day; they only lacked a key that cannot trade. |

The price is that access is granted by strategy. [order-terms.md](order-terms.md#terms-in-acks) describes how its events get their orders.

A denial's three stored words hold its amounts, and an ack's hold its terms. The order of a denial, or the tags of an ack, would therefore widen every event record on
the order path, so only `audit export` has them. Observers with a trading key get no terms: version 2 refuses the logon flag that asks for them, and `events` must work during an upgrade.

## Latency

`tools/risk-benchmarks` on an otherwise idle machine with 32 cores: 200,000 requests/s for 6 s, three alternating rounds. The feed moves all 3,000 symbols
ten times a second. The figures are µs to the venue.

| Scenario | p50 | p99 | Longest |
|---|---|---|---|
| `plain`, before acks had terms | 627, 560, 468 | 3,392, 1,645, 1,250 | 11,379, 9,843, 10,650 |
| `plain` | 762, 466, 488 | 4,211, 995, 1,249 | 11,046, 8,653, 5,968 |
| `feed` | 592, 486, 530 | 3,894, 3,102, 2,754 | 13,274, 12,262, 10,042 |
| `checks` | 616, 448, 480 | **28,672**, 1,894, **15,462** | 105,882, 11,379, 62,413 |
| `checks-feed` | 570, 496, 543 | **57,549**, **70,758**, **24,077** | 142,746, 157,286, 78,336 |

In the first round the virtual CPUs waited for the host for 12 and 23 s, against under 2 s later. Neither the feed nor the checks move the median. The feed
adds about 2 ms to p99. Its runs report `EXPOSURE_MISMATCH` and no other violation, because the checker assumes constant bands.

The checks' tail is not explained. They were enabled about 1 s before the load, and in `checks-feed` 0.3 s after its start. The JIT warm-up had no optional limit,
so cold code is the likely cause; the growth of the tables of self-trade prevention is another. The warm-up now has an account with each of the two, and price
updates revalue positions in steps. These runs precede both changes, and were not repeated.
