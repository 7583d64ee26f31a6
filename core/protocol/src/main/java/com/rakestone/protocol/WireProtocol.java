package com.rakestone.protocol;

import com.rakestone.protocol.sbe.Role;
import java.util.Locale;

/**
 * The wire protocols, each with the range of its versions that this build speaks. The role of the initiator's key
 * selects the protocol, and the handshake selects the highest version that both ends speak.
 */
public enum WireProtocol {
    STRATEGY(1, 5),
    VENUE(2, 4),
    REPLICATION(2, 4),
    GROUP(2, 3),
    ADMIN(1, 5);

    private final int minVersion;
    private final int maxVersion;

    WireProtocol(int minVersion, int maxVersion) {
        this.minVersion = minVersion;
        this.maxVersion = maxVersion;
    }

    public static WireProtocol ofRole(Role role) {
        return switch (role) {
            case STRATEGY, OBSERVER -> STRATEGY;
            case VENUE_TRADE, VENUE_CANCEL -> VENUE;
            case REPLICA -> REPLICATION;
            case GROUP -> GROUP;
            default -> ADMIN;
        };
    }

    public int getMaxVersion() {
        return maxVersion;
    }

    public boolean supportsVersion(int version) {
        return version >= minVersion && version <= maxVersion;
    }

    public String describeUnsupportedVersion(int version) {
        return "%s protocol version %d is not supported; expected %d to %d. Upgrade the older build: see docs/upgrading.md"
                .formatted(name().toLowerCase(Locale.ROOT), version, minVersion, maxVersion);
    }
}
