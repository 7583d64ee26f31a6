package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.KeyIdentity;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.OrderReportEntryEncoder;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.RestoreEntryEncoder;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.protocol.sbe.SessionResumeEntryEncoder;
import java.util.List;
import java.util.stream.IntStream;

/** Rolls a group's trading days, restores it, and journals the reports of a lost history. */
final class DayScenario {
    static final int CORRECT_DAY = 20270115;
    static final int MISTYPED_DAY = 20270125;

    final EngineFixture fixture;

    DayScenario() {
        fixture = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS));
    }

    void closeDay() {
        fixture.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(1, 4).forEach(venueId -> fixture.getVenue(venueId).confirmRequests());
    }

    void rollDay(int tradingDay) {
        closeDay();
        fixture.applyCommand(new Command.OpenDay(tradingDay));
        fixture.logOnStrategies();
    }

    /** The journal so far is the backup. */
    void startRestore() {
        fixture.startEpoch();
        fixture.applyEntry(new RestoreEntryEncoder().wrap(fixture.body, 0));
        fixture.applyCommand(new Command.ApplyKeys(List.of(new KeyIdentity(Role.ADMIN_OPERATE, 1, 1, "operator"))));
    }

    /** Repeats a lost opening, after which the primary resumes the sessions that have awaited it. */
    void openLostDay(int tradingDay, boolean isCorrection) {
        fixture.applyCommand(
                isCorrection ? new Command.CorrectDay(tradingDay, true) : new Command.OpenConfirmedDay(tradingDay));
        IntStream.rangeClosed(1, 4).forEach(sessionId -> resumeSession(fixture, sessionId));
    }

    static void resumeSession(EngineFixture fixture, int sessionId) {
        fixture.applyEntry(new SessionResumeEntryEncoder().wrap(fixture.body, 0).sessionId(sessionId));
    }

    /** Reports a trade that the group must not consume, so that the venue's next report has the same sequence. */
    void reportUnreadTrade(TestOrder order, int tradingDay) {
        long lastSequence = fixture.getVenue(order.venueId()).lastSequence;
        assertThat(reportTrade(order, tradingDay)).isEmpty();
        assertThat(fixture.engine.getVenueQueue(order.venueId()).getLastReportSequence())
                .isEqualTo(lastSequence);
        fixture.getVenue(order.venueId()).lastSequence = lastSequence;
    }

    void finishReplay() {
        for (int venueId = 1; venueId <= 4; venueId++) {
            fixture.getVenue(venueId).reconcileSession(100);
            fixture.getVenue(venueId).resetSession(100);
        }
    }

    void confirmRestore() {
        finishReplay();
        fixture.applyCommand(new Command.ConfirmRestore(fixture.engine.getTradingDay()));
        fixture.logOnStrategies();
    }

    void reportClose(int venueId, int tradingDay, long requestNumber) {
        sendReport(
                TestOrder.buy(0, 0, 0).withStrategy(0).withVenue(venueId),
                tradingDay,
                EventType.DAY_CLOSED,
                requestNumber);
    }

    /** Reports the acceptance and the complete fill of {@code order}. */
    List<Event> reportTrade(TestOrder order, int tradingDay) {
        sendReport(order, tradingDay, EventType.ACCEPTED, 50);
        return reportExecution(order, tradingDay, EventType.FILLED);
    }

    List<Event> reportExecution(TestOrder order, int tradingDay, EventType type) {
        return fixture.applyEntry(fixture.getVenue(order.venueId())
                .prepareFill(order, order.quantity(), order.price())
                .type(type)
                .tradingDay(tradingDay));
    }

    long getFilledNotional() {
        return fixture.getExposure().filledNotional();
    }

    private void sendReport(TestOrder order, int tradingDay, EventType type, long requestNumber) {
        fixture.applyEntry(new OrderReportEntryEncoder()
                .wrap(fixture.body, 0)
                .sessionId(order.venueId())
                .sequence(++fixture.getVenue(order.venueId()).lastSequence)
                .requestNumber(requestNumber)
                .orderId(order.id())
                .strategyId(order.strategyId())
                .tradingDay(tradingDay)
                .type(type)
                .reason(Reason.NONE));
    }
}
