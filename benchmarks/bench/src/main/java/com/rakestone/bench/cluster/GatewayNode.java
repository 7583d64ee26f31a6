package com.rakestone.bench.cluster;

import com.rakestone.admin.AdminClient;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.config.AdminRole;
import com.rakestone.supervisor.LocalCluster;
import com.rakestone.supervisor.LocalNode;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** One gateway of a run, with the state that overlapping faults share. Any thread may call its methods. */
public final class GatewayNode implements AutoCloseable {
    private static final Duration STATUS_TIMEOUT = Duration.ofMillis(250);

    /** A watchdog kills a resumed gateway until its next heartbeat, and a killed process takes time to exit. */
    private static final long LATE_KILL_TIMEOUT_MS = 1000;

    private static final int SIGKILL_EXIT_CODE = 128 + 9;

    private final int groupId;
    private final int replicaId;
    private final LocalNode node;
    private final AdminClient admin;
    private final boolean hasWatchdog;
    private volatile boolean isPaused;
    private volatile boolean isClosed;
    private boolean isThrottled;
    private int recentResumeCount;
    private boolean isStopped;
    private boolean hasCrashed;

    GatewayNode(LocalCluster cluster, int groupId, int replicaId) {
        this.groupId = groupId;
        this.replicaId = replicaId;
        node = cluster.getGateway(groupId, replicaId);
        hasWatchdog = cluster.getConfiguration().hasWatchdog(groupId);
        admin = AdminClient.open(cluster.getConfiguration(), AdminRole.VIEW);
    }

    public GatewayId getId() {
        return new GatewayId(groupId, replicaId);
    }

    public int getGroupId() {
        return groupId;
    }

    public int getReplicaId() {
        return replicaId;
    }

    public LocalNode getNode() {
        return node;
    }

    /** Returns the gateway's status. It does not wait for a gateway that is known to be paused or down. */
    public ReplicaStatus getStatus() {
        synchronized (admin) {
            return isPaused || isClosed || !node.isRunning()
                    ? ReplicaStatus.ofUnreachable(replicaId, "not running")
                    : admin.getReplicaStatus(groupId, replicaId, STATUS_TIMEOUT);
        }
    }

    public synchronized void pause() {
        isPaused = true;
        node.getChild().pause();
    }

    /** Restarts a gateway that its watchdog has killed, as systemd would. */
    public synchronized void resume() {
        if (isKilledByWatchdog()) {
            restartKilledGateway();
            return;
        }
        node.getChild().resume();
        isPaused = false;
        recentResumeCount++;
        var unused = node.getChild()
                .getProcess()
                .onExit()
                .completeOnTimeout(null, LATE_KILL_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .thenRunAsync(this::finishResume);
    }

    /** Stops or continues the process for a moment. Another fault's {@link #pause} lasts until its {@link #resume}. */
    public synchronized void throttle(boolean isSuspended) {
        isThrottled = true;
        if (isSuspended) {
            node.getChild().pause();
        } else if (!isPaused) {
            node.getChild().resume();
        }
    }

    public synchronized void endThrottle() {
        if (!isPaused) {
            resume();
        }
        isThrottled = false;
    }

    /** Sends SIGKILL without waiting, so that several gateways can be killed at the same moment. */
    public synchronized void kill() {
        markStopped();
        node.getChild().getProcess().toHandle().destroyForcibly();
    }

    /** Sends SIGTERM without waiting. */
    public synchronized void terminate() {
        markStopped();
        node.getChild().terminate();
    }

    public void awaitExit() {
        node.getChild().getProcess().onExit().join();
    }

    /** Starts the gateway after {@link #kill} or {@link #terminate}, unless another fault's undo has done so. */
    public void restart() {
        Process stoppedProcess;
        synchronized (this) {
            if (!isStopped) {
                return;
            }
            stoppedProcess = node.getChild().getProcess();
        }
        stoppedProcess.onExit().join();
        startIfStopped();
    }

    /** Returns whether the gateway has ever exited without a fault causing it. */
    synchronized boolean hasCrashed() {
        return hasCrashed || hasExitedByItself();
    }

    /** Returns whether the gateway is down now, although no fault stopped it. */
    public synchronized boolean hasExitedByItself() {
        return !isStopped && !node.isRunning() && !isKilledByWatchdog();
    }

    /** Prevents later restarts. */
    @Override
    public synchronized void close() {
        isClosed = true;
        synchronized (admin) {
            admin.close();
        }
    }

    private synchronized void startIfStopped() {
        if (isStopped && !isClosed && !node.isRunning()) {
            isStopped = false;
            isPaused = false;
            node.start();
        }
    }

    /** A later fault that has paused or throttled the gateway restarts it when that fault ends. */
    private synchronized void finishResume() {
        if (!isPaused && !isThrottled && isKilledByWatchdog()) {
            restartKilledGateway();
        }
        recentResumeCount--;
    }

    private void restartKilledGateway() {
        isStopped = true;
        startIfStopped();
    }

    private boolean isKilledByWatchdog() {
        return hasWatchdog
                && (isPaused || isThrottled || recentResumeCount > 0)
                && !isStopped
                && !node.isRunning()
                && node.getChild().getProcess().exitValue() == SIGKILL_EXIT_CODE;
    }

    private void markStopped() {
        hasCrashed = hasCrashed();
        isStopped = true;
    }
}
