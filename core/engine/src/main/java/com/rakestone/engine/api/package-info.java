/** The types that callers exchange with the state machine: outputs, admin commands and their results. */
package com.rakestone.engine.api;
