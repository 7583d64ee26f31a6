/** The venue's open orders in price-time priority, stored in flat tables. */
package com.rakestone.venue.book;
