/** Sampled timestamps of journal entries on their way through a gateway. See journal/stage-timestamps.md. */
package com.rakestone.protocol.timing;
