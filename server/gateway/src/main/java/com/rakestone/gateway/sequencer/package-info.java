/** The stage that orders all inputs into the journal and runs replication. */
package com.rakestone.gateway.sequencer;
