/** Generates TLS certificates. Gateways and clients only read them, and do not depend on this module. */
package com.rakestone.certificates;
