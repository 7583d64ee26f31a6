/** The gateway's job on Aeron Cluster: strategies, a service that deduplicates and checks limits, and venues. */
package com.rakestone.peer.orders;
