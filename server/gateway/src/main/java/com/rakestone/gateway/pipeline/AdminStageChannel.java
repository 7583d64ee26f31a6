package com.rakestone.gateway.pipeline;

import com.rakestone.engine.api.CommandResult;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;

/** The queue to the admin stage, and the progress of its threads. */
public final class AdminStageChannel {
    public final Queue<CommandResult> commandResults = new ConcurrentLinkedQueue<>();
    public final Runnable wakeup;
    public final ProgressFlag progress = new ProgressFlag();
    public final ProgressFlag acceptorProgress = new ProgressFlag();

    // Set before the threads start. Any thread may call them.
    public BooleanSupplier isAdminAcceptFailing = () -> false;
    public BooleanSupplier isStrategyAcceptFailing = () -> false;
    public BooleanSupplier isCertificateRefused = () -> false;

    AdminStageChannel(Runnable wakeup) {
        this.wakeup = wakeup;
    }
}
