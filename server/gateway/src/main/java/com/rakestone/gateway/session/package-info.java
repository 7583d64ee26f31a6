/** The venue stage: what all venue protocols share, and the interface that each of them implements. */
package com.rakestone.gateway.session;
