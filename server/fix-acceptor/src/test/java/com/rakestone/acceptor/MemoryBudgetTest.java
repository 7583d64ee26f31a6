package com.rakestone.acceptor;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.client.GroupRoute;
import com.rakestone.config.FixClientSettings;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private static final long MIB = SessionOptions.BYTES_PER_MIB;

    private final List<SessionOptions> sessions = List.of(createSession(8), createSession(800), createSession(2400));
    private final long totalBytes =
            sessions.stream().mapToLong(SessionOptions::getMaxTotalBytes).sum();

    @Test
    void limitsThatFitAreUnchanged() {
        assertThat(MemoryBudget.fitSessions(sessions, totalBytes)).isEqualTo(sessions);
    }

    @Test
    void limitsShrinkInProportionDownToAMinimum() {
        assertThat(MemoryBudget.fitSessions(sessions, totalBytes / 4))
                .extracting(SessionOptions::maxBytes)
                .containsExactly(8 * MIB, 200 * MIB, 600 * MIB);
        assertThat(MemoryBudget.fitSessions(sessions, -1))
                .extracting(SessionOptions::maxBytes)
                .containsExactly(8 * MIB, 16 * MIB, 16 * MIB);
    }

    private static SessionOptions createSession(long maxMib) {
        GroupRoute route =
                new GroupRoute(1, List.of(InetSocketAddress.createUnresolved("gateway", 1)), Map.of("ALPHA", 1));
        return new SessionOptions(1, FixClientSettings.create("OMS"), route, "", "", maxMib * MIB);
    }
}
