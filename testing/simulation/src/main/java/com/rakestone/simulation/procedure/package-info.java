/** The runs that combine an operator's longer procedures, and compare the gateways with the venues' own books. */
package com.rakestone.simulation.procedure;
