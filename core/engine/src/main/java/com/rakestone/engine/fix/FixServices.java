package com.rakestone.engine.fix;

import com.rakestone.engine.ledger.DropCopies;
import com.rakestone.engine.ledger.ExecutionLedger;
import com.rakestone.engine.order.EngineServices;

/** The tables and the services that the classes of the FIX layer share. */
final class FixServices extends FixTables {
    final EngineServices services;
    final VenueOrderIds venueOrderIds;
    final ExecutionLedger ledger;
    final DropCopies dropCopies;
    final Slots slots;

    FixServices(EngineServices services, ExecutionLedger ledger) {
        super(services.state(), ledger.tables);
        this.ledger = ledger;
        this.services = services;
        dropCopies = new DropCopies(services, ledger.tables);
        venueOrderIds = new VenueOrderIds(this);
        slots = new Slots(this);
    }
}
