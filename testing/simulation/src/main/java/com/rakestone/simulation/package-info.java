/** The seeded whole-cluster simulator. */
package com.rakestone.simulation;
