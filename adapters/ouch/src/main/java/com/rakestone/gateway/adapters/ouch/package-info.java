/** The venue adapter for Nasdaq's OUCH 5.0, as of April 2023, over SoupBinTCP 3.0. See journal/ouch-adapter.md. */
package com.rakestone.gateway.adapters.ouch;
