# A strategy waited for a primary whose acceptor thread was stalled

**Found** by the seeded simulator's combinations of faults. A strategy that had lost its connection could not log on, directly or through a relay, and the primary kept its role.

**Cause.** The acceptor shared the 5 s stall timeout of the stages that no order depends on.

**Fix.** Its timeout is 400 ms. The stall is an impairment, so the primary keeps serving its connected strategies unless a standby can take over.

**Cost.** A stall of 0.4 to 5 s now raises the alarm and causes a handover, also when no strategy is waiting.

**Test.** `StalledAcceptorScenarioTest`.
