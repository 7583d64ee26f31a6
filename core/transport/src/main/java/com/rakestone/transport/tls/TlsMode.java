package com.rakestone.transport.tls;

import java.net.InetAddress;
import java.util.Locale;

/** Which addresses use TLS. Both ends decide from the configured host, without DNS, so they agree. */
public enum TlsMode {
    /** Every address that is not loopback. */
    AUTO,
    ON,
    OFF;

    public boolean isEnabledFor(String host) {
        return this == ON || (this == AUTO && !isLoopback(host));
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }

    private static boolean isLoopback(String host) {
        return host.equalsIgnoreCase("localhost")
                || Hosts.parseLiteral(host)
                        .filter(InetAddress::isLoopbackAddress)
                        .isPresent();
    }
}
