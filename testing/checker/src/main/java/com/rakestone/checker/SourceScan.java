package com.rakestone.checker;

import com.rakestone.checker.history.EventRow;
import com.rakestone.checker.history.RowSource;
import com.rakestone.checker.history.RunMetadata;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.checker.history.VenueRow;
import com.rakestone.checker.result.SessionActivity;
import com.rakestone.config.InvalidInputException;
import com.rakestone.protocol.sbe.EventType;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads one source of a history and partitions its rows by strategy. Owned by one thread at a time. */
final class SourceScan {
    private final NameDictionary names;
    private final Int2ObjectOpenHashMap<StrategyRecords> recordsByStrategy = new Int2ObjectOpenHashMap<>();
    private final Map<String, FencingCheck> fencingByVenue = new HashMap<>();
    private final Int2LongOpenHashMap journalIndexByGroup = new Int2LongOpenHashMap();
    private long fillCount;
    private long lastTimeNs = Long.MIN_VALUE;

    SourceScan(NameDictionary names) {
        this.names = names;
    }

    SourceScan scanTrace(RowSource<TraceRow> source, RunMetadata metadata) {
        source.forEachRow(row -> {
            getRecords(row.strategyId).addTraceRow(row);
            lastTimeNs = Math.max(lastTimeNs, metadata.toIntendedTimeNs(row));
        });
        return this;
    }

    SourceScan scanEvents(RowSource<EventRow> source) {
        source.forEachRow(row -> {
            getRecords(row.strategyId).addEventRow(row);
            lastTimeNs = Math.max(lastTimeNs, row.receiveTimeNs);
            fillCount += row.event.type == EventType.FILLED ? 1 : 0;
            journalIndexByGroup.mergeLong(row.groupId, row.event.journalIndex, Math::max);
        });
        return this;
    }

    SourceScan scanLedgers(RowSource<VenueRow> source, ViolationLog violations) {
        source.forEachRow(row -> {
            FencingCheck fencing = fencingByVenue.computeIfAbsent(row.venue, venue -> new FencingCheck(violations));
            fencing.checkRow(row);
            if (row.type.isArrival() || row.type.isReport()) {
                getRecords(row.strategyId).addVenueRow(row, fencing.getRowCount());
            }
        });
        return this;
    }

    /** Moves the rows of a later source into this scan. */
    void mergeScan(SourceScan later) {
        later.removeRecords().forEach(records -> getRecords(records.strategyId).addAll(records));
        later.fencingByVenue.forEach((venue, fencing) -> {
            if (fencingByVenue.put(venue, fencing) != null) {
                throw new InvalidInputException("venue '" + venue + "' has rows in more than one ledger source");
            }
        });
        later.journalIndexByGroup
                .int2LongEntrySet()
                .forEach(entry -> journalIndexByGroup.mergeLong(entry.getIntKey(), entry.getLongValue(), Math::max));
        fillCount += later.fillCount;
        lastTimeNs = Math.max(lastTimeNs, later.lastTimeNs);
    }

    /** Returns the records and drops this scan's references, so that each can be collected after its join. */
    List<StrategyRecords> removeRecords() {
        List<StrategyRecords> records = new ArrayList<>(recordsByStrategy.values());
        recordsByStrategy.clear();
        return records;
    }

    /** Returns the latest intended or receive time. */
    long getLastTimeNs() {
        return lastTimeNs;
    }

    long getFillCount() {
        return fillCount;
    }

    long countJournalEntries() {
        return journalIndexByGroup.values().longStream().sum();
    }

    SessionActivity getSessionActivity() {
        return FencingCheck.summarizeActivity(fencingByVenue.values());
    }

    private StrategyRecords getRecords(int strategyId) {
        StrategyRecords records = recordsByStrategy.get(strategyId);
        if (records == null) {
            records = new StrategyRecords(strategyId, names);
            recordsByStrategy.put(strategyId, records);
        }
        return records;
    }
}
