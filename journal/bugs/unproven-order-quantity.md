# A bust that crossed a fill made a replace too large or too small

**Found by:** independent testing of three earlier fixes, the last of them [for overtaking busts](overtaking-bust-shrinks-replace.md).

**Symptom:** A bust of 30 that lowered CumQty overtook a fill of 30. A price-only replace then had OrderQty 100 instead of 70, and the position reached 130 at a limit of 100.
At a venue that counts busts and answers no OrderStatusRequest, the same replace had 70 instead of 100.

**Cause:** The gateway compared CumQty with its booked fills, which assumes that no report is in transit, and sent a guess when that showed nothing.
Each earlier fix changed which guess it made.

**Fix:** `CumulativeOffsets` makes the offset between CumQty and the fills unknown at each bust, and only these reports prove it:

- One whose CumQty plus LeavesQty, which no fill changes, omits every bust. No report can show less, so its age does not matter.
- The bust's own, if its LeavesQty matches the booked fills, and it continues a known offset.
- The answer to a status request that followed the last bust, if its LeavesQty matches too or it shows the lower bound. Answers to earlier requests are counted and skipped.

A replace without a proof is rejected unsent, with `VENUE_QUANTITY_UNKNOWN`. So is one whose OrderQty would not be positive, which had been raised to 1, and one of an order whose bust found the table full.

**Rejected without being built:** A status request after every bust that leaves CumQty unchanged. A venue that supports none would then get no replace after a bust that it had reported correctly.

**Regressions:** Independent testing found that one inconclusive answer, such as Pending Replace, made every later replace of the order fail without a further request.
Each replace now repeats it: `StatusRequestTest.nextReplaceRepeatsAnInconclusiveRequest`. An answer that kept the order's OrigClOrdID proved nothing: `CrossedBustTest.statusWithAnOriginalIdDecidesOrderQuantity`.

**Remaining:** A bust that restores LeavesQty and overtakes fills of its own quantity sends the same reports as a venue that counts the bust and then fills.
That needs no replace, and the order's next report is a contradiction. `CrossedBustTest.quantityThatAnOvertakingBustRestoresIsReserved` is expected to fail.

**Cost:** At a venue that neither states the quantities in a bust nor answers status requests, such an order can only be canceled, unless a later fill shows that CumQty omits the bust.
A replace of an order with fills has one more lookup.

**Test:** `BustOrderingTest` delivers eleven histories in every order, for each convention of each bust, with and without quantities, and with absent, prompt and late status answers.
In 1,239 of its 4,967 cases, all with reports out of order, a [false contradiction](outdated-fill-after-bust.md) cancels the order before the replace.
`CrossedBustTest` and `ReplaceAfterBustTest` have the single cases.
