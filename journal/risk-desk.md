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

The price is that access is granted by strategy, and that acks do not state an order's terms. `audit export` has those.
