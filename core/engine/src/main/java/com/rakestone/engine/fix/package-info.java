/** The FIX session layer: message numbers, resends, resets and the meaning of FIX reports, with the tables that hold them. */
package com.rakestone.engine.fix;
