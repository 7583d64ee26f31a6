/** The simulated venue. */
package com.rakestone.venue;
