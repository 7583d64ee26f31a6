# Cancels had no Account when it was a constant

**Found by:** independent testing of the FIX connector, as a lead.

**Symptom:** With `order_tags = ["1=..."]`, an encoded cancel had no tag 1, so a venue that requires it would refuse every kill.

**Cause:** The constant replaced the order's account on every request, but was added only to orders and replaces.

**Fix:** A cancel gets the constants that FIX defines for its account, parties and instrument, and the order's own tags that are in the
header.

**Rejected:** Sending every constant: a validating venue rejects ExDestination or HandlInst in a cancel.

**Cost:** A user-defined constant still needs `header_tags` to be on cancels.

**Test:** `MessageEncoderTest.cancelHasTheConstantAccountAndTheOrdersHeaderTags`.
