/** The socket and the codec of a FIX 4.2 or 4.4 session. Its session layer is part of the state machine. */
package com.rakestone.gateway.adapters.fix;
