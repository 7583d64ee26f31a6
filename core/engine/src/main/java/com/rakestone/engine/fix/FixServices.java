package com.rakestone.engine.fix;

import com.rakestone.engine.order.EngineServices;

/** The tables and the services that the classes of the FIX layer share. */
final class FixServices extends FixTables {
    final EngineServices services;
    final Slots slots;

    FixServices(EngineServices services) {
        super(services.state());
        this.services = services;
        slots = new Slots(this);
    }
}
