/** Schedules, injects and undoes faults, and measures the recovery. */
package com.rakestone.bench.fault;
