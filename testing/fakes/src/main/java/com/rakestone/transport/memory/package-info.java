/** A deterministic, single-threaded network with injectable faults, for tests and the simulator. */
package com.rakestone.transport.memory;
