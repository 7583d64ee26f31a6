# A venue that was slow to resend never completed a recovery

**Found by:** a review of the FIX adapter.

**Symptom:** A venue that was silent for over 3 s after a ResendRequest had its logon dropped, and got the same request on the next connection.

**Cause:** The timeout for silence was the same in every phase and on every attempt.

**Fix:** Each recovery that times out doubles the timeout of the next, up to 16 times the first. An open session restores it.

**Cost:** A path that fails again during such a recovery is noticed later. **Test:** `FixAdapterTest.recoveryThatTimedOutGetsTwiceTheTime`.
