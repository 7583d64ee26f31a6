package com.rakestone.client;

import com.rakestone.protocol.Event;

/**
 * Receives a strategy's events, on the thread that calls {@link GatewayClient#poll}. A callback may send requests. If it
 * throws, the exception propagates from {@code poll} and the event counts as delivered.
 */
@FunctionalInterface
public interface ClientListener {
    /** Receives the next event of a group. {@code event} is overwritten after the call. */
    void onEvent(int groupId, Event event);

    /** Receives a group's state once, before its first event, unless the group has a {@link ResumePoint}. */
    default void onStateImage(int groupId, StateImage image) {}

    /** With an {@link OrderCache}: receives the halts and limits at the first logon, and then their changes. */
    default void onRiskNotice(int groupId, RiskNotice notice) {}

    /**
     * With an observer key, from release 0.4.0 of the gateway: {@code strategyId} may have events of {@code account}, which is an
     * account of the observed strategy. If it is empty, {@code strategyId} may have lost any account in this trading day.
     */
    default void onPermission(int groupId, int strategyId, String account) {}

    /** At a manual observer's logon, from version 4: the cluster has lost a group, and with it that group's used IDs. */
    default void onRemovedGroup() {}

    /** With {@link ClientOptions.Builder#selectOrder}, during a long search: the gateway has yet to scan {@code eventCount} events. */
    default void onSearchProgress(int groupId, long eventCount) {}

    /** Called once if the client stops for good. By default it throws, so that the end cannot go unnoticed. */
    default void onTerminated(ClientTerminatedException termination) {
        throw termination;
    }
}
