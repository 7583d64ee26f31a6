/** The venue's decisions: validation, matching, background orders and the switches. Each one becomes a ledger row. */
package com.rakestone.venue.market;
