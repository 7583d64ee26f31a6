/** Per-strategy event history and the client order ID index. */
package com.rakestone.eventstore;
