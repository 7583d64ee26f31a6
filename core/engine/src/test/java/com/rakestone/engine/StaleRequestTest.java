package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.SECOND_NS;
import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.sbe.ClockOffsetEntryEncoder;
import com.rakestone.protocol.sbe.ExpiredReplaceEntryEncoder;
import com.rakestone.protocol.sbe.Reason;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Order 1 rests at the venue with 100 at 11, as request 1. */
class StaleRequestTest {
    private EngineFixture fixture = createFixture();

    @Test
    void unsentRequestsEndAfterThreeSeconds() {
        queueOrderAndReplace();

        fixture.advanceTime(3 * SECOND_NS);
        assertThat(reconcileSession(1)).isEmpty();
        fixture.advanceTime(1);
        assertThat(reconcileSession(1)).containsExactly("CANCELED 2 SEND_DEADLINE", "REPLACE_REJECTED 3 SEND_DEADLINE");
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(1100);
    }

    @Test
    void receivedRequestsOutliveTheirDeadlineAndAHalt() {
        queueOrderAndReplace();
        fixture.advanceTime(60 * SECOND_NS);
        fixture.applyCommand(new Command.Halt(HaltTarget.FIRM));

        assertThat(reconcileSession(3)).isEmpty();
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(10 * 11 + 500 * 12);
    }

    @Test
    void failoverOfOneSecondEndsNoneOfSixtyThousandOrders() {
        LongStream.rangeClosed(2, 60_001).forEach(id -> assertAcked(fixture.submitOrder(buy(id, 1, 11))));
        fixture.advanceTime(SECOND_NS);
        fixture.failOver();

        assertThat(reconcileSession(1)).isEmpty();
        assertThat(fixture.getVenue(1).queue.getUnansweredCount()).isEqualTo(60_000);
    }

    @Test
    void clockOffsetShiftsOnlyEarlierDeadlines() {
        queueOrderAndReplace();
        applyClockOffset(60 * SECOND_NS);
        assertAcked(fixture.submitOrder(buy(4, 10, 11)));
        fixture.advanceTime(3 * SECOND_NS);
        assertThat(reconcileSession(1)).isEmpty();

        fixture.advanceTime(1);

        assertThat(reconcileSession(1)).hasSize(3);
    }

    @Test
    void haltEndsUnsentRequests() {
        queueOrderAndReplace();
        fixture.applyCommand(new Command.Halt(HaltTarget.ofSymbol("ABC")));
        assertThat(reconcileSession(1)).isEmpty();

        fixture.applyCommand(new Command.Halt(HaltTarget.ofSymbol("XYZ")));
        assertThat(reconcileSession(1)).containsExactly("CANCELED 2 HALTED", "REPLACE_REJECTED 3 HALTED");
    }

    @Test
    void reducingReplacesOutliveTheAgeLimitTheDeadlineAndAHalt() {
        LongStream.of(2, 3, 4).forEach(id -> assertAcked(replaceTooLate(buy(id, 90 - id, 11))));
        assertDenied(replaceTooLate(buy(5, 10, 12)), Reason.ORDER_TOO_OLD);
        fixture.advanceTime(60 * SECOND_NS);
        fixture.applyCommand(new Command.Halt(HaltTarget.FIRM));

        assertThat(reconcileSession(1)).isEmpty();
    }

    @Test
    void reducingReplaceIsAdmittedLikeACancel() {
        fixture = createFixture();
        fixture.applyCommand(new Command.Halt(HaltTarget.FIRM));
        assertThat(fixture.replaceOrder(buy(2, 90, 11), 1).reason).isEqualTo(Reason.NONE);
        assertDenied(fixture.replaceOrder(buy(3, 80, 12), 1), Reason.HALTED);
        assertThat(reconcileSession(1)).isEmpty();

        fixture.applyCommand(new Command.Resume(HaltTarget.FIRM));
        fixture.getVenue(1).markDown();
        assertThat(fixture.replaceOrder(buy(4, 70, 11), 1).reason).isEqualTo(Reason.NONE);
    }

    @Test
    void haltWithholdsTheReductionOfAnUnsentIncrease() {
        assertAcked(fixture.replaceOrder(buy(2, 500, 12), 1));
        fixture.applyCommand(new Command.Halt(HaltTarget.FIRM));
        assertAcked(fixture.replaceOrder(buy(3, 400, 12), 1));

        assertThat(reconcileSession(1)).containsExactly("REPLACE_REJECTED 2 HALTED", "REPLACE_REJECTED 3 HALTED");
    }

    @Test
    void oldReductionOfAnUnsentIncreaseEndsWithIt() {
        assertAcked(fixture.replaceOrder(buy(2, 500, 12), 1));
        fixture.advanceTime(6 * SECOND_NS);
        assertAcked(replaceTooLate(buy(3, 400, 12)));

        assertThat(reconcileSession(1))
                .containsExactly("REPLACE_REJECTED 2 SEND_DEADLINE", "REPLACE_REJECTED 3 SEND_DEADLINE");
    }

    @Test
    void reductionOfAConfirmedIncreaseIsSentAtAnyAge() {
        assertAcked(fixture.replaceOrder(buy(2, 500, 12), 1));
        assertAcked(fixture.replaceOrder(buy(3, 400, 12), 1));
        fixture.advanceTime(6 * SECOND_NS);
        fixture.getVenue(1).answerRequest(true);

        assertThat(reconcileSession(2)).isEmpty();
    }

    @Test
    void waitForAnAllocationCountsTowardTheDeadline() {
        GroupsFixture groups = new GroupsFixture();
        groups.setLimit(LimitType.MAX_LONG_POSITION, 400);
        assertThat(groups.sendOrder(3, buy(1, 400, 20))).isEmpty();
        fixture = groups.getGroup(3);
        fixture.advanceTime(SECOND_NS / 10);
        groups.exchangeMessages();
        assertAcked(groups.getOutcome(3, 1));

        fixture.advanceTime(3 * SECOND_NS - SECOND_NS / 10 + 1);

        assertThat(reconcileSession(0)).containsExactly("CANCELED 1 SEND_DEADLINE");
    }

    private static EngineFixture createFixture() {
        EngineFixture created = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS));
        created.openOrder(buy(1, 100, 11));
        return created;
    }

    private void queueOrderAndReplace() {
        assertAcked(fixture.submitOrder(buy(2, 10, 11)));
        assertAcked(fixture.replaceOrder(buy(3, 500, 12), 1));
    }

    private Event replaceTooLate(TestOrder version) {
        return fixture.applyRequest(new ExpiredReplaceEntryEncoder()
                .wrap(fixture.prepareReplace(version, 1).buffer(), 0)
                .ageMs(6000)
                .maxAgeMs(1000));
    }

    private List<String> reconcileSession(long lastReceivedNumber) {
        return fixture.getVenue(1).reconcileSession(lastReceivedNumber).stream()
                .map(event -> event.type + " " + event.clientOrderId + " " + event.reason)
                .toList();
    }

    private void applyClockOffset(long offsetNs) {
        fixture.wallClockNs += offsetNs;
        fixture.applyEntry(new ClockOffsetEntryEncoder().wrap(fixture.body, 0).offsetNs(offsetNs));
    }
}
