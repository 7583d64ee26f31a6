/** The socket and the codec of a FIX session. Its session layer is part of the state machine. */
package com.rakestone.gateway.adapters.fix;
