/** The replicated session layer of OUCH 5.0 over SoupBinTCP. See journal/ouch-adapter.md. */
package com.rakestone.engine.ouch;
