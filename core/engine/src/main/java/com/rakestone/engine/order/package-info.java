/** The order state transitions and the event sequence that strategy, venue and admin entries share. */
package com.rakestone.engine.order;
