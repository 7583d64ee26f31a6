package com.rakestone.client;

import com.rakestone.protocol.sbe.LogoutReason;
import com.rakestone.protocol.sbe.RefusalReason;

/** Why a client has stopped for good. Reconnecting the same instance cannot help. */
public enum TerminationReason {
    SESSION_SUPERSEDED("a newer instance of this strategy has logged on"),
    WRONG_TRADING_DAY("the client's trading day is not the current one; start a new client"),
    INVALID_SEQUENCE("the resume point is after the strategy's last event, or from before a restore"),
    UNKNOWN_STRATEGY("the gateway does not know this strategy"),
    KEY_REVOKED("the key has been revoked; use the strategy's current key file"),
    WRONG_KEY("the gateways do not accept the key"),
    WRONG_CLUSTER("the key and the gateway addresses belong to different clusters"),
    UNSUPPORTED_VERSION("the client and the gateways use different protocol versions"),
    PROTOCOL_ERROR("the client or the gateway violated the protocol");

    final String description;

    TerminationReason(String description) {
        this.description = description;
    }

    static TerminationReason fromLogout(LogoutReason reason) {
        return switch (reason) {
            case SESSION_SUPERSEDED -> SESSION_SUPERSEDED;
            case WRONG_TRADING_DAY -> WRONG_TRADING_DAY;
            case INVALID_SEQUENCE -> INVALID_SEQUENCE;
            case UNKNOWN_STRATEGY -> UNKNOWN_STRATEGY;
            case KEY_REVOKED -> KEY_REVOKED;
            default -> PROTOCOL_ERROR;
        };
    }

    static TerminationReason fromRefusal(RefusalReason reason) {
        return switch (reason) {
            case WRONG_KEY, NOT_AUTHORIZED -> WRONG_KEY;
            case WRONG_CLUSTER -> WRONG_CLUSTER;
            case UNSUPPORTED_VERSION -> UNSUPPORTED_VERSION;
            default -> PROTOCOL_ERROR;
        };
    }
}
