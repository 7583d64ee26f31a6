/** Compiles the order path and the takeover path before a node needs them. See journal/warm-up.md. */
package com.rakestone.warmup;
