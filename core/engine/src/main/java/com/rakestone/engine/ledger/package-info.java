/** Books each execution once, whichever source states it first. See journal/execution-ledger.md. */
package com.rakestone.engine.ledger;
