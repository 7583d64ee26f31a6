# An idle session reconnected every three seconds

**Found by:** a scripted venue whose Logon reply raises HeartBtInt to 5 s.

**Symptom:** Six reconnections in 20 idle seconds. The venue's cancel-on-disconnect ended the resting order.

**Cause:** The reply's value was ignored, and silence ended the connection without a TestRequest.

**Fix:** `SilenceTimeout` uses the longer of the two intervals, and the gateway's Heartbeats the shorter, so either reading of the reply works. After one interval and a second
of silence, the venue gets a TestRequest, and one more interval to answer it.

**Test:** `LivenessTest`.
