/** Compact temporary files of requests and events, and their background I/O. */
package com.rakestone.bench.spool;
