package com.rakestone.gateway.strategy;

/**
 * A reusable action that runs on the history thread. While it {@link #isPending}, that thread owns the fields that the
 * action uses.
 */
final class DiskRead implements Runnable {
    private final HistoryAccess history;
    private final Runnable action;
    private volatile boolean isPending;

    DiskRead(HistoryAccess history, Runnable action) {
        this.history = history;
        this.action = action;
    }

    void start() {
        isPending = true;
        history.diskExecutor.execute(this);
    }

    boolean isPending() {
        return isPending;
    }

    @Override
    public void run() {
        action.run();
        isPending = false;
        history.stageWakeup.run();
    }
}
