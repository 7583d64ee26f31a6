/** The stage that stores, hashes and encodes the state machine's events, and passes them to the strategy stages. */
package com.rakestone.gateway.events;
