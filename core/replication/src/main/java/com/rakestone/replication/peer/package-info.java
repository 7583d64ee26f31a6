/** Connections to the other members: handshakes, frame encoding, timeouts and failure detection. */
package com.rakestone.replication.peer;
