package com.rakestone.venue.ledger;

import com.rakestone.protocol.NameTable;

/** The names that a ledger's rows refer to by ID. IDs are local to one ledger. */
public record LedgerNames(NameTable accounts, NameTable symbols) {
    public LedgerNames() {
        this(new NameTable(), new NameTable());
    }
}
