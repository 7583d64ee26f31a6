/** Exposure accounting and the checks that admit or deny an order. */
package com.rakestone.engine.risk;
