package com.rakestone.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class RetransmissionTimeoutTest {
    /** Fails if a JDK changes the private method. */
    @Test
    void optionIsSetWhereKernelHasIt() throws IOException {
        // This setting came with the same release of Linux as the socket option.
        assumeTrue(Files.exists(Path.of("/proc/sys/net/ipv4/tcp_rto_max_ms")));

        try (SocketChannel channel = SocketChannel.open()) {
            assertThat(RetransmissionTimeout.tryLowerMinimum(channel)).isTrue();
        }
    }
}
