package com.rakestone.simulation.invariant;

import com.rakestone.simulation.cluster.ClusterListener;

/** A property of every run. A callback throws {@link AssertionError}, with a name as the first word, if it is broken. */
public interface Invariant extends ClusterListener {
    /** Checks what must hold once the faults have stopped and the cluster has settled. It may run the cluster. */
    default void checkSettledState() {}
}
