package com.rakestone.gateway;

import com.rakestone.acceptor.FixPortAgent;
import com.rakestone.config.NodeTls;
import com.rakestone.config.NodeTuning;
import com.rakestone.transport.AgentThread;
import com.rakestone.transport.TransportContext;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.agrona.CloseHelper;
import org.agrona.ErrorHandler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the FIX port: one thread for the handshakes, which never spins, and those that share the sessions. */
final class FixPortThreads implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FixPortThreads.class);

    /** The JVM's own memory, and the gateway's buffers. Half of the rest remains for the page cache and other processes. */
    private static final long OTHER_NATIVE_BYTES = 1L << 30;

    private final FixPortAgent port;
    private final AgentThread portThread;
    private final List<AgentThread> sessionThreads = new ArrayList<>();

    FixPortThreads(Gateway gateway, GatewayIdentity identity, NodeTls tls) {
        NodeTuning tuning = identity.getTuning();
        int threadCount = Math.min(
                tuning.getFixThreadCount(), FixPortAgent.countSessions(identity.configuration(), identity.groupId()));
        List<FixPortAgent.SessionThread> descriptions = new ArrayList<>();
        for (int index = 0; index < threadCount; index++) {
            TransportContext transport = tls.wrapContext(TransportContext.createTcp());
            AgentThread thread = new AgentThread(
                    "fix-sessions-" + index,
                    transport.poller(),
                    tuning.getSpinDuration().toNanos(),
                    GatewayThreads.BLOCK_TIMEOUT_MS);
            sessionThreads.add(thread);
            descriptions.add(new FixPortAgent.SessionThread(transport, thread::wake));
        }
        TransportContext transport = tls.wrapContext(TransportContext.createTcp());
        port = gateway.createFixAcceptor(
                transport,
                descriptions,
                computeAvailableBytes(tuning),
                tls.getClient(),
                failure -> LOG.error("A FIX client's session failed, so it replays the day", failure));
        portThread = new AgentThread(port.roleName(), transport.poller(), 0, GatewayThreads.BLOCK_TIMEOUT_MS);
    }

    /** {@code errorHandler} receives the exception that ends a thread. */
    void start(ErrorHandler errorHandler) {
        for (int index = 0; index < sessionThreads.size(); index++) {
            sessionThreads.get(index).start(List.of(port.getSessionAgents().get(index)), errorHandler);
        }
        portThread.start(List.of(port), errorHandler);
    }

    /** See {@link FixPortAgent#isReplaceable}. */
    boolean isReplaceable() {
        return port.isReplaceable();
    }

    /** The total is the container's limit, if any. The gateways of a host share it like its cores. */
    private static long computeAvailableBytes(NodeTuning tuning) {
        long totalBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        long ownBytes = totalBytes * Math.max(1, tuning.coreCount()) / tuning.hostCoreCount();
        return (ownBytes - Runtime.getRuntime().maxMemory() - OTHER_NATIVE_BYTES) / 2;
    }

    @Override
    public void close() {
        portThread.close();
        CloseHelper.closeAll(sessionThreads);
    }
}
