# `keys revoke` made a private `cluster.toml` world-readable

**Found by.** Independent testing of keys and bad input.

**Symptom.** Mode 600 became 644, and root took the ownership.

**Cause.** The atomic replacement created its file with a fixed mode.

**Fix.** A replaced file keeps its permissions, and its owner and group where the user may set them. A key file stays readable only by its owner.

**Test.** `FilePermissionsTest`.
