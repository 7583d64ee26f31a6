/** The simulated venue's protocol: probing on every replica, and fence, replay, query, record and send on the primary. */
package com.rakestone.gateway.adapters.simulated;
