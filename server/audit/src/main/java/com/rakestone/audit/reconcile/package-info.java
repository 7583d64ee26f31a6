/** Compares the journal with the venues' own ledgers. */
package com.rakestone.audit.reconcile;
