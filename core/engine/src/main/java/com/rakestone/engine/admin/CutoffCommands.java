package com.rakestone.engine.admin;

import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.ledger.ProvisionalSettlement;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.PositionCutoffs;
import com.rakestone.engine.risk.Amounts;
import com.rakestone.engine.state.CutoffTable;
import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.LateExecutionTable;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.StagingTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.SlotTable;
import com.rakestone.engine.venue.CarriedExposure;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.sbe.CommandEntryDecoder;
import com.rakestone.protocol.sbe.StagedCutoffDecoder;
import java.time.Instant;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Records the cutoffs of loads and of statements. The client adds the executions after a load's cutoff to its rows. */
final class CutoffCommands {
    private final State state;
    private final EntryContext context;
    private final PositionCutoffs cutoffs;
    private final LateExecutionTable executions;
    private final CarriedExposure carriedExposure;

    CutoffCommands(EngineServices services) {
        state = services.state();
        context = services.context();
        cutoffs = new PositionCutoffs(services);
        executions = state.lateExecutions;
        carriedExposure = new CarriedExposure(services);
    }

    /** {@code cutoffText} has 16 hexadecimal digits, which are 0 for a load without a cutoff. */
    ResultData.LaterExecutions listLaterExecutions(String cutoffText) {
        long cutoffNs = parseCutoffNs(cutoffText);
        Map<PositionKey, Long> changes = new LinkedHashMap<>();
        if (cutoffNs != 0) {
            requireValidCutoff(cutoffNs);
            cutoffs.streamReplacedRows()
                    .filter(row -> executions.get(row, LateExecutionTable.VENUE_TIME_NS) > cutoffNs)
                    .forEach(row -> changes.merge(
                            new PositionKey(
                                    state.accounts.getName(executions.getInt(row, LateExecutionTable.ACCOUNT_ID)),
                                    state.symbols.getName(executions.getInt(row, LateExecutionTable.SYMBOL_ID))),
                            executions.get(row, LateExecutionTable.POSITION_CHANGE),
                            Amounts::addSaturated));
        }
        return new ResultData.LaterExecutions(
                context.index,
                changes.entrySet().stream()
                        .map(sum -> new OpeningPosition(
                                sum.getKey().account(), sum.getKey().symbol(), sum.getValue()))
                        .toList(),
                listUnreadSessions());
    }

    /**
     * Changes nothing if it refuses the cutoff.
     *
     * @param rowCount the number of prepared rows, which the cutoff's row follows
     */
    void recordCutoff(int rowCount, int lastIncludedDay) {
        StagedCutoffDecoder row = state.staging.decodeRow(rowCount + 1, new StagedCutoffDecoder());
        long timeNs = row.timeNs();
        requireValidCutoff(timeNs);
        if (cutoffs.streamReplacedRows()
                .anyMatch(late -> executions.get(late, LateExecutionTable.JOURNAL_INDEX) > row.queryIndex())) {
            throw new CommandRefusal("a late execution was booked after the positions were read; repeat the load");
        }
        if (row.isComplete() != 0) {
            state.cutoffs.replaceAllCutoffs(lastIncludedDay, timeNs);
            return;
        }
        long newCount = streamPositions(rowCount)
                .filter(position ->
                        state.cutoffs.findRow(getAccountId(position), getSymbolId(position)) == SlotTable.NO_ROW)
                .count();
        if (state.cutoffs.countPartialCutoffs() + newCount > CutoffTable.MAX_ROW_COUNT) {
            throw new CommandRefusal("partial loads would give more than " + CutoffTable.MAX_ROW_COUNT
                    + " positions a cutoff of their own; load all positions instead");
        }
        streamPositions(rowCount)
                .forEach(position -> state.cutoffs.putCutoff(
                        getAccountId(position), getSymbolId(position), lastIncludedDay, timeNs));
    }

    /** Returns the number of the venue's unsettled reservations and provisional orders that remain. */
    long settleVenue(CommandEntryDecoder entry, ProvisionalSettlement settlement) {
        int venueId = Validation.requireId("venueId", entry.targetId());
        long cutoffNs = parseCutoffNs(entry.targetName());
        requirePastTime(cutoffNs);
        if (entry.minKeyGeneration() == 0) {
            settlement.describeUnstatedFill(venueId, cutoffNs).ifPresent(fill -> {
                throw new CommandRefusal(
                        "the statement lacks " + fill + ", which its CumQty showed, so nothing was settled;"
                                + " import a complete file, or add --bust-recovered-fills if the venue has no such fill");
            });
        }
        return settlement.settleVenue(venueId, cutoffNs) + carriedExposure.settleVenue(venueId, cutoffNs);
    }

    static long parseCutoffNs(String cutoffText) {
        if (!cutoffText.matches("\\p{XDigit}{16}")) {
            throw new CommandRefusal("cutoffNs '" + cutoffText + "' must have 16 hexadecimal digits");
        }
        return HexFormat.fromHexDigitsToLong(cutoffText);
    }

    void requirePastTime(long cutoffNs) {
        if (cutoffNs <= 0 || cutoffNs > context.wallClockNs) {
            throw new CommandRefusal("the cutoff " + formatTime(cutoffNs) + " is not in the past; the time is "
                    + formatTime(context.wallClockNs));
        }
    }

    private void requireValidCutoff(long cutoffNs) {
        String subject = "the cutoff " + formatTime(cutoffNs);
        requirePastTime(cutoffNs);
        if (cutoffNs < cutoffs.getEarliestCutoffNs()) {
            throw new CommandRefusal(subject + " may precede executions that the load would erase; use a file as of "
                    + formatTime(cutoffs.getEarliestCutoffNs()) + " or later");
        } else if (state.group.isSet(GroupTable.IS_RESTORING)) {
            throw new CommandRefusal(subject + " needs the executions that the restore is still replaying");
        } else if (state.movedExecutions.size() > 0) {
            // The holder would add such an execution to a position that has it.
            throw new CommandRefusal("executions of a moved account await their transfer; repeat the load");
        }
    }

    private List<String> listUnreadSessions() {
        return state.sessions
                .streamTopologyIds()
                .filter(id -> state.sessions.isSet(id, SessionTable.IS_DOWN)
                        || state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED))
                .mapToObj(state.sessions::describeSession)
                .toList();
    }

    private IntStream streamPositions(int rowCount) {
        return IntStream.rangeClosed(1, rowCount).map(row -> state.staging.getInt(row, StagingTable.TARGET));
    }

    private int getAccountId(int position) {
        return state.positions.getInt(position, PositionTable.ACCOUNT_ID);
    }

    private int getSymbolId(int position) {
        return state.positions.getInt(position, PositionTable.SYMBOL_ID);
    }

    static String formatTime(long timeNs) {
        return Instant.EPOCH.plusNanos(timeNs).toString();
    }
}
