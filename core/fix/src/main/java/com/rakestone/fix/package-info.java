/** FIX's tag=value encoding, for either end of a session. Nothing here knows a message type or an order. */
package com.rakestone.fix;
