/** Records what the cluster does besides trading, so that the report can show its effect on latency. */
package com.rakestone.bench.activity;
