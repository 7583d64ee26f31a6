package com.rakestone.venue.ledger;

/** A ledger file is corrupt, has an unsupported version or belongs to another venue. */
public final class InvalidLedgerException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    InvalidLedgerException(String path, String problem) {
        super(path + ": " + problem);
    }
}
