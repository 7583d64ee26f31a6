package com.rakestone.transport.tls;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Optional;
import java.util.regex.Pattern;

/** Interprets a configured host without DNS. */
final class Hosts {
    private static final String OCTET = "(25[0-5]|2[0-4]\\d|1?\\d?\\d)";
    private static final Pattern IPV4_LITERAL = Pattern.compile(OCTET + "(\\." + OCTET + "){3}");

    private Hosts() {}

    /** Returns the address if {@code host} is an IPv4 or IPv6 literal. */
    static Optional<InetAddress> parseLiteral(String host) {
        boolean isIpv6 = host.contains(":");
        if (!isIpv6 && !IPV4_LITERAL.matcher(host).matches()) {
            return Optional.empty();
        }
        try {
            // The JDK looks up no name that is in brackets.
            return Optional.of(InetAddress.getAllByName(isIpv6 ? "[" + removeBrackets(host) + "]" : host)[0]);
        } catch (UnknownHostException invalidLiteral) {
            return Optional.empty();
        }
    }

    static String removeBrackets(String host) {
        return host.startsWith("[") && host.endsWith("]") ? host.substring(1, host.length() - 1) : host;
    }
}
