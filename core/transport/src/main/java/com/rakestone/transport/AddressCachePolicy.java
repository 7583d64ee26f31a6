package com.rakestone.transport;

import java.security.Security;

/** By default the JVM caches a host's addresses for 30 s and a failed lookup for 10 s, which would delay reconnections. */
public final class AddressCachePolicy {
    private static final String TTL_PROPERTY = "networkaddress.cache.ttl";
    private static final String NEGATIVE_TTL_PROPERTY = "networkaddress.cache.negative.ttl";
    private static final String TTL_SYSTEM_PROPERTY = "sun.net.inetaddr.ttl";
    private static final String TTL_SECONDS = "1";

    private AddressCachePolicy() {}

    /**
     * Lowers both times to 1 s, unless the application has configured the cache. The JVM reads them once, at its first
     * lookup of a host name, so a later call has no effect.
     */
    public static void shortenCacheTtl() {
        if (Security.getProperty(TTL_PROPERTY) == null && System.getProperty(TTL_SYSTEM_PROPERTY) == null) {
            Security.setProperty(TTL_PROPERTY, TTL_SECONDS);
            Security.setProperty(NEGATIVE_TTL_PROPERTY, TTL_SECONDS);
        }
    }
}
