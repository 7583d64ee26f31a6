/** The simulated venue's book and ledger behind an unmodified QuickFIX/J acceptor. */
package com.rakestone.fixvenue;
