# The heap estimate omitted detached orders, held requests, shed ranges and permissions

**Found by.** A review of the estimate.

**Cause.** It summed only the tables that a capacity bounds.

**Fix.** Held requests count at their bound, and shed ranges for each configured strategy, up to [their shared bound](default-heap-lacks-strategies.md). Permissions count as configured, with the former ones and those that a change removes. Detached orders and their exposure count as they are, and `session detach` is refused
if the open orders would not fit in addition. A start does not count the last two, so an upgrade stops no gateway; `status` has the alarm.

**Rejected.** Reserving the worst case, several hundred MiB, in the default heap: nearly no cluster would use it.

**Cost.** 12 MiB in the estimate, up to 2.3 MiB for shed ranges, and 54 bytes for each permission. A very large detach first needs a rolling restart with more heap.

**Test.** `DetachHeapTest` and `PermissionHeapTest`.
