/** The operator of a seeded run, who gives every admin command in a random order. */
package com.rakestone.simulation.operator;
