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

`tools/risk-benchmarks` on an otherwise idle machine with 32 cores: 200,000 requests/s for 6 s, three alternating rounds. The feed offers new prices for all 3,000 symbols
ten times a second; by the count of entries, about four updates a second complete. The figures are µs to the venue.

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
updates revalue positions in steps. These runs precede both changes.

### After the warm-up

Those two changes were not enough. The warm-up still had no price update, and no limit of a strategy or of the firm. An update's loops over 3,000 symbols run
only a few times a second, so the JIT compiler reaches them late. A profile also had 29% of the time for applying entries in self-trade prevention.

| Change | Its own effect, in the engine alone with 60,000 working orders, in single runs on a busy machine | Kept |
|---|---|---|
| The warm-up applies 700 price updates with every optional limit | Not measured alone | Yes |
| The self-trade books are prefetched and preallocated | The mode adds 112 instead of 152 ns to an entry of about 300 | Yes |
| An update reads its staged columns in place, and skips positions without quantity | Its last step with an open notional limit: 926 instead of 1,331 µs, together with the next row. No gain without that limit. | Yes |
| Revaluation steps of an eighth of the size | A step takes 68 to 97 instead of 187 to 331 µs, but an update needs 32 to 64 ticks of 5 ms instead of 7 to 20 | No |

**Wrong guess: the steps were too long.** Once compiled, an update's steps take 0.2 to 0.7 ms, mostly in cache misses. Those above 0.4 ms are under 1% of the time.

Three alternating rounds of 7 s, on a machine that ran nothing else. The new build also has other changes.

| Scenario | Build | p50 | p99 | p99.9 | Steal in the run, ms |
|---|---|---|---|---|---|
| `plain` | 8d141e1c | 496, 565, 465 | 2,082, 4,179, 893 | 4,150, 9,344, 3,482 | 380, 2,280, 30 |
| | 0425711c | 550, 458, 532 | 2,238, 902, 976 | 4,298, 2,626, 4,064 | 850, 20, 60 |
| `feed` | 8d141e1c | 496, 479, 483 | 3,232, 1,814, 2,253 | 8,403, 5,734, 6,611 | 50, 40, 30 |
| | 0425711c | 558, 468, 559 | **1,029, 1,100, 1,467** | 3,814, 3,088, 4,051 | 30, 40, 220 |
| `checks-feed` | 8d141e1c | 599, 566, 474 | 10,080, 15,206, 7,117 | 19,571, 47,232, 23,974 | 540, 90, 20 |
| | 0425711c | 576, 483, 597 | **2,018, 1,018, 2,426** | 4,246, 2,480, 10,464 | 480, 30, 410 |

In the new build's quiet second round, the feed added 0.2 ms to p99, and the feed with every limit 0.1 ms. Its other two `checks-feed` runs had more steal, and their eight
limit commands ended 0.2 and 0.4 s after the load had begun. The old build's ended up to 1.0 s after it. Those two causes were not separated.
