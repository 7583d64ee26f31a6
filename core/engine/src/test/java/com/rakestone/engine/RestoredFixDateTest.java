package com.rakestone.engine;

import static com.rakestone.engine.DayScenario.CORRECT_DAY;
import static com.rakestone.engine.DayScenario.MISTYPED_DAY;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.RestoreEntryEncoder;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** In a restore, a slower FIX session reports a mistyped date after a faster one has reported the corrected date's fill. */
class RestoredFixDateTest {
    private static final long CORRECT_DAY_TIME_NS = 2000;

    @Test
    void correctedDateKeepsItsEventsIfTheVenuesClocksAgree() {
        assertEventsContinue(CORRECT_DAY_TIME_NS - 1000);
    }

    @Test
    @ExpectedToFail(value = "only TransactTime orders two FIX sessions' dates", withExceptions = AssertionError.class)
    void correctedDateKeepsItsEventsWithoutTransactTime() {
        assertEventsContinue(0);
    }

    @Test
    @ExpectedToFail(value = "a restore compares two venues' clocks", withExceptions = AssertionError.class)
    void correctedDateKeepsItsEventsIfTheSlowerVenuesClockIsAhead() {
        assertEventsContinue(CORRECT_DAY_TIME_NS + 1000);
    }

    private static void assertEventsContinue(long mistypedDayTimeNs) {
        ReportingVenue venue = new ReportingVenue();
        SequencedLink slowLink = new SequencedLink(venue.fixture, 2);
        slowLink.logOn();
        venue.fixture.startEpoch();
        venue.fixture.applyEntry(new RestoreEntryEncoder().wrap(venue.fixture.body, 0));
        for (SequencedLink link : new SequencedLink[] {venue.link, slowLink}) {
            link.connect();
            link.receive(InboundType.LOGON, 0);
        }
        acceptOrder(venue.link, CORRECT_DAY, 1, CORRECT_DAY_TIME_NS);
        long firstSequence = venue.sendFill(1, 71, 4, 4, 6).get(0).sequence;

        acceptOrder(slowLink, MISTYPED_DAY, 1, mistypedDayTimeNs);
        acceptOrder(slowLink, CORRECT_DAY, 2, mistypedDayTimeNs == 0 ? 0 : mistypedDayTimeNs + 2000);

        assertThat(venue.sendFill(1, 72, 6, 10, 0).get(0).sequence)
                .as("the second fill's sequence")
                .isGreaterThan(firstSequence);
    }

    private static void acceptOrder(SequencedLink link, int tradingDay, long orderId, long transactTimeNs) {
        link.tradingDay = tradingDay;
        link.receive(InboundType.ACCEPTED, orderId, message -> {
            message.isPossibleDuplicate = true;
            message.transactTimeNs = transactTimeNs;
        });
    }
}
