package com.rakestone.engine;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ExecutionLookup;
import com.rakestone.engine.api.ImportOutcome;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ExecutionLookupEntryEncoder;
import com.rakestone.protocol.sbe.ImportLookupEntryEncoder;
import com.rakestone.protocol.sbe.Reason;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** The operator's end of an import, and the primary's lookups, for unreplaced buys of XYZ by strategy 1. Its lookups scan the recorded events. */
final class Importer {
    private final EngineFixture fixture;
    private final List<byte[]> results = new ArrayList<>();

    Importer(EngineFixture fixture) {
        this.fixture = fixture;
    }

    static Command.ImportedExecution createRow(
            long orderId, long executionId, boolean isBust, long quantity, long price) {
        return new Command.ImportedExecution(
                EngineFixture.FIRST_DAY, 1, orderId, Long.toString(executionId), isBust, quantity, price, 0);
    }

    /** Returns each row's status. */
    List<ImportOutcome.Status> importRows(Command.ImportedExecution... rows) {
        fixture.applyCommand(new Command.ImportExecutions(List.of(rows), false));
        return finishImport();
    }

    List<ImportOutcome.Status> finishImport() {
        while (!fixture.engine.getImportLookups().isEmpty()
                || !fixture.engine.getSessionLookups().isEmpty()) {
            searchHistory();
            journalResults();
        }
        return ((ResultData.ImportProgress)
                        fixture.applyCommand(new Command.QueryImport()).data())
                .rows().stream().map(ImportOutcome::status).toList();
    }

    void searchHistory() {
        fixture.engine
                .getSessionLookups()
                .listLookups()
                .forEach(lookup -> results.add(searchReportedExecution(lookup)));
        fixture.engine.getImportLookups().listLookups().forEach(lookup -> results.add(searchExecution(lookup)));
    }

    void journalResults() {
        results.forEach(fixture::applyFrame);
        results.clear();
    }

    /** Gives the state after 131,072 later executions, without that many reports. */
    void evictRecentExecutions() {
        ((KeyedTable) fixture.getTable("recent_executions")).deleteAllRows();
        fixture.getState().group.set(GroupTable.LAST_EVICTED_EXECUTION, 1);
    }

    private byte[] searchReportedExecution(ExecutionLookup lookup) {
        InboundMessage message = lookup.message();
        ExecutionLookupEntryEncoder result = new ExecutionLookupEntryEncoder()
                .wrap(new UnsafeBuffer(new byte[ExecutionLookupEntryEncoder.BLOCK_LENGTH]), 0)
                .number(lookup.number());
        long filledQuantity = 0;
        long recoveredQuantity = 0;
        Event latest = null;
        for (Event event : fixture.output.events) {
            boolean isFill = event.type == EventType.FILLED;
            if (Math.abs(event.clientOrderId) != message.clientOrderId) {
                continue;
            }
            if (event.type == EventType.ACKED) {
                result.strategyId(1)
                        .orderId(event.clientOrderId)
                        .currentId(event.clientOrderId)
                        .orderKey(OrderKeys.removeTimeInForce(event.getOrderKey()));
            } else if (event.executionId == 0 && (isFill || event.type == EventType.BUSTED)) {
                recoveredQuantity += isFill ? event.quantity : -event.quantity;
                result.latestPrice(event.price);
            } else if (isVersionOf(event, latest, message.referencedExecutionId)) {
                latest = event;
            }
            if (isFill && event.executionId == message.executionId) {
                result.isBooked((short) 1);
            }
            filledQuantity += isFill && event.clientOrderId > 0 ? event.quantity : 0;
        }
        if (latest != null) {
            result.latestExecutionId(latest.executionId)
                    .latestQuantity(latest.quantity)
                    .latestPrice(latest.price)
                    .isLatestBusted((short) (latest.type == EventType.BUSTED ? 1 : 0));
        }
        return StagedRows.toFrame(result.filledQuantity(filledQuantity).recoveredQuantity(recoveredQuantity));
    }

    /** A correction's fill directly follows its bust. */
    private static boolean isVersionOf(Event event, Event latest, long referencedId) {
        if (latest == null) {
            return event.executionId != 0 && event.executionId == referencedId;
        }
        return event.executionId == latest.executionId
                || (latest.type == EventType.BUSTED
                        && event.reason == Reason.CORRECTION
                        && event.journalIndex == latest.journalIndex);
    }

    private byte[] searchExecution(ExecutionLookup lookup) {
        InboundMessage message = lookup.message();
        ImportLookupEntryEncoder result = new ImportLookupEntryEncoder()
                .wrap(new UnsafeBuffer(new byte[ImportLookupEntryEncoder.BLOCK_LENGTH]), 0)
                .number(lookup.number());
        long recoveredQuantity = 0;
        long unfilledQuantity = 0;
        // As in the gateway's lookup, an order without an ack has no execution until its fill is booked.
        boolean hasAckOrFill = false;
        for (Event event : fixture.output.events) {
            boolean isFill = event.type == EventType.FILLED;
            if (Math.abs(event.clientOrderId) != message.clientOrderId) {
                continue;
            }
            hasAckOrFill |= isFill || event.type == EventType.ACKED;
            if (event.type == EventType.ACKED || isFill || event.type == EventType.BUSTED) {
                unfilledQuantity += isFill ? -event.quantity : event.quantity;
            }
            if (event.type == EventType.ACKED) {
                result.orderId(event.clientOrderId)
                        .versionId(event.clientOrderId)
                        .orderKey(event.getOrderKey())
                        .venueId(event.venueId);
            } else if (hasAckOrFill && event.executionId == message.executionId) {
                result.quantity(event.quantity).price(event.price).isBusted((short) (isFill ? 0 : 1));
            } else if (event.executionId == 0 && (isFill || event.type == EventType.BUSTED)) {
                recoveredQuantity += isFill ? event.quantity : -event.quantity;
                result.recoveredQuantity(recoveredQuantity).recoveredPrice(event.price);
            }
            if (event.type == EventType.BUSTED) {
                result.hasBust((short) 1);
            }
        }
        return StagedRows.toFrame(result.unfilledQuantity(Math.max(0, unfilledQuantity) + recoveredQuantity));
    }
}
