package com.rakestone.config;

import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A TCP address, written {@code host:port}. The host is resolved only when the address is used. */
public record Address(String host, int port) {
    private static final String LOOPBACK_HOST = "127.0.0.1";
    private static final int MAX_PORT = 65_535;
    private static final Pattern SYNTAX = Pattern.compile("(?:(\\[[\\w:.%]+]|[\\w.-]+)?:)?(\\d{1,5})");

    public Address {
        if (port < 1 || port > MAX_PORT) {
            throw new IllegalArgumentException("port " + port + " is not from 1 to " + MAX_PORT);
        }
    }

    public static Address ofLoopback(int port) {
        return new Address(LOOPBACK_HOST, port);
    }

    /** Parses {@code host:port}, {@code [ipv6]:port}, or a port alone, which is on the loopback interface. */
    public static Address parse(String text) {
        Matcher matcher = SYNTAX.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("\"" + text + "\" is not an address in the format host:port");
        }
        return new Address(
                Objects.requireNonNullElse(matcher.group(1), LOOPBACK_HOST), Integer.parseInt(matcher.group(2)));
    }

    /** Returns the address to connect to. It is unresolved: the network resolves it for each attempt. */
    public InetSocketAddress toSocketAddress() {
        return InetSocketAddress.createUnresolved(host, port);
    }

    /** Returns the address to listen on: this port, on {@code bindHost} if it is configured. */
    public InetSocketAddress toBindAddress(Optional<String> bindHost) {
        return new Address(bindHost.orElse(host), port).toSocketAddress();
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
