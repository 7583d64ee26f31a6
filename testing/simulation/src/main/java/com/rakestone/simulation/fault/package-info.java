/** The faults that a seeded run injects, and the fault model that bounds them. */
package com.rakestone.simulation.fault;
