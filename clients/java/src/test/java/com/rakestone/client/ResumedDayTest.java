package com.rakestone.client;

import static org.assertj.core.api.Assertions.assertThat;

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
}
