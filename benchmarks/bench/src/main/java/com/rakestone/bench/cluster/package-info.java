/** The local cluster of a benchmark run. */
package com.rakestone.bench.cluster;
