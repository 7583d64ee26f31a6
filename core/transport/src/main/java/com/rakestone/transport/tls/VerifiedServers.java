package com.rakestone.transport.tls;

import java.security.cert.X509Certificate;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLEngine;

/**
 * Ends the outbound connections whose server's CA has left the file. A server with a leaked key would not end them
 * itself. A connection is referenced only weakly, by its flag, and the checks stop with the last one. Thread-safe.
 */
final class VerifiedServers {
    private static final long CHECK_INTERVAL_MS = 1000;

    private static final ScheduledExecutorService SCHEDULER = Executors.newSingleThreadScheduledExecutor(task -> {
        Thread thread = new Thread(task, "tls-ca-check");
        thread.setDaemon(true);
        return thread;
    });

    /** {@code trustedCertificates} are the CAs against which {@code chain} was last checked. */
    private record Server(List<X509Certificate> chain, List<X509Certificate> trustedCertificates) {}

    private final TrustedAuthorities authorities;
    private final Map<SSLEngine, AtomicBoolean> flagsByEngine = Collections.synchronizedMap(new WeakHashMap<>());
    private final Map<AtomicBoolean, Server> serversByFlag = new WeakHashMap<>();
    private boolean isCheckScheduled;

    VerifiedServers(TrustedAuthorities authorities) {
        this.authorities = authorities;
    }

    /** Setting {@code isRetired} ends the connection of {@code engine}. */
    void addHandshake(SSLEngine engine, AtomicBoolean isRetired) {
        flagsByEngine.put(engine, isRetired);
    }

    synchronized void addServer(
            SSLEngine engine, List<X509Certificate> chain, List<X509Certificate> trustedCertificates) {
        AtomicBoolean isRetired = flagsByEngine.remove(engine);
        if (isRetired != null) {
            serversByFlag.put(isRetired, new Server(chain, trustedCertificates));
            if (!isCheckScheduled) {
                scheduleCheck();
            }
        }
    }

    private synchronized void scheduleCheck() {
        isCheckScheduled = !serversByFlag.isEmpty();
        if (isCheckScheduled) {
            var unused = SCHEDULER.schedule(this::checkServers, CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
        }
    }

    private void checkServers() {
        try {
            List<X509Certificate> trustedCertificates = authorities.loadCertificates();
            Map<AtomicBoolean, Server> servers = copyServers();
            servers.values().removeIf(server -> trustedCertificates.containsAll(server.trustedCertificates()));
            if (!servers.isEmpty() && authorities.hasIssuerOfOwnChain()) {
                servers.forEach((isRetired, server) -> {
                    isRetired.set(!authorities.hasIssuerOf(server.chain()));
                    updateServer(isRetired, new Server(server.chain(), trustedCertificates));
                });
            }
        } finally {
            scheduleCheck();
        }
    }

    private synchronized Map<AtomicBoolean, Server> copyServers() {
        return new HashMap<>(serversByFlag);
    }

    private synchronized void updateServer(AtomicBoolean isRetired, Server server) {
        if (isRetired.get()) {
            serversByFlag.remove(isRetired);
        } else {
            serversByFlag.put(isRetired, server);
        }
    }
}
