/** Framed, authenticated, non-blocking connections and agent threads. */
package com.rakestone.transport;
