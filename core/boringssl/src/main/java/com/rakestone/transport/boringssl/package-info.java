/** The native TLS engine. It is a module of its own so that the client library needs no native code. */
package com.rakestone.transport.boringssl;
