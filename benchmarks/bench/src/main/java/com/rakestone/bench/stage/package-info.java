/** Splits the latency of sampled requests into stages, by joining the gateways' probe traces with the history. */
package com.rakestone.bench.stage;
