package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.HaltScope;
import com.rakestone.protocol.sbe.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReplaceChainTest {
    private static final int ALIAS_CAPACITY = 20_000;
    private static final int LAST_ID = 2 * ALIAS_CAPACITY;

    private final EngineFixture fixture =
            new EngineFixture(new Capacities(64, ALIAS_CAPACITY, 4, 4, 4, 16, 1_000_000, 100_000, 500));
    private final FakeVenue venue = fixture.getVenue(1);
    private final SplittableRandom random = new SplittableRandom(1);

    /** The live version of order 1, then its pending replaces. */
    private final List<TestOrder> versions = new ArrayList<>();

    @BeforeEach
    void openOrder() {
        versions.add(fixture.openOrder(buy(1, 10, 20)));
    }

    @Test
    void burstOfReplacesEndsAtTheLastPrice() {
        LongStream.rangeClosed(2, 1000).forEach(this::sendRandomReplace);
        assertAcked(fixture.replaceOrder(buy(1001, 7, 13), 1000));

        List<Event> events = venue.confirmRequests();
        assertThat(events).hasSize(1000).last().extracting(event -> event.price).isEqualTo(13L);
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(7 * 13);
    }

    @Test
    void longQueueReservesExactlyTheMaximaOfItsVersions() {
        for (int id = 2; id < 3000; id++) {
            sendRandomReplace(id);
            while (versions.size() > 1 && random.nextInt(100) < (id % 200 < 100 ? 40 : 60)) {
                boolean isConfirmed = random.nextBoolean();
                venue.answerRequest(isConfirmed);
                versions.remove(isConfirmed ? 0 : 1);
                assertExactReservation();
            }
        }
    }

    @Test
    void rejectionsOutOfOrderKeepTheReservationExact() {
        LongStream.range(2, 100).forEach(this::sendRandomReplace);
        while (versions.size() > 1) {
            int index = random.nextInt(versions.size() - 1);
            venue.sendReport(venue.listRequests().get(index), EventType.REPLACE_REJECTED, Reason.VENUE_REJECTED);
            versions.remove(index + 1);
            assertExactReservation();
        }
    }

    @Test
    void deniedReplacesOfHaltedStrategyEvictOnlyItsOwnIds() {
        fixture.openOrder(buy(1, 10, 20).withStrategy(2));
        fixture.replaceOrder(buy(2, 10, 21).withStrategy(2), 1);
        venue.answerRequest(false);
        fixture.replaceOrder(buy(2, 10, 21), 1);
        venue.confirmRequests();
        fixture.applyCommand(new Command.Halt(new HaltTarget(HaltScope.STRATEGY, 1, "")));
        for (int id = 3; id <= LAST_ID; id++) {
            assertDenied(fixture.replaceOrder(buy(id, 11, 20), id - 1), Reason.HALTED);
        }

        assertAcked(fixture.replaceOrder(buy(3, 10, 22).withStrategy(2), 2));
        assertDenied(fixture.cancelOrder(LAST_ID + 1, 3), Reason.TARGET_ID_EVICTED);
        assertAcked(fixture.cancelOrder(LAST_ID + 2, 2));
    }

    @Test
    void quoteIsReplacedMoreOftenThanTheCapacityAndKeepsTheIdThatItTargets() {
        fixture.replaceOrder(buy(2, 10, 20), 1);
        for (int id = 3; id <= LAST_ID; id++) {
            assertAcked(fixture.replaceOrder(buy(id, 10, 20), 2));
            venue.confirmRequests();
        }
        assertAcked(fixture.cancelOrder(LAST_ID + 1, LAST_ID - ALIAS_CAPACITY / 2));
    }

    @Test
    void longChainIsDeletedInStepsAndNeverTargetsTheNextOrderInItsRow() {
        LongStream.range(2, 5000).forEach(id -> fixture.replaceOrder(buy(id, 10, 20), 1));
        fixture.cancelOrder(5000, 1);
        venue.confirmRequests();
        assertThat(fixture.engine.getNextTimerNs()).isZero();

        fixture.openOrder(buy(5001, 10, 20));
        assertDenied(fixture.cancelOrder(5002, 2), Reason.UNKNOWN_ORDER);
        fixture.finishPendingWork();
        assertDenied(fixture.cancelOrder(5003, 2), Reason.UNKNOWN_ORDER);
    }

    @Test
    void idsOfLongChainDoNotOutliveTheirDay() {
        LongStream.range(2, 100).forEach(this::sendRandomReplace);
        fixture.cancelOrder(100, 1);
        fixture.applyCommand(new Command.CloseDay());
        for (int venueId = 1; venueId <= 4; venueId++) {
            fixture.getVenue(venueId).confirmRequests();
        }
        fixture.wallClockNs += 86_400 * EngineFixture.SECOND_NS;
        fixture.applyCommand(new Command.OpenDay(EngineFixture.FIRST_DAY + 1));
        fixture.logOnStrategies();

        fixture.openOrder(buy(1, 10, 20));
        assertDenied(fixture.cancelOrder(200, 2), Reason.UNKNOWN_ORDER);
    }

    private void sendRandomReplace(long id) {
        TestOrder version = buy(id, random.nextInt(1, 1000), random.nextInt(10, 31));
        assertAcked(fixture.replaceOrder(version, id - 1));
        versions.add(version);
        assertExactReservation();
    }

    private void assertExactReservation() {
        long quantity = versions.stream().mapToLong(TestOrder::quantity).max().orElseThrow();
        long price = versions.stream().mapToLong(TestOrder::price).max().orElseThrow();
        assertThat(fixture.engine.getExposure("MAIN").workingNotional()).isEqualTo(quantity * price);
    }
}
