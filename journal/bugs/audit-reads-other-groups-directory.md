# The audit and `backup` took one group's directory for another's

**Found by.** Independent testing of the operator's tools.

**Symptom.** With one `data_directory` path on all hosts, `audit export` listed group 1 twice, and `backup --group 2` wrote a backup that could not start. Both exited with 0.

**Cause.** The commands trusted the path.

**Fix.** They compare the cluster and group in the segments' headers with the requested ones.

**Cost.** On such a host, the audit commands need `--group`.

**Test.** `DataOptionsTest.directoryOfAnotherGroupIsRefused`.
