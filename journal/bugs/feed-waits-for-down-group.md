# `symbols feed` stalled or could not start while one group was down

**Found by.** Independent testing of the risk rules and of durability.

**Symptom.** The healthy groups' bands moved every 11 s instead of every second, and a new feed exited with 3.

**Cause.** One thread sent each update to all groups and waited for every answer. Its start needed every group's symbols.

**Fix.** Each group has its own thread, client and unsent prices, and the start needs one group. A group that lacks a symbol gets the others, with a
warning. It costs a thread and three connections for each group.

**Test.** `GroupOutageCommandsTest.feedServesTheOtherGroupAndSymbolsThatAreAddedLater`.
