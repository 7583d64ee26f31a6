/** Replays a group's committed journal through the engine, offline and without writing to the replicas' directories. */
package com.rakestone.audit.replay;
