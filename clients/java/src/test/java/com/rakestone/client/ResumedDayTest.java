package com.rakestone.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.Side;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResumedDayTest {
    @ParameterizedTest
    @CsvSource({"false, 20270108", "true, 0"})
    void groupWithoutAResumePointIsBoundToTheDayOfTheOthers(boolean isObserver, int expectedDay) {
        ClientFixture fixture = new ClientFixture(2);
        fixture.startClient(builder -> builder.observer(isObserver).resumeFrom(1, new ResumePoint(20270108, 5)));

        FakeReplica primary = fixture.replicas.get(3);
        primary.announceEpoch(3);
        fixture.exchangeFrames();

        assertThat(primary.getLastLogon().tradingDay()).isEqualTo(expectedDay);
    }

    @ParameterizedTest
    @CsvSource({"0, true, false, 1", "0, true, true, 0", "0, false, false, 0", "20270108, true, false, 0"})
    void eachLogonChecksThePreviousDayOnlyForAChosenIdOfAnUnstatedDay(
            int resumedDay, boolean isEnabled, boolean isAllocated, int expectedCount) {
        ClientFixture fixture = new ClientFixture(1);
        GatewayClient client = fixture.startClient(
                builder -> builder.checkPreviousDay(isEnabled).resumeFrom(1, new ResumePoint(resumedDay, 0)));
        FakeReplica primary = fixture.electPrimary(0, 3, 0);

        client.submitOrder(new NewOrder()
                .setClientOrderId(isAllocated ? client.allocateClientOrderId() : 7)
                .setVenue("ALPHA")
                .setAccount("A")
                .setSymbol("S")
                .setSide(Side.BUY)
                .setQuantity(1)
                .setPrice(1));
        fixture.exchangeFrames();
        FakeReplica successor = fixture.electPrimary(1, 4, 0);

        assertThat(successor.takeRequests()).hasSize(1);
        assertThat(primary.previousDayCheckCount).isEqualTo(expectedCount);
        assertThat(successor.previousDayCheckCount).isEqualTo(expectedCount);
    }
}
