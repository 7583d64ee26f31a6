package com.rakestone.audit.trail;

import com.rakestone.storage.disk.Disk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Finds an ID's orders in one group. The ID of a new order takes one pass. That of a cancel or replace takes a second
 * one, because its order is known only after the earlier records have passed.
 */
record OrderSearch(Pass pass, Disk scratchDisk, long clientOrderId) {
    interface Pass {
        /** Delivers the takeovers and the strategy's records in journal order. It may omit those of unrelated IDs. */
        void readRecords(BiConsumer<TrailRecord, RiskSource> consumer);
    }

    List<OrderHistory> findHistories() {
        Map<Integer, Long> orderIdsByDay = new HashMap<>();
        List<OrderHistory> histories;
        try (OrderIdResolver resolver = new OrderIdResolver(scratchDisk, clientOrderId, orderIdsByDay)) {
            histories = collectHistories(Map.of(), resolver::addRecord);
        }
        boolean isAmendment = orderIdsByDay.values().stream().anyMatch(orderId -> orderId != clientOrderId);
        return isAmendment ? collectHistories(orderIdsByDay, record -> {}) : histories;
    }

    private List<OrderHistory> collectHistories(Map<Integer, Long> orderIdsByDay, Consumer<TrailRecord> observer) {
        List<OrderTracker> trackers = new ArrayList<>();
        pass.readRecords((record, risk) -> {
            observer.accept(record);
            if (record.category == TrailRecord.Category.REQUEST
                    && (record.clientOrderId == clientOrderId
                            || record.clientOrderId == orderIdsByDay.getOrDefault(record.tradingDay, clientOrderId))
                    && trackers.stream().noneMatch(tracker -> tracker.getTradingDay() == record.tradingDay)) {
                trackers.add(new OrderTracker(risk, record));
            }
            trackers.forEach(tracker -> tracker.addRecord(record));
        });
        return trackers.stream().map(OrderTracker::getHistory).toList();
    }
}
