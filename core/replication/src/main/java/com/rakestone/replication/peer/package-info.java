/** Connections to the two other replicas: handshakes, frame encoding, timeouts and failure detection. */
package com.rakestone.replication.peer;
