# A cancel of an open order under a shed run's last ID got `UNKNOWN_ORDER`

**Found** by independent testing of the clients. An ID inside the run gave `ID_CONFLICT`, as documented.

**Cause.** The run's stored fingerprint matched every request.

**Fix.** A cancel-all no longer matches. A cancel or replace is journaled, so the engine decides as for the run's other IDs, and the primary answers with the original outcome's index and time.

**Test.** `RequestValidationTest`.
