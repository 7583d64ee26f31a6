/** Flat primitive tables with an incremental digest and copy-on-write snapshots. Nothing here knows about trading. */
package com.rakestone.engine.table;
