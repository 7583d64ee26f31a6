# Multipliers and exchange rates

Fifty index futures counted as 305,012 instead of 15 million.

## Converting the price, not the amount

An order reserves its quantity times a stored valuation price, and later subtracts exactly that. So the engine converts the price of one
unit, rounded up to 0.0001, and leaves the sums alone. Converting each amount would have made partial fills leave rounding residues.
The rounding overstates a unit by less than 0.0001, which matters only for a unit that is worth a small fraction of a cent.

## A change during the day

| Option | Verdict |
|---|---|
| Only while the day is closed | Exact and simple, but a wrong multiplier could not be corrected during trading. |
| Sums for each currency, converted at each check | Every order pays for each currency, and the allocations have one unit. |
| **Revalue in steps, as for a higher band** | The mechanism existed for sells. Buys now take part, through a second factor that rises first. |

A bust does not name the rate of its fill. At the current rate it could release more than the fill added, so it uses the day's lowest.

## Where rates live

A rate is a column of the symbols file, and each symbol stores its own copy. A separate file would have needed a configuration key, a step
of the first start, and a rule for a currency without a rate.

## Checks

The checker converts with `BigDecimal`. Like its bands, its valuations are constant in a run, so the simulator draws them once.
It raises a band or a rate only temporarily, which keeps the checker's amounts lower bounds, and does not compare the final notional amounts of such a run. `ValuationTest` checks those.
