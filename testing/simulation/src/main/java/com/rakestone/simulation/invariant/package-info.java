/** The checks that a simulated cluster must pass, during a run and after its faults have stopped. */
package com.rakestone.simulation.invariant;
