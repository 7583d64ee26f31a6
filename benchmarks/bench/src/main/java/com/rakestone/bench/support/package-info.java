/** Small utilities of the benchmark: threads, waits, cleanup and histograms. */
package com.rakestone.bench.support;
