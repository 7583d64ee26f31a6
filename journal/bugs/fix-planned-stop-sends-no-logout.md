# A planned handover looked like a lost connection

**Found by:** a scripted venue that cancels on disconnect only if no Logout has come.

**Symptom:** `transfer-primary` and SIGTERM each made that venue cancel every resting order.

**Cause:** The old primary closed its sockets when its role changed. By then it could journal nothing, and a Logout needs a slot.

**Fix:** Both operations first journal a `LOGOUT` entry for each session. They continue when the venues have answered, 20 ms after the Logouts are written, or after 0.3 s,
whichever is first. A transfer that has no eligible standby logs nothing out. Whoever sends the first Logout now also keeps the connection for up to a second, until the answer.

| Rejected | Why |
|---|---|
| An unjournaled Logout with the next number | That number may belong to an order, or to the successor's Logon |
| A Logout with a number that is too high | The specification has the venue request the gap first |
| Logging out before automatic handovers too | They start because this replica is slow or stalled, and must end within a second |

**Cost:** One commit and a round trip of at most 20 ms. The orders of that time have no slot, so the successor sends them without PossDupFlag.

**Test:** `FixLogoutScenarioTest`. The simulator's handovers and clean stops take this path.
