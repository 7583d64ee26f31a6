/** A replica's measurements, and their Prometheus format. */
package com.rakestone.gateway.metrics;
