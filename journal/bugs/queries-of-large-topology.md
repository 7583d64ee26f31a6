# A `view` key could stall orders in a large configuration

**Found by:** independent testing of keys and bad input.

**Symptom:** With 239,603 permissions, 16 connections that repeated a query caused waits of up to 3,728 ms, and takeovers.

**Cause:** Each query listed every permission in one engine step.

**Fix:** The permission table keeps its lists until its digest changes.

**Cost:** The lists stay on the heap. [`config apply`](large-configuration-step.md) had a cause of its own.

**Test:** `LargeTopologyTest`, which counts the bytes that one step allocates.
