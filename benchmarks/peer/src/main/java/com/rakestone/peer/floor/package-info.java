/** The latency floor: a three-process TCP group commit with no order logic, elections or checksums. */
package com.rakestone.peer.floor;
