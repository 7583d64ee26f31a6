package com.rakestone.bench;

import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;

/** Builds cluster configurations for tests that start no cluster. */
public final class TestConfigurations {
    private TestConfigurations() {}

    public static ClusterConfiguration create(ClusterBuilder builder) {
        AtomicInteger nextPort = new AtomicInteger(1);
        return builder.build(1, Path.of("unused"), () -> Address.ofLoopback(nextPort.getAndIncrement()));
    }
}
