package com.rakestone.checker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The counts of one or more strategies, and their input to the checks that span strategies. */
final class JoinOutput {
    final RequestCounter counter = new RequestCounter();
    final Map<String, AccountStreams> streamsByAccount = new HashMap<>();
    final Map<String, List<StrategyStream>> streamsBySession = new HashMap<>();

    long orderCount;

    void addOrder(Order order) {
        orderCount++;
        if (LimitDenial.isLimitReason(order.newRequest.reason)) {
            getStreams(order.account).denials().add(LimitDenial.of(order));
        }
    }

    void addLedgerStream(String account, StrategyStream stream) {
        getStreams(account).ledgers().add(stream);
    }

    void addJournalStream(String account, int groupId, StrategyStream stream) {
        getStreams(account)
                .journalsByGroup()
                .computeIfAbsent(groupId, key -> new ArrayList<>())
                .add(stream);
    }

    void addSessionStream(String session, StrategyStream stream) {
        streamsBySession.computeIfAbsent(session, key -> new ArrayList<>()).add(stream);
    }

    void addAll(JoinOutput other) {
        counter.addAll(other.counter);
        orderCount += other.orderCount;
        other.streamsBySession.forEach(
                (session, streams) -> streams.forEach(stream -> addSessionStream(session, stream)));
        other.streamsByAccount.forEach((account, accountStreams) -> {
            getStreams(account).ledgers().addAll(accountStreams.ledgers());
            getStreams(account).denials().addAll(accountStreams.denials());
            accountStreams
                    .journalsByGroup()
                    .forEach((groupId, streams) ->
                            streams.forEach(stream -> addJournalStream(account, groupId, stream)));
        });
    }

    AccountStreams getStreams(String account) {
        return streamsByAccount.computeIfAbsent(
                account, key -> new AccountStreams(new ArrayList<>(), new TreeMap<>(), new ArrayList<>()));
    }

    /** The {@link ExposureChange}s of one account, as the venues saw them and as each group journaled them. */
    record AccountStreams(
            List<StrategyStream> ledgers,
            Map<Integer, List<StrategyStream>> journalsByGroup,
            List<LimitDenial> denials) {
        List<StrategyStream> listJournals() {
            return journalsByGroup.values().stream().flatMap(List::stream).toList();
        }
    }
}
