/** Generates and reads workloads. */
package com.rakestone.bench.workload;
