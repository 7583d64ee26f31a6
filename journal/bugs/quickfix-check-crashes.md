# `tools/quickfix-check` crashed at its first pause

**Found by:** independent testing of the FIX connector.

**Symptom and cause:** The watchdog had become the default, and killed the paused primary, so the tool's SIGCONT raised `ProcessLookupError`.

**Fix:** The tool turns the watchdog off, so that the deposed primary resumes as before. **Test:** `tools/tests/test_quickfix_check.py`, which runs the fault schedule against a model of the watchdog.
