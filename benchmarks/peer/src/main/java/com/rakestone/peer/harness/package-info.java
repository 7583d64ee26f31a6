/** The load schedule, latency recording and process control that all reference systems use. */
package com.rakestone.peer.harness;
