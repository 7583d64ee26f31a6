package com.rakestone.gateway.session.link;

import com.rakestone.config.Address;
import com.rakestone.config.VenueLinkSettings;
import com.rakestone.transport.Network;
import com.rakestone.transport.Socket;
import com.rakestone.transport.TransportContext;
import com.rakestone.transport.tls.TlsClient;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * Opens sockets to a venue, and derives from the results whether this replica reaches it. A venue permits one logon, so a
 * replica that must not log on only probes: it connects, and closes the socket without a byte.
 */
public final class VenueConnector implements AutoCloseable {
    /** An attempt whose SYN was lost is replaced before TCP's own backoff delays it further. */
    private static final long CONNECT_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A new primary that has not connected in this time has lost the venue. Its last probe may predate a partition. */
    private static final long TAKEOVER_CONNECT_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(150);

    private static final long HANDSHAKE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

    /** Each logon costs a journal entry and a sequence number. */
    private static final long MIN_RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long MAX_RETRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    /** The retry interval is this fraction of the outage so far, so it adds little to the outage. */
    private static final int BACKOFF_DIVISOR = 16;

    /** A session that has not polled its probes for this long is removed, or outside its trading hours. */
    private static final long PROBER_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private final TransportContext transport;
    private final SharedProbes sharedProbes;
    private final Network logonNetwork;
    private final long probeIntervalNs;
    private final LogonBackoff backoff;
    private final List<InetSocketAddress> backupAddresses;
    private @Nullable InetSocketAddress address;

    /** 0 selects {@link #address}, and higher values the backup addresses. */
    private int addressIndex;

    private int lastLogonAddressIndex;

    /** The addresses in a row whose attempts have failed since the last pause. */
    private int failedAddressCount;

    private @Nullable Socket connectingSocket;
    private String lastFailure = "no connection attempt has finished";
    private boolean isProbe;
    private boolean isConnected;
    private boolean isRefused;
    private boolean isAttemptDue;

    /** Whether no attempt has connected since {@link #requireConfirmation}. */
    private boolean isConfirmationPending;

    private long confirmationStartTimeNs;
    private int attemptCount;
    private int consecutiveSuccessCount;
    private long attemptStartTimeNs;
    private long outageStartTimeNs;
    private long lastContactTimeNs;
    private boolean isOwnProber;
    private long lastProbePollTimeNs;

    public VenueConnector(
            TransportContext transport,
            SharedProbes sharedProbes,
            VenueLinkSettings settings,
            TlsClient tls,
            @Nullable InetSocketAddress address,
            LogonBackoff backoff) {
        this.transport = transport;
        logonNetwork = tls.wrapContext(transport).network();
        this.sharedProbes = sharedProbes;
        this.address = address;
        this.backoff = backoff;
        backupAddresses = settings.backupAddresses().stream()
                .map(Address::toSocketAddress)
                .toList();
        probeIntervalNs = TimeUnit.MILLISECONDS.toNanos(settings.probeIntervalMs());
        lastContactTimeNs = transport.clock().nanoTime();
        restartAttempts(lastContactTimeNs);
    }

    public void setAddress(@Nullable InetSocketAddress newAddress) {
        address = newAddress;
        addressIndex = 0;
        lastLogonAddressIndex = 0;
        backoff.reset(transport.clock().nanoTime());
        restartAttempts(transport.clock().nanoTime());
    }

    /** Abandons the current attempt, and makes the next one due. */
    public void restartAttempts(long nowNs) {
        close();
        isAttemptDue = true;
        failedAddressCount = 0;
        outageStartTimeNs = nowNs;
    }

    /** Makes an attempt due. Until one connects, the earlier results no longer show that the venue is reachable. */
    public void requireConfirmation(long nowNs) {
        restartAttempts(nowNs);
        isConfirmationPending = true;
        confirmationStartTimeNs = nowNs;
    }

    /** Returns a socket for a logon, which the caller then owns, or null. */
    public @Nullable Socket pollSocket(long nowNs) {
        long intervalNs = Math.max(MIN_RETRY_INTERVAL_NS, (nowNs - outageStartTimeNs) / BACKOFF_DIVISOR);
        return advanceAttempt(
                false, Math.max(Math.min(MAX_RETRY_INTERVAL_NS, intervalNs), backoff.getIntervalNs(nowNs)), nowNs);
    }

    public void probeVenue(long nowNs) {
        if (probeIntervalNs == 0) {
            return;
        }
        VenueConnector prober = sharedProbes.selectProber(this, nowNs);
        isOwnProber = prober.equals(this);
        lastProbePollTimeNs = nowNs;
        if (isOwnProber) {
            CloseHelper.close(advanceAttempt(true, probeIntervalNs, nowNs));
        } else {
            copyResults(prober, nowNs);
        }
    }

    boolean isProbing(long nowNs) {
        return isOwnProber && isProbe && nowNs - lastProbePollTimeNs < PROBER_TIMEOUT_NS;
    }

    boolean isProbingFor(VenueConnector other, long nowNs) {
        return isProbing(nowNs)
                && addressIndex == other.addressIndex
                && probeIntervalNs == other.probeIntervalNs
                && Objects.equals(address, other.address)
                && backupAddresses.equals(other.backupAddresses);
    }

    private void copyResults(VenueConnector prober, long nowNs) {
        isProbe = true;
        restartAttempts(nowNs);
        consecutiveSuccessCount = prober.consecutiveSuccessCount;
        lastFailure = prober.lastFailure;
        if (prober.lastContactTimeNs - lastContactTimeNs > 0) {
            lastContactTimeNs = prober.lastContactTimeNs;
        }
        isConfirmationPending &= prober.isConfirmationPending || prober.lastContactTimeNs - confirmationStartTimeNs < 0;
    }

