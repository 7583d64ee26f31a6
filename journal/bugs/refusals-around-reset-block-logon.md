# Refused logons around a scheduled reset kept a session down

**Found by:** independent testing of the fix for [a refusal's number](fix-refusal-consumes-number.md), which made it likelier.

**Symptom:** A venue refused logons outside its hours, consumed their numbers, and reset meanwhile. After it had reopened, Logons of the old and the new numbering alternated, and every order was denied.

**Cause:** The refusals had raised the venue's new numbers above the last old one that the gateway had read. The gateway took that for the old numbering, even in a Logout that expected number 2.

**Fix:** A Logout that expects number 2, which the venue had confirmed in the old numbering, proves the new one, whatever its own number.

**Cost:** None measured. **Test:** `RefusalsAroundResetTest`.
