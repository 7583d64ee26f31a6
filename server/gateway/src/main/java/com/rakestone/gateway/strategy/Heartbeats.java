package com.rakestone.gateway.strategy;

import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.HeartbeatExtensionEncoder;
import com.rakestone.protocol.sbe.RoleAnnouncementEncoder;
import com.rakestone.transport.Connection;
import java.util.concurrent.TimeUnit;

/**
 * Sends one connection's role announcements, which are also its heartbeats. A stage with many connections lengthens their
 * interval in both directions, because it could otherwise do little else. See journal/idle-connections.md.
 */
final class Heartbeats {
    static final int MAX_LENGTH =
            2 * Frame.HEADER_LENGTH + HeartbeatExtensionEncoder.BLOCK_LENGTH + RoleAnnouncementEncoder.BLOCK_LENGTH;

    /** Each such number of connections adds {@link #INTERVAL_TICK_COUNT} to the interval. */
    static final int CONNECTIONS_PER_EXTENSION = 256;

    /** 50 ms. */
    private static final int INTERVAL_TICK_COUNT = 2;

    /** 200 ms. A client then leaves a broken path after at most 500 ms. */
    private static final int MAX_EXTENSION_TICK_COUNT = 8;

    private final StageState stage;
    private final Connection connection;
    private boolean isDue = true;
    private int idleTickCount;
    private int extensionTickCount;

    Heartbeats(StageState stage, Connection connection) {
        this.stage = stage;
        this.connection = connection;
    }

    static int computeExtensionTickCount(int connectionCount) {
        return Math.min(MAX_EXTENSION_TICK_COUNT, connectionCount / CONNECTIONS_PER_EXTENSION * INTERVAL_TICK_COUNT);
    }

    /** Returns the extension that the client was sent. */
    int getExtensionTickCount() {
        return extensionTickCount;
    }

    boolean isDue() {
        return isDue;
    }

    void onRoleChange() {
        isDue = true;
    }

    void onWrite() {
        idleTickCount = 0;
    }

    void onTick() {
        isDue |= ++idleTickCount >= INTERVAL_TICK_COUNT + extensionTickCount || hasNewExtension();
    }

    void sendIfDue() {
        if (!isDue || connection.getSendSpace() < MAX_LENGTH) {
            return;
        }
        if (hasNewExtension()) {
            extensionTickCount = stage.heartbeatExtensionTickCount;
            connection.claimMessage(new HeartbeatExtensionEncoder()).durationMs((int)
                    TimeUnit.NANOSECONDS.toMillis(extensionTickCount * StrategyAgent.TICK_INTERVAL_NS));
        }
        connection.claimMessage(stage.announcementEncoder).primaryEpoch(stage.servingEpoch);
        isDue = false;
    }

    private boolean hasNewExtension() {
        return extensionTickCount != stage.heartbeatExtensionTickCount
                && connection.getProtocolVersion() >= FrameOutbox.VERSION_5;
    }
}
