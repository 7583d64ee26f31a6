/** A three-member Aeron Cluster for any service, and an echo service with its load client. */
package com.rakestone.peer.aeron;
