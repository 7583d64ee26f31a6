/** A venue's ledger: the row model, the file format, the writer and a streaming reader. */
package com.rakestone.venue.ledger;
