# Cancel-on-disconnect fired before a running strategy could log on

**Found** by independent testing of restarts. All three hosts rebooted, and one venue returned 4 s later. A strategy with a grace period of 1 s kept polling, and lost its orders.

**Cause.** The period restarted at the epoch's first entry. The new primary accepts logons only after its replay, and after every venue has confirmed a cold start.

**Fix.** With `Rule.GRACE_PERIOD_AWAITS_SERVICE`, an epoch's start suspends the periods, and the first tick at which strategies can log on starts them. Only a primary that has finished its replay journals ticks.

**Cost.** A strategy that has really ended keeps its orders for that much longer, unless an operator kills them.

**Test.** `GracePeriodTest`.
