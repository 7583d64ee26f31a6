# Position rows of ended orders

## The problem

An order adds the row of its (account, symbol) pair, and the row stayed for the day. Sixty strategies placed and canceled orders in 10,000 accounts and 3,000 symbols, at
100,000 requests/s, with no fill and under 200 open orders. After 20 s nearly every order was denied: 516,392 in a run of 30 s, while `status` said `TRADING`.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Delete a row with its last order | A strategy that quotes and cancels would insert and delete a row for most orders, and an account's list would need a second link. |
| Delete unused rows at ticks | The primary would journal ticks for as long as the table is nearly full, also when it is idle. |
| Count the references to a row | Limits, staged files, detached orders and positions in doubt all store row numbers, and each would have to release its own. |
| **An order that needs a row deletes unused ones, from 13/16 of the capacity** | Below that, and for an order whose row exists, it costs one comparison. |

The same run then had no denial.

## Why a deleted row has no reference

- A row is reclaimable only if an order added it. Every other user gets its row from `findOrAddPosition`, which keeps it for the day. So do the rows of an upgraded state.
- An open order always reserves some quantity, so its row is not empty. An ended order's row number is stale, and nothing reads it.
- The cursor of a limit review is replicated, so its row is skipped. That of a state image is not, so it is advanced instead. A query's page keeps the row at which the next page starts.

A step visits up to 32 rows, and stops after two deletions. If the pass meets only rows that are in use, the table grows by at most 13/16 / 32 of its capacity, and denials start 1/16 above.

## What remains

- The rows of an account that spans groups stay for the day.
- A strategy's count of added rows, which decides who gets the last eighth, does not fall when a row is deleted. The row has no 16 free bits for the strategy's ID.
- The alarm `LOW_CAPACITY` counts unused rows too, until an order needs one.
