package com.rakestone.gateway.strategy;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.LogonDecoder;
import com.rakestone.protocol.sbe.LogonEncoder;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class LogonOrderTest {
    private final LogonOrder order = new LogonOrder();
    private final long oldConnection = order.allocateConnectionNumber();
    private final long newConnection = order.allocateConnectionNumber();

    @Test
    void firstLogonOnAnOlderConnectionIsRefusedUntilTheInstanceReconnects() {
        assertThat(order.tryRecordLogon(1, newConnection, createLogon(20, false)))
                .isTrue();

        assertThat(order.tryRecordLogon(1, oldConnection, createLogon(10, false)))
                .isFalse();
        assertThat(order.tryRecordLogon(1, order.allocateConnectionNumber(), createLogon(10, false)))
                .isTrue();
    }

    @Test
    void firstLogonOnANewerConnectionIsRefusedIfItWasOpenAtTheOtherLogon() {
        order.tryRecordLogon(1, oldConnection, createLogon(20, false));

        assertThat(order.tryRecordLogon(1, newConnection, createLogon(10, false)))
                .isFalse();
    }

    @Test
    void laterLogonsOfTheRunningInstanceDoNotDelayItsSuccessor() {
        order.tryRecordLogon(1, oldConnection, createLogon(10, false));
        long successorConnection = order.allocateConnectionNumber();
        order.tryRecordLogon(1, order.allocateConnectionNumber(), createLogon(10, 1, false));

        assertThat(order.tryRecordLogon(1, successorConnection, createLogon(20, false)))
                .isTrue();
    }

    @Test
    void sameInstanceOtherStrategiesAndObserversMayUseAnOlderConnection() {
        order.tryRecordLogon(1, newConnection, createLogon(20, false));

        assertThat(order.tryRecordLogon(1, oldConnection, createLogon(20, false)))
                .isTrue();
        assertThat(order.tryRecordLogon(2, oldConnection, createLogon(10, false)))
                .isTrue();
        assertThat(order.tryRecordLogon(1, oldConnection, createLogon(10, true)))
                .isTrue();
    }

    private static LogonDecoder createLogon(long instanceId, boolean isObserver) {
        return createLogon(instanceId, 0, isObserver);
    }

    private static LogonDecoder createLogon(long instanceId, long instanceNumber, boolean isObserver) {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[LogonEncoder.BLOCK_LENGTH]);
        new LogonEncoder()
                .wrap(buffer, 0)
                .instanceId(instanceId)
                .instanceNumber(instanceNumber)
                .flags()
                .observer(isObserver);
        return new LogonDecoder().wrap(buffer, 0, LogonEncoder.BLOCK_LENGTH, 0);
    }
}
