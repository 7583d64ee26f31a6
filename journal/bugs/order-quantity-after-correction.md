# A replace's or a cancel's OrderQty was wrong after a bust or a correction

**Found by:** independent testing of the fix for [a replace after a bust](replace-after-bust.md).

**Symptom:** After a correction that raised a fill by 10, each replace shrank the order by 10. After a bust without CumQty, a replace omitted the busted quantity at a venue that still counted it.
A cancel had OrderQty 90 after a replace with 30.

**Cause:** The gateway kept only whether CumQty counts busts, could only lower OrderQty, and did so only for replaces.

**Fix:** It keeps the difference between the venue's CumQty and the order's fills, from each report whose CumQty the booked executions explain, and adds it to a replace's OrderQty.
A bust or correction without CumQty is followed by an OrderStatusRequest and a TestRequest, and the order's replace waits for either answer. A cancel has the OrderQty of the confirmed version, as the venue last stated or accepted it.

**Regression:** Independent testing found that a fill whose report a bust had overtaken raised OrderQty, and the position exceeded its limit. A later report now overrules a bust's own CumQty only if it reflects that bust:
`CumulativeQuantityTest.fillThatABustHasOvertakenDoesNotRaiseAReplace`.

**Superseded:** Without an answer, that fix sent the lower OrderQty. [A later rule](unproven-order-quantity.md) rejects the replace instead.

**Cost:** Such a replace, and the requests behind it, wait up to one round trip. A reject of the whole order after that request is ignored, because it may refuse only the request.
One lookup for the cancel of an order with fills; the replace of an order without fills has one less. Needs version 4.

**Test:** `ReplaceAfterBustTest`.
