/** The entries that come from venue sessions, and the queue of requests that goes to them. */
package com.rakestone.engine.venue;
