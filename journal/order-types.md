# What bounds a market or stop order

## The problem

The gateway had only limit orders. A market or stop order has no price, but working plus filled exposure must never exceed a limit,
and the gateway has no market data. A plain limit order had to keep its time, its journal bytes and its row.

## The price

Only the last two were built. The others were rejected from their worst cases, without a measurement.

| Option | Worst case |
|---|---|
| Send a true market order, and reserve the reference price plus a margin | The margin is a guess. A thin book fills above it, and the limit is broken after the fact. |
| Hold stop orders in the gateway, and send them at the trigger | It needs market data in the journal, and a stop is lost for as long as an outage lasts. |
| Let the strategy state a protection price | That is a limit order, which it can already send. |
| **Send a limit order at the band's edge** | The venue enforces the price. A stop does not fill after a jump past the band, and a remainder rests at the edge. It is the default. |
| **Send a true market order, and reserve the band's top** | A fill above the band can exceed a notional limit. The operator must allow it for the venue, and the strategy must ask for it in each order. |

The protection price becomes the order's price at admission. Reservations, replaces, self-trade prevention, restores and detached orders
therefore see a limit order, and needed no change. Only an unprotected buy needed more: it follows a rising band, as every sell does.

The price does not follow the band. That would need a replace of each stop order at each band change, which loses its time priority, uses the
throttle and can be refused.

A venue setting alone, without the flag in the order, was rejected: an order would change its meaning with the configuration of the primary that resends it.

## The bytes

The terms fit the 64 bytes of the existing instructions, so no entry, message or table changed its length. The stop price and the peg offset
share a word, and the display quantity has 48 bits. A flag, not the value 0, says that there is a stop price, because 0 is a valid price of a spread.

A replace cannot move the stop price. It would need a stop price in each pending version, and a longer replace message and entry.

## Denying what a venue cannot express

Earlier terms were acked, and then withheld at a venue that lacked them. The state machine reads no configuration, so each adapter now journals its venue's
features when it connects. The topology was the alternative, but the features of a simulated venue depend on the protocol version of its handshake.

## Fill attributes

A fill's liquidity flag, last market and commission follow its Text, after a byte that no stored Text has. The journal entry, the table of held
executions, the queues, the event pages and the wire message keep their layouts and their longest lengths, and a report without attributes keeps its bytes.
A fourth string in the venue's details would have needed a new version of the event pages, and a branch in the length of every acceptance.

The values stay the venue's text. A commission can be a rate with more decimals than any price, and each venue has its own liquidity codes.

## Extra FIX fields

The three tags of 16 characters held neither a UUID nor the parties of MiFID II. Only the last option was built.

| Option | Verdict |
|---|---|
| Longer instructions | Their table has a row for each possible order, so 256 more bytes would take 490 MiB at the default capacity, used or not. |
| Templates in the configuration, with only the values in the order | The number of parties differs between orders, and the audit trail would need the configuration of that day. |
| A message of its own before the order | Retries, shedding and overtaking all assume that a request is one message. |
| **Up to 256 bytes after the instructions, in tables that only such orders use** | The order, the two queues of waiting requests and the client's ring keep their row lengths until the first such order. |

The standard tags are an allowlist. A list of forbidden ones would have to be complete, and FIX has dozens that change what an order can fill at or in:
discretion offsets, cash quantities, security IDs, legs, allocations. A venue's own tags remain the operator's responsibility.

The state machine checks each standard group's count. A venue that takes a message for garbled requests it again, and gets the same bytes, so one bad order could stop a session.

Cancels have no extra fields. A detached or restored order is canceled after its row is gone, and a cancel that needed them would then fail.

## The cost to a plain order

Its journal entry, its row and its ack keep their bytes. `EngineBenchmark.applyBatch` with `oldOrderPercent=10` and only plain orders gave these times for each entry, in ns.
The commits alternated on three CPUs of a shared machine, at a load average of 12 to 34. The runs show no change, and cannot resolve one below about 20%.
An order with a type or extra fields was not measured, and neither was the FIX encoder.

| Change | Before | After |
|---|---|---|
| Order types (c7350e5b) | 342, 369, 399 | 321, 313, 403 |
| Extra fields (53f8d430) | 330, 317, 436 | 339, 323, 358 |

## What went wrong

- The checker first took the protection price when it read the ack. It can read a ledger ahead of the events, so 17 of 40 seeds failed with a false mismatch.
- An order with extra fields did not fit the smallest block of a strategy's backlog, which the simulator uses. The first version let it wait in the socket, and a cancel then waited behind it
  for over 400 ms (seed 2). The smallest block now has 512 bytes.
- A venue restates a pegged order whenever the quote moves. The existing rule would have lowered the order's price at the first restatement,
  and raised a venue break when it moved back.
- Self-trade prevention left out every order that is not `DAY`. That is wrong for an auction, and for an `IOC` that waits for its trigger.
- An ack stored its time in force in two bits, so `AT_THE_CLOSE` would have reached a drop copy as `DAY`.