    /** Records that the session is logged on. */
    public void recordOpenSession(long nowNs) {
        outageStartTimeNs = nowNs;
        lastLogonAddressIndex = addressIndex;
        backoff.reset(nowNs);
    }

    /** The latest socket has ended without a logon. While the venue may hold an earlier one, that explains the failure. */
    public void recordFailedLogon(long nowNs) {
        if (!backoff.mayBeHeld(nowNs)) {
            selectNextAddress();
        }
    }

    /** Records that the venue has sent a message. */
    public void recordContact(long nowNs) {
        lastContactTimeNs = nowNs;
    }

    /** Replaces the attempts and probes outside the trading hours. A primary then has the usual time to reach the venue. */
    public void recordClosedVenue(long nowNs) {
        restartAttempts(nowNs);
        backoff.reset(nowNs);
        lastContactTimeNs = nowNs;
        consecutiveSuccessCount = 0;
        isConfirmationPending = false;
        lastFailure = "the venue is outside its trading hours";
    }

    public void recordFailure(String failure) {
        lastFailure = failure;
    }

    /** Returns whether an attempt to log on has found the port of the latest logon closed since the last call. */
    public boolean pollRefusal() {
        boolean wasRefused = isRefused;
        isRefused = false;
        return wasRefused;
    }

    public boolean hasLastAttemptSucceeded() {
        return consecutiveSuccessCount > 0;
    }

    /**
     * Returns whether the venue counts for handovers. Replicas see a venue fail or recover up to one probe interval apart.
     * So that this causes no handover, a primary is the last to lose the venue and the first to regain it. Only after
     * a takeover does it lose the venue sooner, and the standbys then confirm their results. See journal/successor-choice.md.
     */
    public boolean countsAsReachable(boolean isPrimary, boolean hasLogonFailed, long nowNs) {
        if (probeIntervalNs == 0 || hasLogonFailed) {
            return probeIntervalNs == 0;
        }
        if (isConfirmationPending && (!isPrimary || nowNs - confirmationStartTimeNs >= TAKEOVER_CONNECT_TIMEOUT_NS)) {
            return false;
        }
        return isPrimary
                ? hasLastAttemptSucceeded() || nowNs - lastContactTimeNs < 2 * (probeIntervalNs + CONNECT_TIMEOUT_NS)
                : consecutiveSuccessCount > 1;
    }

    public String getLastFailure() {
        return address == null ? "the venue's address is unknown; run 'config apply'" : lastFailure;
    }

    @Override
    public void close() {
        CloseHelper.close(connectingSocket);
        connectingSocket = null;
    }

    private @Nullable Socket advanceAttempt(boolean isProbeDue, long retryIntervalNs, long nowNs) {
        if (isProbe != isProbeDue) {
            // A probe's socket has no TLS, so it must never carry a logon.
            isProbe = isProbeDue;
            restartAttempts(nowNs);
        }
        try {
            if (connectingSocket == null
                    && address != null
                    && (isAttemptDue || nowNs - attemptStartTimeNs >= retryIntervalNs)) {
                attemptStartTimeNs = nowNs;
                isAttemptDue = false;
                isConnected = false;
                connectingSocket = (isProbe ? logonNetwork.getPlaintextNetwork() : logonNetwork)
                        .connect(
                                addressIndex == 0 ? address : backupAddresses.get(addressIndex - 1),
                                attemptCount++ / (backupAddresses.size() + 1));
                connectingSocket.attach(transport.poller());
            }
            Socket socket = connectingSocket;
            if (socket != null && isEstablished(socket, nowNs)) {
                connectingSocket = null;
                failedAddressCount = 0;
                return socket;
            }
        } catch (IOException cause) {
            recordFailedAttempt(cause);
        }
        return null;
    }

    /** The venue is unreachable only once each of its addresses has failed. */
    private void recordFailedAttempt(IOException cause) {
        close();
        isRefused = !isProbe && cause instanceof ConnectException && addressIndex == lastLogonAddressIndex;
        selectNextAddress();
        isAttemptDue = ++failedAddressCount <= backupAddresses.size();
        if (isAttemptDue) {
            return;
        }
        failedAddressCount = 0;
        lastFailure = "connect failed: " + cause.getMessage();
        consecutiveSuccessCount = isConnected ? consecutiveSuccessCount : 0;
        if (!isProbe) {
            backoff.forgetRefusals();
        }
    }

    private void selectNextAddress() {
        addressIndex = (addressIndex + 1) % (backupAddresses.size() + 1);
    }

    /** Only TCP counts here, so that logons and probes agree. {@link LogonFailures} covers the rest. */
    private boolean isEstablished(Socket socket, long nowNs) throws IOException {
        if (!isConnected && socket.finishConnect()) {
            isConnected = true;
            isConfirmationPending = false;
            consecutiveSuccessCount = Math.min(2, consecutiveSuccessCount + 1);
            lastContactTimeNs = nowNs;
        }
        if (isConnected && socket.finishHandshake()) {
            return true;
        }
        if (nowNs - attemptStartTimeNs > (isConnected ? HANDSHAKE_TIMEOUT_NS : CONNECT_TIMEOUT_NS)) {
            throw new IOException(isConnected ? "the TLS handshake timed out" : "timed out");
        }
        return false;
    }
}
