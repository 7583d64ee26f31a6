# Pending orders and refused cancels filled a FIX throttle's queue

**Found by:** independent testing of the FIX connector.

**Symptom:** At 20 requests/s, 12 refused cancels or Pending New orders made an idle session deny every order with `VENUE_THROTTLE`, without an alarm.

**Cause:** Admission took the number of unanswered requests for the queue's length. A FIX venue can read a request and leave it unanswered without a limit.

**Fix:** The queue is the requests without a slot, plus the slots up to the latest request's that the venue has neither confirmed nor answered. Repeated cancels count while they wait for the throttle.

**Cost:** Needs version 4. **Test:** `ThrottleQueueTest`.
