package com.rakestone.gateway.session;

import com.rakestone.protocol.VenueFeatures;
import com.rakestone.protocol.sbe.SequenceResetPolicy;

/**
 * How the state machine runs one {@link SequencedSession}.
 *
 * @param reportTimeoutMs how long a request may stay unanswered after the venue has consumed its number
 * @param maxRequestsPerSecond 0 for no throttle
 * @param resendsOrders false for a venue that rejects resent orders and replaces, which are then gap-filled
 * @param maxResendCount the most messages that one ResendRequest asks for
 * @param sendsOrderIds whether cancels and replaces need the venue's OrderID
 */
public record SequencedSessionSettings(
        int heartbeatIntervalMs,
        int reportTimeoutMs,
        int maxRequestsPerSecond,
        SequenceResetPolicy resetPolicy,
        boolean resendsOrders,
        int maxResendCount,
        boolean sendsOrderIds,
        boolean hasSessionMassCancel,
        boolean hasSymbolMassCancel,
        boolean hasFirmMassCancel,
        boolean isDropCopy,
        VenueFeatures features) {}
