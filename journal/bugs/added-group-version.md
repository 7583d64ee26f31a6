# An added group activated the newest version

**Found by.** A review of the operator's tools.

**Symptom.** By reading: a group that was added during an upgrade could not be rolled back with the others.

**Cause.** Every new group activated the highest version of its build.

**Fix.** An added group starts with version 3, which its symbols and FIX sessions may need, and `config apply` raises it to the others' version.
Beside groups of version 2 it still prevents a rollback to 0.2.0.

**Test.** `AccountHolderScenarioTest.addedGroupGetsTheVersionOfTheOthersOnlyFromTheConfigurationChange`.
