package com.rakestone.acceptor;

import com.rakestone.client.ClientListener;
import com.rakestone.client.ClientOptions;
import com.rakestone.client.ClientTerminatedException;
import com.rakestone.client.GatewayClient;
import com.rakestone.client.ResumePoint;
import com.rakestone.client.TerminationReason;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.transport.Credential;
import com.rakestone.transport.Principal;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link SessionState} current with the strategy's events. It observes, except for a FIX connection, which gets a
 * trading instance of its own. That instance's logon fences the connections of every replica before it.
 */
final class GroupLink implements ClientListener, AutoCloseable {
    private static final int MAX_PENDING_REQUESTS = 16_384;

    /** Nobody waits for an observer's events. With a write for each commit, they delayed the primary (journal/inbound-fix.md). */
    private static final Duration OBSERVER_WRITE_INTERVAL = Duration.ofMillis(5);

    private final SessionOptions options;
    private final AcceptorContext context;
    private final IdHasher hasher;
    private final Arena arena = new Arena();
    private final Credential observerCredential;
    private SessionState state;
    private ResumePoint resumePoint = ResumePoint.START_OF_DAY;
    private @Nullable GatewayClient client;
    private @Nullable ClientTerminatedException termination;
    private boolean isTrading;
    private boolean isManual;
    private int eventCount;

    GroupLink(SessionOptions options, AcceptorContext context, IdHasher hasher) {
        this.options = options;
        this.context = context;
        this.hasher = hasher;
        observerCredential = context.secret()
                .deriveCredential(
                        new Principal(Role.STRATEGY, options.strategyId(), Principal.SECRET_HOLDER_GENERATION));
        state = new SessionState(arena, hasher);
    }

    void startObserving() {
        startClient(ClientOptions.builder(observerCredential, List.of(options.route()))
                .observer(true)
                .eventWriteInterval(OBSERVER_WRITE_INTERVAL)
                .maxPendingRequests(1));
        isTrading = false;
    }

    /**
     * A refused Logon needs an instance too, to commit its Logout. With {@code expectsRefusal} that instance is manual, so
     * that the client's retries do not restart the grace period of cancel-on-disconnect.
     */
    void startTrading(Credential credential, boolean expectsRefusal) {
        Optional<Duration> gracePeriod =
                options.settings().cancelOnDisconnectMs().map(Duration::ofMillis);
        isManual = expectsRefusal && gracePeriod.isPresent();
        ClientOptions.Builder builder = ClientOptions.builder(credential, List.of(options.route()))
                .maxPendingRequests(MAX_PENDING_REQUESTS)
                .checkPreviousDay(false)
                .manual(isManual);
        if (!isManual) {
            gracePeriod.ifPresent(builder::cancelOnDisconnect);
        }
        startClient(builder);
        isTrading = true;
    }

    /** Makes the next start replay the current trading day. */
    void discardState() {
        close();
        state = new SessionState(arena, hasher);
        resumePoint = ResumePoint.START_OF_DAY;
    }

    /** Returns the number of events. */
    int poll(long nowNs) {
        eventCount = 0;
        if (client != null) {
            client.pollAt(nowNs);
        }
        return eventCount;
    }

    SessionState getState() {
        return state;
    }

    GatewayClient getClient() {
        return Objects.requireNonNull(client);
    }

    int getGroupId() {
        return options.route().groupId();
    }

    long getJournalGeneration() {
        return (client == null ? resumePoint : client.getResumePoint(getGroupId())).journalGeneration();
    }

    long getUsedBytes() {
        return arena.getUsedBytes();
    }

    boolean isStarted() {
        return client != null;
    }

    boolean isTrading() {
        return isTrading && client != null;
    }

    /** Returns whether the last trading instance leaves the grace period running, and so must accept no Logon. */
    boolean isManual() {
        return isManual;
    }

    /** Returns whether the state has every event that preceded the logon at the current primary. */
    boolean isReady() {
        return client != null && termination == null && client.isReady();
    }

    @Nullable
    ClientTerminatedException getTermination() {
        return termination;
    }

    boolean hasDayEnded() {
        return termination != null && termination.getReason() == TerminationReason.WRONG_TRADING_DAY;
    }

    @Override
    public void onEvent(int groupId, Event event) {
        eventCount++;
        if (event.sequence != 0) {
            if (state.getTradingDay() == 0) {
                ResumePoint point = getClient().getResumePoint(groupId);
                state.startDay(point.tradingDay(), point.journalGeneration());
            }
            state.applyEvent(event);
        } else if (event.type == EventType.ID_CONFLICT) {
            throw new IllegalStateException("an ID above the highest used one got " + event);
        }
    }

    @Override
    public void onTerminated(ClientTerminatedException cause) {
        termination = cause;
        if (hasDayEnded()) {
            state.endDay();
        }
    }

    @Override
    public void close() {
        if (client != null) {
            client.close(Duration.ZERO);
            resumePoint = client.getResumePoint(getGroupId());
            client = null;
        }
        termination = null;
    }

    private void startClient(ClientOptions.Builder builder) {
        close();
        client = new GatewayClient(
                builder.resumeFrom(getGroupId(), resumePoint)
                        .nameExecutions()
                        .tls(context.tls())
                        .build(),
                this,
                context.transport());
    }
}
