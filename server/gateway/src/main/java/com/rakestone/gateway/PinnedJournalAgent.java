package com.rakestone.gateway;

import com.rakestone.gateway.pipeline.ProgressFlag;
import com.rakestone.transport.AgentThread;
import com.rakestone.transport.TcpNetwork;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import net.openhft.affinity.Affinity;
import org.agrona.concurrent.Agent;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the journal writer on the CPU that handles its disk's interrupts, and keeps that CPU out of its idle state
 * during writes. A synced write otherwise wakes two idle CPUs twice each. See journal/journal-cpu.md.
 */
final class PinnedJournalAgent implements Agent {
    private static final Logger LOG = LoggerFactory.getLogger(PinnedJournalAgent.class);
    private static final long BLOCK_TIMEOUT_MS = 1_000;

    private final Agent writer;
    private final int cpuIndex;
    private final AgentThread spinThread;
    private final ProgressFlag writeProgress = new ProgressFlag();
    private final BooleanSupplier isLagging;
    private BitSet allowedCpus = new BitSet();
    private boolean wasLagging;

    PinnedJournalAgent(Agent writer, int cpuIndex, Duration spinDuration, BooleanSupplier isLagging) {
        this.isLagging = isLagging;
        this.writer = writer;
        this.cpuIndex = cpuIndex;
        spinThread = new AgentThread(
                "journal-spin", new TcpNetwork().createPoller(), spinDuration.toNanos(), BLOCK_TIMEOUT_MS);
    }

    @Override
    public void onStart() {
        allowedCpus = Affinity.getAffinity();
        if (pinCurrentThread()) {
            LOG.info("The journal thread runs on CPU {}, which handles its disk's interrupts", cpuIndex);
            spinThread.start(List.of(new Spinner()), error -> LOG.warn("The journal's spin thread failed", error));
        }
        writer.onStart();
    }

    @Override
    public int doWork() throws Exception {
        updateAffinity();
        int workCount = writer.doWork();
        if (workCount > 0) {
            writeProgress.recordProgress();
            spinThread.wake();
        }
        return workCount;
    }

    @Override
    public void onClose() {
        spinThread.close();
        writer.onClose();
    }

    @Override
    public String roleName() {
        return writer.roleName();
    }

    /** A catch-up keeps the writer busy, which would delay the writers of other replicas on the same CPU. */
    private void updateAffinity() {
        if (isLagging.getAsBoolean() == wasLagging) {
            return;
        }
        wasLagging = !wasLagging;
        if (wasLagging) {
            Affinity.setAffinity(allowedCpus);
        } else {
            pinCurrentThread();
        }
    }

    private boolean pinCurrentThread() {
        // An operator may have excluded the CPU from this process.
        boolean isAllowed = Affinity.getAffinity().get(cpuIndex);
        if (isAllowed) {
            Affinity.setAffinity(cpuIndex);
        }
        return isAllowed;
    }

    /** Reports the writer's work as its own, so that its thread spins for as long as the journal is in use. */
    private final class Spinner implements Agent {
        @Override
        public void onStart() {
            pinCurrentThread();
        }

        @Override
        public int doWork() {
            return writeProgress.consumeProgress() ? 1 : 0;
        }

        @Override
        public String roleName() {
            return "journal-spin";
        }
    }
}
