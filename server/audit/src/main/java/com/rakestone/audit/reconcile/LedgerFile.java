package com.rakestone.audit.reconcile;

import com.rakestone.venue.ledger.LedgerReader;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A venue's ledger, with its length at one instant. Rows beyond {@code length} that the journal lacks are not breaks,
 * so a ledger must be opened before the end of the journal is fixed.
 */
public record LedgerFile(String venue, Path path, long length, boolean isFix) {
    public static LedgerFile open(Path path) {
        try (LedgerReader reader = LedgerReader.open(path)) {
            long length = Files.size(path);
            LedgerRow row = reader.readRow();
            while (row != null && row.getType() != LedgerRowType.LOGON) {
                row = reader.readRow();
            }
            // Only a FIX logon has no epoch.
            return new LedgerFile(reader.getHeader().venueName(), path, length, row != null && row.getEpoch() == 0);
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot read " + path, cause);
        }
    }

    public boolean hasOrderOfDay(int tradingDay) {
        try (LedgerReader reader = LedgerReader.open(path)) {
            LedgerRow row = reader.readRow();
            while (row != null && (row.getTradingDay() != tradingDay || row.getOrderId() == 0)) {
                row = reader.readRow();
            }
            return row != null;
        }
    }
}
