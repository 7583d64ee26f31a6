package com.rakestone.audit.reconcile;

import com.rakestone.venue.ledger.LedgerReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A venue's ledger, with its length at one instant. Rows beyond {@code length} that the journal lacks are not breaks,
 * so a ledger must be opened before the end of the journal is fixed.
 */
public record LedgerFile(String venue, Path path, long length) {
    public static LedgerFile open(Path path) {
        try (LedgerReader reader = LedgerReader.open(path)) {
            return new LedgerFile(reader.getHeader().venueName(), path, Files.size(path));
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot read " + path, cause);
        }
    }
}
