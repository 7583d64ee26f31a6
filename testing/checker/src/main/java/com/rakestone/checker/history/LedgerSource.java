package com.rakestone.checker.history;

import com.rakestone.config.VenueConfiguration;
import com.rakestone.protocol.NameTable;
import com.rakestone.protocol.TradingDays;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.venue.ledger.LedgerReader;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a simulated venue's ledger as the rows of venue.csv: every session row, and the others of {@code tradingDay}. */
public record LedgerSource(Supplier<LedgerReader> ledgerOpener, int tradingDay) implements RowSource<VenueRow> {
    /** The ledger's end-of-day rows have no counterpart in a history. */
    private static final Map<LedgerRowType, VenueRowType> ROW_TYPES = Stream.of(VenueRowType.values())
            .collect(Collectors.toMap(type -> LedgerRowType.valueOf(type.name()), type -> type));

    public static List<RowSource<VenueRow>> openAll(List<VenueConfiguration> venues, int tradingDay) {
        return venues.stream()
                .<RowSource<VenueRow>>map(venue -> new LedgerSource(() -> openLedger(venue), tradingDay))
                .toList();
    }

    /** Returns the latest trading day of any arrival up to {@code maxDay}, or {@link TradingDays#ALL} for none. */
    public static int findLatestDay(List<VenueConfiguration> venues, int maxDay) {
        int latestDay = TradingDays.ALL;
        for (VenueConfiguration venue : venues) {
            try (LedgerReader ledger = openLedger(venue)) {
                for (LedgerRow row = ledger.readRow(); row != null; row = ledger.readRow()) {
                    if (row.getType().isArrival() && row.getTradingDay() <= maxDay) {
                        latestDay = Math.max(latestDay, row.getTradingDay());
                    }
                }
            }
        }
        return latestDay;
    }

    @Override
    public RowReader<VenueRow> openReader() {
        return new Converter(ledgerOpener.get());
    }

    private static LedgerReader openLedger(VenueConfiguration venue) {
        return LedgerReader.open(LedgerReader.getLedgerPath(venue.getDataDirectory()));
    }

    /** OUCH has no fence but its numbers, so a discarded repetition counts as fenced. */
    private static @Nullable VenueRowType convertType(LedgerRow row) {
        return row.getType() == LedgerRowType.DISCARDED && row.getReason() == Reason.NONE
                ? VenueRowType.FENCED
                : ROW_TYPES.get(row.getType());
    }

    private boolean isSelected(LedgerRow row) {
        boolean isSessionRow = !row.getType().isArrival() && !row.getType().isReport();
        return tradingDay == TradingDays.ALL || isSessionRow || row.getTradingDay() == tradingDay;
    }

    private final class Converter implements RowReader<VenueRow> {
        private final LedgerReader ledger;
        private final List<String> accounts = new ArrayList<>();
        private final List<String> symbols = new ArrayList<>();
        private final VenueRow row = new VenueRow();

        Converter(LedgerReader ledger) {
            this.ledger = ledger;
            row.venue = ledger.getHeader().venueName();
        }

        @Override
        public @Nullable VenueRow readRow() {
            for (LedgerRow source = ledger.readRow(); source != null; source = ledger.readRow()) {
                VenueRowType type = convertType(source);
                if (type != null && isSelected(source)) {
                    row.type = type;
                    copyFields(source);
                    return row;
                }
            }
            return null;
        }

        @Override
        public void close() {
            ledger.close();
        }

        private void copyFields(LedgerRow source) {
            row.timeNs = source.getTimeNs();
            row.sessionId = source.getSessionId();
            row.epoch = source.getEpoch();
            row.strategyId = source.getStrategyId();
            row.clientOrderId = source.getClientOrderId();
            row.origClientOrderId = source.getOrigClientOrderId();
            row.account = getName(source.getAccountId(), ledger.getNames().accounts(), accounts);
            row.symbol = getName(source.getSymbolId(), ledger.getNames().symbols(), symbols);
            row.side = source.getSide();
            row.instructions = source.getInstructions();
            row.quantity = source.getQuantity();
            row.price = source.getPrice();
            row.executionId = source.getExecutionId();
        }

        private static String getName(int id, NameTable table, List<String> cache) {
            while (cache.size() <= id) {
                cache.add(table.getName(cache.size()));
            }
            return id == LedgerRow.NO_NAME ? "" : cache.get(id);
        }
    }
}
