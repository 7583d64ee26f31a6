package com.rakestone.simulation.fault;

import org.jspecify.annotations.Nullable;

/** One kind of fault. {@link FaultInjector#FAULTS} lists them. */
public interface Fault {
    /** The repair of a fault that ends by itself. */
    Runnable NO_REPAIR = () -> {};

    String name();

    /** Starts the fault and returns the action that ends it, or null if the fault model forbids it now. */
    @Nullable
    Runnable injectInto(FaultTarget target);

    /** Returns whether no request may wait over one second while this is the only fault. */
    boolean isServicePromised();
}
