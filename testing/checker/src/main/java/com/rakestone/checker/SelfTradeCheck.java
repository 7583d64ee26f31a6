package com.rakestone.checker;

import com.rakestone.checker.result.Check;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.reference.LimitType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Replays one account's journal in one group, and checks that no ack crosses one of its working orders at the same venue. */
final class SelfTradeCheck {
    private record BookSide(int venueId, int symbolId, boolean isBuy) {}

    private record Ack(
            int strategyId,
            Admission admission,
            BookSide otherSide,
            long price,
            boolean canRest,
            int earlierAdditionCount) {}

    private record Addition(int strategyId, BookSide side, long price) {}

    private final RunContext run;
    private final String account;

    /** The number of orders at each price. Prices of sells are negated, so the last one is the best on both sides. */
    private final Map<BookSide, NavigableMap<Long, Integer>> books = new HashMap<>();

    /** Changes at one journal index have no known order, so its acks are checked after the last of them. */
    private final List<Ack> uncheckedAcks = new ArrayList<>();

    /** The orders that acks at the current index have added. Only those of one strategy are in a known order. */
    private final List<Addition> additions = new ArrayList<>();

    private long currentIndex;

    SelfTradeCheck(RunContext run, String account) {
        this.run = run;
        this.account = account;
    }

    void checkJournal(List<StrategyStream> journal) {
        ExposureChange.mergeChanges(journal, ExposureChange.ORDERING_KEY_COLUMN, this::applyChange);
        checkAcks();
    }

    private void applyChange(ExposureChange change, int strategyId) {
        if (change.orderingKey != currentIndex) {
            checkAcks();
            currentIndex = change.orderingKey;
        }
        if (change.isAdmission() && change.newRestingPrice != change.oldRestingPrice) {
            additions.add(new Addition(
                    strategyId,
                    new BookSide(change.venueId, change.symbolId, change.newRestingPrice > 0),
                    change.newRestingPrice));
        }
        countOrder(change, change.oldRestingPrice, -1);
        countOrder(change, change.newRestingPrice, 1);
        if (change.requestedPrice != 0
                && run.getLimits(account).isCertainlyEnabled(change.admission, LimitType.PREVENT_SELF_TRADES)) {
            BookSide otherSide = new BookSide(change.venueId, change.symbolId, change.requestedPrice < 0);
            uncheckedAcks.add(new Ack(
                    strategyId,
                    change.admission,
                    otherSide,
                    change.requestedPrice,
                    change.newRestingPrice != 0,
                    additions.size()));
        }
    }

    private void countOrder(ExposureChange change, long price, int increment) {
        if (price != 0) {
            NavigableMap<Long, Integer> book = getBook(new BookSide(change.venueId, change.symbolId, price > 0));
            book.merge(price, increment, Integer::sum);
            book.remove(price, 0);
        }
    }

    private void checkAcks() {
        for (Ack ack : uncheckedAcks) {
            Long crossedPrice = getBook(ack.otherSide).ceilingKey(-ack.price);
            while (crossedPrice != null
                    && !ack.canRest
                    && countPossiblyLaterOrders(ack, crossedPrice)
                            >= getBook(ack.otherSide).getOrDefault(crossedPrice, 0)) {
                crossedPrice = getBook(ack.otherSide).higherKey(crossedPrice);
            }
            if (crossedPrice != null) {
                run.violations.addViolation(
                        Check.SELF_TRADE,
                        ack.strategyId,
                        ack.admission.clientOrderId(),
                        "price " + Prices.format(Math.abs(ack.price)) + " was acked while account " + account
                                + " had an order on the other side at " + Prices.format(Math.abs(crossedPrice)));
            }
        }
        uncheckedAcks.clear();
        additions.clear();
    }

    private long countPossiblyLaterOrders(Ack ack, long price) {
        return IntStream.range(0, additions.size())
                .filter(index -> index >= ack.earlierAdditionCount || additions.get(index).strategyId != ack.strategyId)
                .mapToObj(additions::get)
                .filter(addition -> addition.side.equals(ack.otherSide) && addition.price == price)
                .count();
    }

    private NavigableMap<Long, Integer> getBook(BookSide side) {
        return books.computeIfAbsent(side, key -> new TreeMap<>());
    }
}
