/** Searches the event history for client order IDs, on threads that the order path does not wait for. */
package com.rakestone.gateway.lookup;
