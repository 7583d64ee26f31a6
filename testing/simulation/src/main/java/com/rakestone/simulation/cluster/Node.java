package com.rakestone.simulation.cluster;

import com.rakestone.transport.TransportContext;

/** One simulated host and its process. */
public abstract class Node {
    final SimulatedCluster cluster;
    private final String host;
    private boolean isPaused;

    Node(SimulatedCluster cluster, String host) {
        this.cluster = cluster;
        this.host = host;
    }

    public final String getHost() {
        return host;
    }

    public abstract boolean isRunning();

    /** Starts the process unless it is running. */
    public final void start() {
        if (!isRunning()) {
            startProcess();
        }
    }

    /** Ends the process as SIGKILL does: its sockets close, and its disk keeps every write. */
    public final void kill() {
        cluster.getNetwork().crashHost(host);
        isPaused = false;
        discardProcess();
    }

    public final void restart() {
        kill();
        start();
    }

    /** Ends the process without closing its sockets. */
    public void losePower() {
        cluster.getNetwork().powerOffHost(host);
        kill();
    }

    /** A paused process does not run, and its sockets stay open. */
    public final void setPaused(boolean isPaused) {
        this.isPaused = isPaused;
    }

    public final boolean isPaused() {
        return isPaused;
    }

    @Override
    public final String toString() {
        return host;
    }

    final TransportContext createTransport() {
        return cluster.getNetwork().createContext(host, cluster.getRandom());
    }

    abstract void startProcess();

    abstract void discardProcess();

    /** Runs one duty cycle and returns the work count. */
    abstract int runStep();
}
