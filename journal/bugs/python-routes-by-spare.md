# The Python client took a spare for a venue's default session

**Found** by independent testing of the clients. It logged on to the wrong group, and ended with `UNKNOWN_STRATEGY`.

**Cause.** A spare has no accounts, like a default session.

**Fix.** The reader skips spares, as the Java one does.

**Test.** `test_spare_session_is_no_default` in `python/tests/test_formats.py`.
