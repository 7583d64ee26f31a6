# Self-trade prevention

Two strategies of one account traded with each other.

The gateway denies the incoming order. Canceling the resting one instead would have had to hold the new order until the venue answered,
because a cancel can lose to it or be rejected. One account's orders for a venue are always in one group and one session, so every
layout enforces it alike. It is a mode, because an account with both sides of a quote must then wait for a replace or cancel to be
confirmed before it crosses the old price.

## Finding the best price

| Option | Verdict |
|---|---|
| Scanning a list of the position's orders | Linear in the orders of a busy symbol, for every order. |
| Storing only the best price of each side | Its order's end needs the next best. |
| A heap that is derived from the orders | A sell's lowest pending price is not kept anywhere, so a replica that loads a snapshot could compute another. |
| **Pairing heaps in a replicated table** | Three links for each order, no allocation, and a constant-time insert. |

An account without the mode has no rows. The tables are preallocated, because each growth rebuilt an index on the order path, and the heap estimate counted them as full anyway.
A book's key has the venue instead of the session, so the prefetcher can compute it from an entry, without the routes.
Setting the mode inserts the account's open orders in one entry.

## Checks

The checker keeps its own sorted books from the events. `RiskPropertyTest` compares each outcome with a scan of all versions of all orders.
