/** A test venue that speaks OUCH 5.0 over SoupBinTCP 3.0. It shares no code with the gateway's adapters. */
package com.rakestone.ouchvenue;
