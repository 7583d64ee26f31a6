package com.rakestone.fixvenue;

import com.rakestone.transport.tls.TlsCertificate;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The port, files and memory of a venue's process.
 *
 * @param certificate empty for a plaintext port
 * @param storeCapacity the bytes of each session's sent messages that a store in memory keeps
 * @param spinDurationNs how long the lean acceptor's thread spins after its last work
 */
record AcceptorResources(
        InetSocketAddress address,
        Optional<TlsCertificate> certificate,
        Path dataDirectory,
        Path symbolsFile,
        int storeCapacity,
        long spinDurationNs) {
    Path getStoreDirectory() {
        return dataDirectory.resolve("fix-store");
    }
}
