/**
 * Carries allocation messages between groups. A primary connects to all three replicas of each peer group and only
 * reads; whichever of them is the primary writes. So neither side has to find the other's primary.
 */
package com.rakestone.gateway.allocation;
