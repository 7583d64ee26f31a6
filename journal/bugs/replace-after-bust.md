# A replace after a bust exceeded the position limit

**Found by:** independent testing of the FIX connector.

**Symptom:** An order for 100 filled 60, and the venue busted that with CumQty 0 and LeavesQty 40. A replace to 90 reserved 30, the venue worked 90, and the position reached 150 at a limit of 100.

**Cause:** An order's quantity counts its busted fills, and was sent as OrderQty. The venue subtracts its own CumQty.

**Fix:** A replace's OrderQty omits the busted quantity, unless the CumQty of the order's latest bust or correction still counted it. The strategy's events keep the strategy's quantity.

**Remaining:** A bust that crosses a replace in flight is unknown at its encoding. The confirmation's LeavesQty is then a [contradiction](reported-quantities-ignored.md), which reserves the quantity and cancels the order.

**Regression:** Independent testing of the fix found that a TradeCaptureReport has no CumQty, so the replace was too low at a venue that counts busted fills. [A later fix](order-quantity-after-correction.md) covers that, upward corrections and cancels.

**Cost:** One lookup for each FIX replace and fill. Needs version 4. **Test:** `ReplaceAfterBustTest`.
