package com.rakestone.gateway.pipeline;

import com.rakestone.engine.api.CommandResult;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The queue to the admin stage, and the progress of its threads. */
public final class AdminStageChannel {
    public final Queue<CommandResult> commandResults = new ConcurrentLinkedQueue<>();
    public final Runnable wakeup;
    public final ProgressFlag progress = new ProgressFlag();
    public final ProgressFlag acceptorProgress = new ProgressFlag();

    AdminStageChannel(Runnable wakeup) {
        this.wakeup = wakeup;
    }
}
