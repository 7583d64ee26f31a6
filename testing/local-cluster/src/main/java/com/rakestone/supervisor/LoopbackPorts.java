package com.rakestone.supervisor;

import com.rakestone.config.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Scanner;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Finds free loopback ports below the default ephemeral ranges of Linux and macOS, so that no outbound connection takes
 * a node's port while the node restarts.
 */
public final class LoopbackPorts {
    private static final int FIRST_PORT = 10_000;
    private static final int MIN_END_PORT = 12_000;
    private static final int MAX_END_PORT = 32_768;
    private static final Path EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final int PORT_COUNT = findEndPort() - FIRST_PORT;

    /** A random start keeps concurrent JVMs apart; the counter keeps this JVM's clusters apart. */
    private static final AtomicInteger NEXT_OFFSET = new AtomicInteger(new SecureRandom().nextInt(PORT_COUNT));

    private LoopbackPorts() {}

    public static Address allocateAddress() {
        for (int attempt = 0; attempt < PORT_COUNT; attempt++) {
            int port = FIRST_PORT + Math.floorMod(NEXT_OFFSET.getAndIncrement(), PORT_COUNT);
            if (isFree(port)) {
                return Address.ofLoopback(port);
            }
        }
        throw new IllegalStateException("no loopback port from " + FIRST_PORT + " to 32767 is free");
    }

    /** Some Linux hosts start their ephemeral range below the default. */
    private static int findEndPort() {
        if (!Files.isReadable(EPHEMERAL_RANGE_FILE)) {
            return MAX_END_PORT;
        }
        try (Scanner range = new Scanner(EPHEMERAL_RANGE_FILE, StandardCharsets.US_ASCII)) {
            return Math.max(MIN_END_PORT, Math.min(MAX_END_PORT, range.nextInt()));
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot read " + EPHEMERAL_RANGE_FILE, cause);
        }
    }

    private static boolean isFree(int port) {
        try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (IOException inUse) {
            return false;
        }
    }
}
