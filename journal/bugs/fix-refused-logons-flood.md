# A wrong password caused 194 Logons a minute

**Found by:** comparing the adapter with venues' rules, which limit failed logons or lock the account.

**Symptom:** A venue that refused every Logon got 15 to 20 in the first second, and then one a second for ever, from each replica in turn.

**Cause:** One retry interval, of at most a second, served a closed port, a logon that the venue still held, and a refusal.

**Fix:** `LogonBackoff` spaces refused logons by 0.1, 0.4, 1.6, 6.4 and then 15 s (`max_logon_retry_interval_ms`). A close without a Logout counts too, because
FIX permits that answer to a wrong password. A replica that takes over during a long outage tries once and then uses the longest interval, so handovers do not restart the series.

A venue also refuses a logon while it holds a frozen primary's. For three heartbeat intervals and 3 s after a takeover, or after a connection that the gateway
gave up, a close without a Logout therefore does not count, and a Logout delays the next logon by at most half an interval.

| Rejected | Why |
|---|---|
| Doubling from 50 ms | 11 logons in the first minute, and more with handovers |
| Reading the Logout's text | Each venue has its own, and many send none |
| A replicated count of refusals | The standbys already see when the outage began, and the count would reach the adapter one commit late |
| Stopping after some refusals | A venue outside its hours refuses logons too, and the session must return without an operator |

**Cost:** A proxy that accepts connections while its venue is down looks like a refusal, so that venue's return can be noticed 15 s late. Lower the setting for such a venue.

**Test:** `LogonRetryTest`.
