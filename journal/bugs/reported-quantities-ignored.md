# Six kinds of report silently disagreed with their order

**Found by:** independent testing of the FIX connector.

**Symptom:** A cancel with unreported fills, a cancel of a part, a replace confirmed with another quantity, a restatement of LeavesQty, a
correction that raises a fill and a reject under the current ID each left a wrong position or working quantity.

**Cause:** No reported quantity was compared with the order.

**Fix:** `OrderStateChecks` lowers an order only for a report of its current version whose CumQty matches the fills, with or without busts.
Unreported fills and a higher LeavesQty keep the larger reservation, cancel the order and raise a break. A report whose CumQty is below the
booked fills is out of order, and is not compared.

**Rejected:** Booking the LastQty of a cancel report: it has no ExecID of its own, and some venues repeat the last fill there.

**Cost:** A venue that reports a cancel before the fills in its CumQty gets a break.

**Test:** `OrderStateCheckTest`.
