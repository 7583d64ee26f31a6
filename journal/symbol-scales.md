# Each symbol's own decimals

## The problem

Every price was an integer in units of 0.0001 and above zero, and every quantity a whole number. EURUSD, Treasury futures, fractional coins and spreads could not trade.
A plain order had to keep its time and its bytes, and released clients their meaning.

## Where the scale lives

Only the last option was built. The others were rejected without a measurement.

| Option | Problem |
|---|---|
| One finer unit for all, such as 1e-8 | Changes every stored amount and released message. A notional overflows at 92 billion. |
| A mantissa and an exponent in each amount | Wider rows and messages for every order, and no integer comparison |
| The symbol's scale, implied | A released client, or one with a stale scale, sends a price that is wrong by a power of ten. Only the band would catch that. |
| The symbol's scale, stated in each request and event | A scaled order needs its 64 bytes of instructions |

The scale's code is 0 for the default, so it fits a reserved byte of the instructions and the venue field that an order's events did not use.
A released client therefore states the default, and is denied like any other mismatch.

- **Notional** keeps four decimal places, so limits and allocations are unchanged. An order or a fill is rounded up once. Rounding one unit's value instead would count a price of 0.00001234 as 0.0001.
- **The FIX adapter** journals a report in the coarsest scale that is exact, and the engine converts it. A report need not name its symbol, so only the engine knows the scale.
- **A finer price** is rounded with a note, because the position must still change. **A finer quantity** is a venue break, because no rounding of it is safe.
- **A signed symbol** reserves the band's highest magnitude on both sides. A buy's limit bounds its price from above, and not its magnitude.
- **A change of scale** is refused while the symbol has a position row. Converting the rows was rejected: the day's events and the clients' caches would keep the old scale.

## Measurements

All are from one shared host (AMD EPYC, JDK 17 for the engine) with a load average of 14 to 52, so small differences mean nothing.

**A plain order.** `SyntheticLoad` over FIX with 100,000 working orders, in ns for each entry: the best of 12 rounds in each of 7 alternating processes.

| Commit | Median | Range |
|---|---|---|
| Before, 9c877417 | 455 | 436 to 490 |
| After, 87ebecd6 | 470 | 450 to 484 |

Four earlier pairs without huge pages gave 484 to 513 against 503 to 545. A cost of up to about 5% is not excluded.

**A price update that raises bands.** `SyntheticLoad` with five million working orders in 3,000 symbols, half of them sells; the second of two rounds in one process. The engine takes one step for each tick of 5 ms.

| Symbols | Ticks before | Ticks after | CPU before, ms | CPU after, ms | Longest step after, ms |
|---|---|---|---|---|---|
| 1 | 610 | 0 | 177 | 9 | 9 |
| 30 | 610 | 1 | 137 | 20 | 13 |
| 3,000 | 610 | 305 | 208 | 349 | 8 |

Every open order used to count against a step. Now a scan of the orders' tags selects the raised symbols, and only a changed order counts in full.
The scan still takes about 2 ns for each order, and the longest step used to be 2 to 5 ms. A list of orders for each symbol would avoid it, at the cost of two links in every plain order.

**A million new symbols,** with `symbols apply` on an idle group of three replicas and 7 CPUs, alternating:

| Release | Seconds |
|---|---|
| 0.4.0, four files | 60, 71, 64 |
| 0.5.0, one file | 23, 25, 25 |

The command downloaded every symbol to find cells that an empty one would reset, so each file took longer than the last. It now asks only for the symbols that have such a value.
About 10 s remain in the pacing of staged rows, 512 in 4 ms, which protects orders. Most of the rest is the command's 11 to 13 s of CPU.

## Wrong guesses

- Parts of 262,144 rows took up to 246 ms each to apply, and one run had a failover at the end of the first. The step also rebuilt the copy of all symbols' rules, for about 90 ms even in a small part.
  That copy is now incremental, and parts of 32,768 take 15 ms on average and 97 ms at worst.
- The engine's tests passed while `symbols apply` refused every file with decimals: the packed form of a file allows only listed entry types. `SymbolScaleClusterTest` now applies one.
