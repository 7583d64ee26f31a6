# The Java client's `close` sent queued orders after an exception

**Found** by an independent review of the documents. A strategy that failed between two legs of a trade still sent the first. Fixed only for an exception of the listener.

**Cause.** `close()` sends the queued requests, and try-with-resources does not tell it of an exception. Python's `with` does, and both Python clients discard the orders.

**Fix.** The client sees an exception that passes through its poll. Unless the strategy then polls or queues another order, `close()` discards the unsent orders and logs a warning.

**Test.** `CloseTest.closeDiscardsTheOrderOfAFailedListenerUnlessTheStrategyHasContinued`.

## Why no rule covers the rest

A block that queues an order and ends, and one that queues it and throws, make the same two calls: `submitOrder` and `close`. The manual tells the first that its order is sent.
Discarding in both cases would drop the last order of every such program, where sending delivers an order that the strategy did submit, after all risk checks.
That was built: `DiscardTest.closeAfterAnExceptionSendsNoQueuedOrder` passed, and in `CloseTest` neither of two orders of a strategy that had continued normally was sent. It was reverted.
Only the caller's bytecode differs between the two, and a library cannot rely on its layout.
