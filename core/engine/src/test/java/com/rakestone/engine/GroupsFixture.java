package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.AllocationOutbox;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.AllocationConfirmationEntryEncoder;
import com.rakestone.protocol.sbe.AllocationEntryEncoder;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Four engines that share the limits of MAIN, whose home is group 1. A test carries their messages, so it decides when
 * each one arrives. Every group trades through its own venue 1.
 */
final class GroupsFixture {
    static final int HOME = 1;
    static final List<Integer> GROUP_IDS = List.of(HOME, 2, 3, 4);
    static final long MAX_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(Topology.Sharing.DEFAULT_MAX_WAIT_MS);

    private static final int MAX_EXCHANGE_ROUNDS = 200;

    final Set<Integer> isolatedGroupIds = new HashSet<>();

    /** Of ABC in the home group. */
    long movedBandTop = 30;

    private final List<EngineFixture> groups;

    GroupsFixture() {
        this(List.of("MAIN"));
    }

    GroupsFixture(List<String> sharedAccounts) {
        groups = GROUP_IDS.stream()
                .map(groupId -> new EngineFixture(createTopology(groupId, GROUP_IDS, sharedAccounts)))
                .toList();
        exchangeMessages();
    }

    static Topology createTopology(int groupId, List<Integer> groupIds) {
        return createTopology(groupId, groupIds, groupIds.isEmpty() ? List.of() : List.of("MAIN"));
    }

    static Topology createTopology(int groupId, List<Integer> groupIds, List<String> sharedAccounts) {
        Topology base = EngineFixture.createTopology(Capacities.DEFAULTS);
        return new Topology(
                base.rulesVersion(),
                base.capacities(),
                base.sessions(),
                base.routes(),
                base.strategies(),
                new Topology.Sharing(
                        groupId,
                        Topology.Sharing.DEFAULT_MAX_WAIT_MS,
                        sharedAccounts.stream()
                                .map(account -> new Topology.SharedAccount(account, groupIds))
                                .toList()));
    }

    EngineFixture getGroup(int groupId) {
        return groups.get(groupId - 1);
    }

    List<EngineFixture> getGroups() {
        return groups;
    }

    void setLimit(LimitType type, long value) {
        groups.forEach(group -> group.setLimit(type, value));
        exchangeMessages();
    }

    void applyCommand(Command command) {
        groups.forEach(group -> group.applyCommand(command));
        exchangeMessages();
    }

    void moveHomeBand(long referencePrice) {
        getGroup(HOME)
                .applyCommand(
                        new Command.ApplySymbols(List.of(new SymbolDefinition("ABC", referencePrice, 1, 1, 5000))));
        movedBandTop = referencePrice * 3 / 2;
    }

    void advanceTime(long durationNs) {
        groups.forEach(group -> group.advanceTime(durationNs));
        exchangeMessages();
    }

    /** Returns the order's outcome after the transfers that it causes. */
    Event submitOrder(int groupId, TestOrder order) {
        sendOrder(groupId, order);
        exchangeMessages();
        return getOutcome(groupId, order.id());
    }

    /** Returns the events that the order causes at once. */
    List<Event> sendOrder(int groupId, TestOrder order) {
        return getGroup(groupId).applyEntry(getGroup(groupId).prepareOrder(order));
    }

    Event getOutcome(int groupId, long clientOrderId) {
        List<Event> outcomes = getGroup(groupId).output.events.stream()
                .filter(event ->
                        event.clientOrderId == clientOrderId && event.sequence != 0 && Event.isOutcome(event.type))
                .toList();
        assertThat(outcomes).as("outcomes of clientOrderId %d", clientOrderId).hasSize(1);
        return outcomes.get(0);
    }

    boolean hasPendingCut() {
        return groups.stream()
                .anyMatch(group -> group.engine.getAllocationSummary().hasPendingCut());
    }

    /** Returns each group's allocation; for a symbol without a row, that of its base row. */
    List<ResultData.Allocation> getAllocations(LimitType type, String symbol) {
        return groups.stream()
                .map(group -> group.engine.getAllocations().stream()
                        .filter(row -> row.type() == type
                                && List.of(LimitValues.ALL_SYMBOLS, symbol).contains(row.symbol()))
                        .reduce((baseRow, symbolRow) -> symbolRow)
                        .orElseThrow())
                .toList();
    }

    /** Carries messages between the groups that are not isolated, until none is left. */
    void exchangeMessages() {
        for (int round = 0; round < MAX_EXCHANGE_ROUNDS; round++) {
            int messageCount = 0;
            for (int memberId : GROUP_IDS.subList(1, GROUP_IDS.size())) {
                messageCount += deliverMessages(HOME, memberId, Integer.MAX_VALUE);
                messageCount += deliverMessages(memberId, HOME, Integer.MAX_VALUE);
            }
            if (messageCount == 0 && round > 0) {
                return;
            }
        }
        throw new AssertionError("the groups still exchange messages after " + MAX_EXCHANGE_ROUNDS + " rounds");
    }

    /** Delivers unconfirmed messages, duplicates included, and a confirmation if all fit {@code maxCount}. Returns the number applied. */
    int deliverMessages(int sourceId, int targetId, int maxCount) {
        if (isolatedGroupIds.contains(sourceId) || isolatedGroupIds.contains(targetId)) {
            return 0;
        }
        AllocationOutbox outbox = getGroup(sourceId).engine.getAllocationOutbox();
        EngineFixture target = getGroup(targetId);
        long confirmedNumber = outbox.getConfirmedNumber(targetId);
        int messageCount = (int) Math.min(maxCount, outbox.getLastNumber(targetId) - confirmedNumber);
        long receivedNumber = target.engine.getAllocationOutbox().getReceivedNumber(sourceId);
        for (int index = 1; index <= messageCount; index++) {
            target.body.putBytes(
                    0, outbox.getMessage(targetId, confirmedNumber + index), 0, AllocationEntryEncoder.BLOCK_LENGTH);
            target.applyEntry(new AllocationEntryEncoder().wrap(target.body, 0));
        }
        if (messageCount < maxCount) {
            target.applyEntry(new AllocationConfirmationEntryEncoder()
                    .wrap(target.body, 0)
                    .groupId(sourceId)
                    .number(outbox.getReceivedNumber(targetId)));
        }
        return (int) (target.engine.getAllocationOutbox().getReceivedNumber(sourceId) - receivedNumber);
    }
}
