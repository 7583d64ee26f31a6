/** TLS 1.3 behind {@link com.rakestone.transport.Socket}. See journal/tls.md. */
package com.rakestone.transport.tls;
