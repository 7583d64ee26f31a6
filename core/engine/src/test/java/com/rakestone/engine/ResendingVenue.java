package com.rakestone.engine;

import com.rakestone.engine.api.Command;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.SessionControlType;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Keeps the reports of a {@link ReportingVenue}, so that an operator can skip them or have them resent. */
final class ResendingVenue {
    final ReportingVenue venue = new ReportingVenue();
    final EngineFixture fixture = venue.fixture;
    final SequencedLink link = venue.link;

    /** The reports take their numbers, but do not arrive. */
    boolean isInGap;

    private final Map<Long, Consumer<Boolean>> reportsByNumber = new HashMap<>();

    void sendReport(
            InboundType type,
            long id,
            VenueOrderStatus status,
            long cumulativeQuantity,
            long leavesQuantity,
            Consumer<InboundMessage> modifier) {
        Consumer<Boolean> report = isResent -> venue.sendReport(
                type,
                id,
                status,
                cumulativeQuantity,
                leavesQuantity,
                modifier.andThen(message -> message.isPossibleDuplicate = isResent));
        reportsByNumber.put(link.nextInboundNumber, report);
        if (isInGap) {
            link.nextInboundNumber++;
        } else {
            report.accept(false);
        }
    }

    /** Skips the gap and starts a resync, which cancels the open orders. */
    void skipGap() {
        isInGap = false;
        link.receive(InboundType.SEQUENCE_RESET, link.nextInboundNumber + 1);
        fixture.applyCommand(new Command.ResyncSessions(1));
        venue.passTimeouts(1);
    }

    /** Lowers the inbound number, and answers the ResendRequest of the next connection. */
    void resendFrom(long firstNumber) {
        link.applyControl(SessionControlType.DISCONNECT);
        fixture.applyCommand(new Command.SetSequenceNumbers(link.sessionId, 0, (int) firstNumber));
        link.connect();
        link.receive(InboundType.LOGON, 0);
        long endNumber = link.nextInboundNumber;
        link.nextInboundNumber = firstNumber;
        while (link.nextInboundNumber < endNumber) {
            reportsByNumber
                    .getOrDefault(link.nextInboundNumber, isResent -> fillGap())
                    .accept(true);
        }
        link.confirmSlots();
    }

    long getPosition() {
        return fixture.getExposure().positions().stream()
                .mapToLong(row -> row.position())
                .sum();
    }

    private void fillGap() {
        link.receive(InboundType.GAP_FILL, link.nextInboundNumber + 1, message -> message.isPossibleDuplicate = true);
    }
}
