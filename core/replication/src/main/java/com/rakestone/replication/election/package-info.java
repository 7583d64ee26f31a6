/** A replica's roles and their transitions: pre-votes, votes and handovers. */
package com.rakestone.replication.election;
