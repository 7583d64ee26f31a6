# A leaked cluster secret had no procedure

**Found by:** a review of the journal and the manual.

**Symptom:** `keys revoke` does not stop the secret's holder, and nothing said how to replace it.

**Cause:** It was never written down or tested.

**Fix:** No command was needed: no stored data depends on the secret. The maintenance page has the steps.

**Cost:** The cluster stops for the change.

**Test:** `SecretRotationTest`.
