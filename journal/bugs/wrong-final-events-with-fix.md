# Valid FIX answers gave wrong final events, or stopped the session

**Found by:** independent testing of the FIX connector.

**Symptom:** An IOC or FOK order without TimeInForce in its report ended as unsolicited. A late BusinessMessageReject became `CANCELED`. A
full fill before its replace's confirmation, and OrigClOrdID `NONE`, were breaks.

**Cause:** The reason came from the report, a reject was matched only with an unconfirmed slot, and both other cases assumed the test
venue's dialect.

**Fix:** The reason comes from the order, a reject also finds a request by its confirmed slot, a filled order's replace can be confirmed,
and a reject finds its order by the cancel's ID.

**Cost:** None.

**Test:** `OrderStateCheckTest.immediateOrderExpiresWhateverTheReportsTimeInForce`, `replaceMayBeConfirmedAfterItsLastFill`,
`rejectWithoutAnOriginalIdAnswersItsCancel`; `PersistentCancelTest.messageRejectFindsARequestWhoseSlotALaterAnswerHasConfirmed`.
