package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.SECOND_NS;
import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertEvents;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.RecordingOutput.Logout;
import com.rakestone.engine.api.AcceptedLogon;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.DisconnectEntryEncoder;
import com.rakestone.protocol.sbe.ImageEndDecoder;
import com.rakestone.protocol.sbe.ImageOrderDecoder;
import com.rakestone.protocol.sbe.ImagePositionDecoder;
import com.rakestone.protocol.sbe.LogonEntryEncoder;
import com.rakestone.protocol.sbe.LogoutReason;
import com.rakestone.protocol.sbe.Role;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class LogonTest {
    private final EngineFixture fixture = new EngineFixture();
    private final FakeVenue venue = fixture.getVenue(1);
    private final List<Logout> logouts = fixture.output.logouts;

    /** A frozen strategy wakes after its replacement has logged on. It is superseded, also after a failover. */
    @Test
    void supersededInstanceCannotReturn() {
        fixture.openOrder(buy(1, 10, 20));
        int staleLogonNumber = fixture.getLogonNumber(1);
        fixture.applyEntry(fixture.prepareLogon(1).instanceId(77).connectionToken(77));
        assertThat(fixture.applyEntry(fixture.prepareOrder(buy(2, 10, 20)).logonNumber(staleLogonNumber)))
                .isEmpty();
        fixture.startEpoch();
        fixture.applyEntry(fixture.prepareLogon(1).instanceNumber(1).connectionToken(78));
        assertThat(logouts)
                .containsExactly(
                        new Logout(1, LogoutReason.SESSION_SUPERSEDED),
                        new Logout(78, LogoutReason.SESSION_SUPERSEDED));
    }

    /** As above, but the frozen instance never received its first reply, and 100 replacements have traded since. */
    @Test
    void instanceWithoutInstanceNumberIsSupersededToo() {
        for (int id = 100; id < 200; id++) {
            fixture.applyEntry(fixture.prepareLogon(1).instanceId(id).connectionToken(id));
            fixture.openOrder(buy(id, 1, 20));
        }
        fixture.applyEntry(fixture.prepareLogon(1).connectionToken(78));
        assertThat(logouts).endsWith(new Logout(78, LogoutReason.SESSION_SUPERSEDED));
        assertAcked(fixture.submitOrder(buy(200, 1, 20)));
    }

    @Test
    void newEpochEndsEveryLogon() {
        fixture.startEpoch();
        assertThat(fixture.applyEntry(fixture.prepareOrder(buy(1, 10, 20)))).isEmpty();
        fixture.logOnStrategies();
        assertThat(fixture.submitOrder(buy(1, 10, 20)).sequence).isEqualTo(1);
    }

    @Test
    void refusedLogonsAndObserversLeaveCurrentLogonIntact() {
        fixture.applyEntry(fixture.prepareLogon(9));
        fixture.applyEntry(fixture.prepareLogon(1).epoch(7));
        fixture.applyEntry(fixture.prepareLogon(1).tradingDay(20270107));
        fixture.applyEntry(fixture.prepareLogon(1).lastSequence(1));
        fixture.applyEntry(fixture.prepareLogon(1).instanceId(0));
        LogonEntryEncoder observer = fixture.prepareLogon(1).instanceId(77).connectionToken(77);
        observer.flags().observer(true);
        fixture.applyEntry(observer);
        assertThat(logouts)
                .map(Logout::reason)
                .containsExactly(
                        LogoutReason.UNKNOWN_STRATEGY,
                        LogoutReason.NOT_PRIMARY,
                        LogoutReason.WRONG_TRADING_DAY,
                        LogoutReason.INVALID_SEQUENCE,
                        LogoutReason.PROTOCOL_ERROR);
        assertAcked(fixture.submitOrder(buy(1, 10, 20)));
    }

    @Test
    void revocationEndsLogonOfOldKey() {
        fixture.applyCommand(new Command.RevokeKeys(Role.STRATEGY, 1, 2));
        fixture.applyEntry(fixture.prepareLogon(1).keyGeneration(1).connectionToken(77));
        assertThat(logouts)
                .containsExactly(new Logout(1, LogoutReason.KEY_REVOKED), new Logout(77, LogoutReason.KEY_REVOKED));
        assertThat(fixture.output.referenceData.getMinKeyGeneration(Role.STRATEGY, 1))
                .isEqualTo(2);
        fixture.applyEntry(fixture.prepareLogon(1).keyGeneration(2));
        assertAcked(fixture.submitOrder(buy(1, 10, 20)));
    }

    @Test
    void stateImageHoldsOpenOrdersAndPositions() {
        TestOrder order = fixture.openOrder(sell(1, 10, 20));
        fixture.replaceOrder(sell(7, 12, 21), 1);
        venue.confirmRequests();
        venue.fillOrder(order, 4, 21);
        LogonEntryEncoder logon = fixture.prepareLogon(1);
        logon.flags().stateImage(true);
        fixture.engine.getImageSource().setEnabled(true);
        fixture.applyEntry(logon);
        assertThat(fixture.engine.getImageSource().continueImage(1)).isFalse();
        assertThat(fixture.output.logons).endsWith(new AcceptedLogon(1, 1, 2, 1, 5, 7, EngineFixture.FIRST_DAY));
        List<UnsafeBuffer> frames = fixture.output.imageFrames;
        assertThat(frames)
                .map(frame -> Frame.getType(frame, 0))
                .containsExactly(
                        ImageOrderDecoder.TEMPLATE_ID, ImagePositionDecoder.TEMPLATE_ID, ImageEndDecoder.TEMPLATE_ID);
        assertThat(new ImageOrderDecoder()
                        .wrap(frames.get(0), Frame.HEADER_LENGTH, 0, 0)
                        .toString())
                .endsWith("orderId=1|clientOrderId=7|quantity=12|filledQuantity=4|price=21|account=MAIN|symbol=XYZ"
                        + "|venueId=1|side=SELL|timeInForce=DAY");
        assertThat(new ImagePositionDecoder()
                        .wrap(frames.get(1), Frame.HEADER_LENGTH, 0, 0)
                        .toString())
                .endsWith("position=-4|account=MAIN|symbol=XYZ");
    }

    @Test
    void gracePeriodRestartsAtTakeover() {
        disconnectWithOpenOrder();
        fixture.advanceTime(SECOND_NS - 1);
        fixture.startEpoch();
        fixture.finishPendingWork();
        fixture.advanceTime(SECOND_NS - 1);
        assertThat(venue.listRequests()).isEmpty();
        fixture.advanceTime(1);
        assertEvents(venue.confirmRequests(), "CANCELED 1 STRATEGY_DISCONNECTED");
        assertThat(fixture.engine.getNextTimerNs()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void logonWithinGracePeriodKeepsOrders() {
        disconnectWithOpenOrder();
        fixture.logOnStrategies();
        fixture.advanceTime(2 * SECOND_NS);
        assertThat(venue.listRequests()).isEmpty();
        assertThat(fixture.engine.getNextTimerNs()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void manualLogonLetsGracePeriodOfSupersededInstanceExpire() {
        openOrderWithCancelOnDisconnect();
        logOnManually(77);
        disconnectStrategy();
        fixture.advanceTime(SECOND_NS - 1);
        logOnManually(78);
        assertThat(venue.listRequests()).isEmpty();

        fixture.advanceTime(1);
        assertEvents(venue.confirmRequests(), "CANCELED 1 STRATEGY_DISCONNECTED");
    }

    @Test
    void manualOrderAfterExpiredGracePeriodStaysOpen() {
        disconnectWithOpenOrder();
        fixture.advanceTime(SECOND_NS);
        logOnManually(77);
        fixture.openOrder(sell(2, 10, 20));
        disconnectStrategy();
        fixture.startEpoch();

        fixture.advanceTime(2 * SECOND_NS);
        assertThat(venue.listRequests()).isEmpty();
    }

    private void logOnManually(long instanceId) {
        LogonEntryEncoder logon = fixture.prepareLogon(1).instanceId(instanceId).connectionToken(instanceId);
        logon.flags().manual(true);
        fixture.applyEntry(logon);
    }

    private void openOrderWithCancelOnDisconnect() {
        LogonEntryEncoder logon = fixture.prepareLogon(1).gracePeriodMs(1000);
        logon.flags().cancelOnDisconnect(true);
        fixture.applyEntry(logon);
        fixture.openOrder(buy(1, 10, 20));
    }

    private void disconnectStrategy() {
        fixture.applyEntry(new DisconnectEntryEncoder()
                .wrap(fixture.body, 0)
                .strategyId(1)
                .logonNumber(fixture.getLogonNumber(1)));
    }

    private void disconnectWithOpenOrder() {
        openOrderWithCancelOnDisconnect();
        disconnectStrategy();
        assertThat(fixture.engine.getNextTimerNs()).isEqualTo(SECOND_NS);
    }
}
