# An order in Pending New was canceled as unanswered

**Found by:** independent testing of the FIX connector.

**Symptom:** An order that the venue kept in Pending New for over 2 s was canceled, as one that is queued before the open would be.

**Cause:** The report timeout applied to a request although the venue had reported it as pending.

**Fix:** From version 4, such an order or replace does not time out. A replace with a cancel behind it still does, because the cancel names the
replace's ID, which a venue may not know until it confirms the replace.

**Cost:** Not measured. **Test:** `PersistentCancelTest.requestsThatTheVenueReportsAsPendingDoNotTimeOut`.
