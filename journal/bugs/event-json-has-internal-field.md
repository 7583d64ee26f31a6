# The JSON of an event had an internal field

**Found by.** Independent testing of the drop copy. `events` and `drop-copy` printed `order_day_code`, and the undocumented `replace_quantity`.

**Cause.** The commands serialize every field of `Event` that they do not exclude.

**Fix.** `order_day_code` is excluded, and `replace_quantity` is documented.

**Test.** `EventJsonTest`.
