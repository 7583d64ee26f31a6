/** Production gateways, venues and clients on one thread, with a simulated clock, network and disks. */
package com.rakestone.simulation.cluster;
