/** The command that runs the seeded simulator. */
package com.rakestone.cli.simulation;
