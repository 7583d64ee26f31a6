package com.rakestone.simulation.cluster;

import com.rakestone.client.StateImage;
import com.rakestone.protocol.Event;
import com.rakestone.storage.journal.Batch;
import com.rakestone.venue.ledger.LedgerRow;

/** Observes a {@link SimulatedCluster} from outside its processes. Buffers are valid only during the call. */
public interface ClusterListener {
    /** Every node has run once. This is the only callback that may change the cluster. */
    default void onStep() {}

    /** A frame's last byte was written to a socket. */
    default void onFrameSent(WireFrame frame) {}

    /** A frame's last byte was read from a socket. */
    default void onFrameReceived(WireFrame frame) {}

    /** The disk of {@code gateway} has made a journal batch durable. */
    default void onBatchSynced(GatewayNode gateway, Batch batch) {}

    /** A gateway stopped itself because of an injected fault. */
    default void onGatewayFailed(GatewayNode gateway, Throwable cause) {}

    default void onLedgerRow(VenueNode venue, LedgerRow row) {}

    /** The stopped venue has only the rows of {@link VenueNode#getRows} left. */
    default void onLedgerRestored(VenueNode venue) {}

    default void onStrategyAdded(StrategyNode strategy) {}

    default void onStateImage(ObserverNode observer, int groupId, StateImage image) {}

    default void onObservedEvent(ObserverNode observer, int groupId, Event event) {}

    /** A strategy received an event for the first time. */
    default void onEvent(StrategyNode strategy, Event event) {}
}
