/** The state machine: orders, risk and events. */
package com.rakestone.engine;
