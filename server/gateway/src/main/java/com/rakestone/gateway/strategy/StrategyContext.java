package com.rakestone.gateway.strategy;

import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.gateway.pipeline.EngineChannel;
import com.rakestone.gateway.pipeline.StageChannels;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * What a strategy stage uses besides its own channel.
 *
 * @param backlogStartTimeNs supplies {@link EngineChannel#backlogStartTimeNs}
 * @param historyTasks runs reads of the event store that block on the disk
 */
public record StrategyContext(
        Supplier<ReferenceSnapshot> referenceData, LongSupplier backlogStartTimeNs, Executor historyTasks) {
    public static StrategyContext of(StageChannels channels) {
        return new StrategyContext(
                () -> channels.events().referenceData,
                () -> channels.engine().backlogStartTimeNs,
                channels.history().tasks);
    }
}
