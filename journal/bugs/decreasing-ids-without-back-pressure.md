# A Java client with decreasing IDs ignored the send window

**Found** by review of the overload handling. Its cancels waited in the socket behind its excess orders.

**Cause.** Back-pressure applied only after a gap above the highest ID.

**Fix.** It applies to every order or replace whose ID cannot be shed.

**Test.** `ShedOrderingTest.decreasingIdsGetBackPressureAtSixteenWindows`.
