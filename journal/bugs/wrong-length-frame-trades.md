# Frames of an unspecified length were executed

**Found** by independent testing of the clients and of bad input. A `NewOrder` of 85, 100 or 184 bytes was acked.

**Cause.** Only a minimum length was checked.

**Fix.** Every frame from a strategy must have one of its specified lengths. A later release that appends a field must therefore raise the protocol version.

**Test.** `RequestValidationTest.frameOfAnUnspecifiedLengthIsRefused`.
