package com.rakestone.gateway.strategy;

import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.gateway.pipeline.Pipeline;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * What a strategy stage uses besides its own channel.
 *
 * @param backlogStartTimeNs supplies {@link Pipeline#backlogStartTimeNs}
 * @param historyTasks runs reads of the event store that block on the disk
 */
public record StrategyContext(
        Supplier<ReferenceSnapshot> referenceData, LongSupplier backlogStartTimeNs, Executor historyTasks) {
    public static StrategyContext of(Pipeline pipeline) {
        return new StrategyContext(
                () -> pipeline.referenceData, () -> pipeline.backlogStartTimeNs, pipeline.historyTasks);
    }
}
