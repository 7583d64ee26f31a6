package com.rakestone.gateway.pipeline;

import com.rakestone.eventstore.EventStore;

/** A message from the event stage to a strategy stage, in order with its {@link Notification}s. */
public sealed interface RoleChange {
    /** Strategies may log on in {@code epoch}. */
    record BecamePrimary(long epoch, EventStore eventStore) implements RoleChange {}

    record SteppedDown() implements RoleChange {}
}
