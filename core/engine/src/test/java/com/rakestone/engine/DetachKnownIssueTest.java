package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.protocol.sbe.EventType;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DetachKnownIssueTest {
    private final ReportingVenue venue = new ReportingVenue();
    private final EngineFixture fixture = venue.fixture;

    @Test
    void detachedOrderGetsAFinalEventWhenItsVenueCancelsIt() {
        venue.openOrder(1, 10);
        detachSession();
        venue.link.fireTimer(200);

        assertThat(venue.confirmCancel()).anyMatch(event -> event.type == EventType.CANCELED);
    }

    /** A kill handles 8,192 orders in a step. */
    @Test
    void detachTakesBoundedSteps() {
        LongStream.rangeClosed(1, 20_000).forEach(id -> fixture.applyEntry(fixture.prepareOrder(buy(id, 1, 20))));
        detachSession();

        assertThat(fixture.engine.getSummary().openOrderCount()).isPositive();
    }

    private void detachSession() {
        fixture.applyCommand(new Command.CloseDay());
        fixture.applyCommand(new Command.DetachSessions(1));
    }
}
