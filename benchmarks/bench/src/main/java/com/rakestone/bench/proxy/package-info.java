/** A user-space TCP proxy for network faults that need no root. */
package com.rakestone.bench.proxy;
