/** The stage that applies committed batches to the state machine, and saves and loads its snapshots. */
package com.rakestone.gateway.state;
