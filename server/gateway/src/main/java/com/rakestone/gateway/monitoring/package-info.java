/** The HTTP endpoints of a gateway: Prometheus metrics, liveness, readiness and the live page. */
package com.rakestone.gateway.monitoring;
