# `config apply` with 240,000 permissions caused takeovers

**Found by.** Independent testing of keys and bad input.

**Symptom.** Three additions of a strategy caused two or three takeovers, and waits of up to 862 ms.

**Cause.** The command's last entry created several strings, records and set entries for each permission, sorted them by name, and scanned all staged rows
once for each type of row.

**Fix.** It validates and stores the permissions from the staged rows by their IDs, sorts them as words, and scans only the rows of a type. The results are
unchanged, so it needs no rule. With 600 strategies of 400 accounts, on a host with a load average of 70, the entry's CPU time fell from 1,001, 971, 897 and
815 ms to 367, 201, 115 and 144 ms, in four successive commands of one JVM.

**Cost.** It is still one step whose time grows with the permissions, of which there are at most 262,144. Replacing them in steps would need a second table.

**Test.** `LargeTopologyTest.lastEntryOfATopologyVisitsFewPermissions`, which counts allocated bytes.
