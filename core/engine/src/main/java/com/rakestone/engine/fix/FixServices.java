package com.rakestone.engine.fix;

import com.rakestone.engine.order.EngineServices;

/** The tables and the services that the classes of the FIX layer share. */
final class FixServices extends FixTables {
    final EngineServices services;
    final VenueOrderIds venueOrderIds;
    final Slots slots;

    FixServices(EngineServices services) {
        super(services.state());
        this.services = services;
        venueOrderIds = new VenueOrderIds(this);
        slots = new Slots(this);
    }
}
