package com.rakestone.client;

import static com.rakestone.protocol.LittleEndian.putLong;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.ScaleSuffix;
import com.rakestone.protocol.VenueDetails;
import com.rakestone.protocol.reference.TradingRules;
import com.rakestone.protocol.sbe.CancelAllEncoder;
import com.rakestone.protocol.sbe.CancelOrderEncoder;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.NewOrderEncoder;
import com.rakestone.protocol.sbe.NoteEncoder;
import com.rakestone.protocol.sbe.ReplaceOrderEncoder;
import com.rakestone.transport.TransportContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.agrona.CloseHelper;

/**
 * One instance of a strategy. It hides failover: a queued request is sent to each primary until it is answered, and
 * events arrive once, in sequence.
 *
 * <p>It has no thread and is not thread-safe. The owning thread sends requests and calls {@link #poll} in a loop, at
 * least every 100 ms, since heartbeats are sent from it. Only {@link #close()} and the methods that take a timeout block.
 */
public final class GatewayClient implements AutoCloseable {
    private static final long MAX_BLOCK_MS = 20;
    private static final long UNSENT_REQUEST_BLOCK_MS = 1;
    private static final long MAX_CREATION_TIME_LEAD_NS = TimeUnit.SECONDS.toNanos(1);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

    private record VenueRoute(int venueId, GroupSession session) {}

    private final Map<String, VenueRoute> venueRoutes = new HashMap<>();
    private final GroupSession[] sessions;
    private final DayEnd dayEnd;
    private final ClientListener listener;
    private final ContinuousClock clock;
    private final TransportContext context;
    private final List<Event> undeliveredDenials = new ArrayList<>();
    private final boolean isObserver;
    private boolean ownsPoller;
    private boolean isClosed;

    /** The listener has thrown, and the strategy has neither polled nor queued an order since. */
    private boolean hasListenerFailed;

    private long highestClientOrderId;
    private long highestSubmittedId;
    private long firstAllocatedId = Long.MAX_VALUE;
    private long lastAllocatedId;
    private boolean hasIdGap;

    /** Creates a client on the caller's network. Clients can share a context; the caller polls and closes its poller. */
    public GatewayClient(ClientOptions options, ClientListener listener, TransportContext context) {
        this(options, listener, context, ContinuousClock.of(context.clock()));
    }

    GatewayClient(ClientOptions options, ClientListener listener, TransportContext transport, ContinuousClock clock) {
        JvmRequirements.requireUnsafeAccess();
        this.listener = listener;
        this.clock = clock;
        options.routes().forEach(route -> options.tls().prepareFor(route.replicaAddresses()));
        context = options.tls()
                .wrapContext(new TransportContext(transport.network(), transport.poller(), clock, transport.random()));
        isObserver = options.isObserver();
        options.cache().ifPresent(cache -> cache.beginClient(options.routes()));
        sessions = new GroupSession[options.routes().size()];
        dayEnd = new DayEnd(sessions);
        for (int index = 0; index < sessions.length; index++) {
            GroupRoute route = options.routes().get(index);
            GroupSession session = new GroupSession(route, options, listener, context);
            route.venueIds().forEach((name, id) -> venueRoutes.put(name, new VenueRoute(id, session)));
            sessions[index] = session;
        }
    }

    /** Creates a client on TCP, with a poller of its own. It returns at once, and connects during {@link #poll}. */
    public static GatewayClient connect(ClientOptions options, ClientListener listener) {
        TransportContext context = TransportContext.createTcp();
        try {
            GatewayClient client = new GatewayClient(options, listener, context);
            client.ownsPoller = true;
            return client;
        } catch (RuntimeException failure) {
            context.poller().close();
            throw failure;
        }
    }

    /**
     * Queues a new order. Like every request, it leaves in a {@link #flush} or a {@link #poll}. While the strategy
     * exceeds its share of an overloaded gateway, it may be denied with ORDER_TOO_OLD and sequence 0 without being sent.
     *
     * @throws IllegalArgumentException if the venue has no route, a field cannot be encoded, or the creation time is in
     *     the future
     */
    public SendResult submitOrder(NewOrder order) {
        hasListenerFailed = false;
        order.requireEncodable();
        VenueRoute route = getRoute(order.getVenue());
        long creationTimeNs = resolveCreationTime(order.getCreationTimeNs());
        SendResult result = checkCapacity(route.session(), order.getClientOrderId(), false);
        if (result == SendResult.QUEUED) {
            route.session().cacheOrder(order);
            if (order.getClientOrderId() < firstAllocatedId || order.getClientOrderId() > lastAllocatedId) {
                route.session().previousDayCheck.onChosenId();
            }
        }
        if (result == SendResult.QUEUED
                && (route.session().getShedder().hasRoomForOrder()
                        || !tryShedRequest(route.session(), order.getClientOrderId(), true))) {
            int offset = addRequest(
                    route.session(), order.getClientOrderId(), NewOrderEncoder.TEMPLATE_ID, order.getBodyLength());
            byte[] bytes = route.session().getPendingRequests().getFrameBytes();
            order.encodeFields(bytes, offset, route.venueId());
            putLong(bytes, offset + NewOrderEncoder.creationTimeNsEncodingOffset(), creationTimeNs);
        }
        return result;
    }

    /** Queues a cancel of the order at {@code venue} that has, or has had, the ID {@code origClientOrderId}. */
    public SendResult cancelOrder(String venue, long clientOrderId, long origClientOrderId) {
        GroupSession session = getRoute(venue).session();
        long targetId = session.getPendingRequests().resolveTarget(origClientOrderId);
        SendResult result = beginAmendment(session, clientOrderId, targetId, 0, true);
        if (result == SendResult.QUEUED && !tryShedAmendment(session, clientOrderId, targetId)) {
            int offset =
                    addRequest(session, clientOrderId, CancelOrderEncoder.TEMPLATE_ID, CancelOrderEncoder.BLOCK_LENGTH);
            putLong(
                    session.getPendingRequests().getFrameBytes(),
                    offset + CancelOrderEncoder.origClientOrderIdEncodingOffset(),
                    targetId);
        }
        return result;
    }

    /** Queues a replace. {@code quantity} is the new total, including what has already filled. */
    public SendResult replaceOrder(
            String venue, long clientOrderId, long origClientOrderId, long quantity, long price) {
        return replaceOrder(venue, clientOrderId, origClientOrderId, quantity, price, 0);
    }

    /** Queues a replace with a creation time, which has the meaning of {@link NewOrder#setCreationTimeNs}. */
    public SendResult replaceOrder(
            String venue, long clientOrderId, long origClientOrderId, long quantity, long price, long creationTimeNs) {
        return replaceOrder(venue, clientOrderId, origClientOrderId, quantity, price, Scale.DEFAULT, creationTimeNs);
    }

    /** Queues a replace of an order whose symbol has {@code scale}. The gateway denies one that states another. */
    public SendResult replaceOrder(
            String venue, long clientOrderId, long origClientOrderId, long quantity, long price, Scale scale) {
        return replaceOrder(venue, clientOrderId, origClientOrderId, quantity, price, scale, 0);
    }

    /** Queues a replace with a scale and a creation time. */
    public SendResult replaceOrder(
            String venue,
            long clientOrderId,
            long origClientOrderId,
            long quantity,
            long price,
            Scale scale,
            long creationTimeNs) {
        hasListenerFailed = false;
        long resolvedTimeNs = resolveCreationTime(creationTimeNs);
        GroupSession session = getRoute(venue).session();
        long targetId = session.getPendingRequests().resolveTarget(origClientOrderId);
        SendResult result = beginAmendment(session, clientOrderId, targetId, quantity, false);
        if (result == SendResult.QUEUED && !tryShedAmendment(session, clientOrderId, targetId)) {
            int offset = addRequest(
                    session,
                    clientOrderId,
                    ReplaceOrderEncoder.TEMPLATE_ID,
                    ReplaceOrderEncoder.BLOCK_LENGTH + ScaleSuffix.getLength(scale.getCode()));
            byte[] bytes = session.getPendingRequests().getFrameBytes();
            putLong(bytes, offset + ReplaceOrderEncoder.origClientOrderIdEncodingOffset(), targetId);
            putLong(bytes, offset + ReplaceOrderEncoder.quantityEncodingOffset(), quantity);
            putLong(bytes, offset + ReplaceOrderEncoder.priceEncodingOffset(), price);
            putLong(bytes, offset + ReplaceOrderEncoder.creationTimeNsEncodingOffset(), resolvedTimeNs);
            ScaleSuffix.putCode(bytes, offset + ReplaceOrderEncoder.BLOCK_LENGTH, scale.getCode());
        }
        return result;
    }

    /**
     * Asks the group of {@code venue} for a symbol's scale, tick sizes and lot size. A later {@link #poll} completes the result,
     * which is empty for an unknown symbol. It fails with {@link UnsupportedOperationException} if the gateway is of release 0.4.0 or
     * earlier, and is canceled if the client closes first.
     */
    public CompletableFuture<Optional<TradingRules>> queryRules(String venue, String symbol) {
        Names.requireValid("symbol", symbol);
        return getRoute(venue).session().ruleQueries.addQuery(symbol);
    }

    /** Queues a cancel of all the strategy's orders, in every group or in none. Each group gives its own outcome. */
    public SendResult cancelAll(long clientOrderId) {
        for (GroupSession session : sessions) {
            SendResult result = checkCapacity(session, clientOrderId, true);
            if (result != SendResult.QUEUED) {
                return result;
            }
        }
        for (GroupSession session : sessions) {
            // The next instance could resend a shed order that the cancel-all had passed.
            session.getShedder().queueOpenRun();
            addRequest(session, clientOrderId, CancelAllEncoder.TEMPLATE_ID, CancelAllEncoder.BLOCK_LENGTH);
        }
        return SendResult.QUEUED;
    }

    /**
     * Queues a note, which the group stores among the strategy's events. Its answer is a NOTE event with the same values. It
     * is journaled after every earlier note and before every later request. It needs version 5.
     *
     * @param texts printable ASCII only
     */
    public SendResult submitNote(int groupId, long clientOrderId, long quantity, long price, VenueDetails texts) {
        GroupSession session = getSession(groupId);
        SendResult result = checkCapacity(session, clientOrderId, true);
        if (result == SendResult.QUEUED) {
            PendingRequests pending = session.getPendingRequests();
            int offset = pending.addRequest(
                    clientOrderId, NoteEncoder.TEMPLATE_ID, NoteEncoder.BLOCK_LENGTH + texts.getEncodedLength());
            putLong(pending.getFrameBytes(), offset + NoteEncoder.quantityEncodingOffset(), quantity);
            putLong(pending.getFrameBytes(), offset + NoteEncoder.priceEncodingOffset(), price);
            texts.copyTo(pending.getFrameBytes(), offset + NoteEncoder.BLOCK_LENGTH);
        }
        return result;
    }

    /** Returns whether the group's window has room for an order, and therefore for several cancels and notes. */
    public boolean hasCapacity(int groupId) {
        return !getSession(groupId).isFull(false);
    }

    /** Returns whether every replica of the group has been responsive for the last second. */
    public boolean hearsEveryReplica(int groupId) {
        return getSession(groupId).hearsEveryReplica();
    }

    /**
     * Returns an ID above every ID that the strategy has used today.
     *
     * @throws IllegalStateException until every group has accepted a logon; see {@link #awaitReady}
     */
    public long allocateClientOrderId() {
        for (GroupSession session : sessions) {
            if (session.getHighestClientOrderId() < 0) {
                throw new IllegalStateException(
                        "the used IDs are unknown before the first logon; " + session.describeStatus());
            }
            highestClientOrderId = Math.max(highestClientOrderId, session.getHighestClientOrderId());
        }
        highestClientOrderId = Math.incrementExact(highestClientOrderId);
        firstAllocatedId = Math.min(firstAllocatedId, highestClientOrderId);
        lastAllocatedId = highestClientOrderId;
        return highestClientOrderId;
    }

    /**
     * Removes the queued new orders and replaces that have never been sent, and returns their IDs. They get no event.
     * Cancels, and retries of pending requests, stay queued. A request that names a removed replace is sent with that
     * replace's target. Call it before {@link #close()} when the strategy fails, or that would send them.
     */
    public List<Long> discardUnsentOrders() {
        return Arrays.stream(sessions)
                .flatMap(session -> session.discardUnsentOrders().stream())
                .toList();
    }

    /** Sends queued requests at once, with at most one write per connection. Returns the number of writes. */
    public int flush() {
        long nowNs = context.clock().nanoTime();
        int writeCount = 0;
        for (GroupSession session : sessions) {
            writeCount += session.flush(nowNs);
        }
        return writeCount;
    }

    /**
     * Delivers received events, maintains the connections and sends queued requests. While answers take over 2 ms, it
     * coalesces the requests of up to 10 ms into one write. Returns 0 if there was nothing to do.
     */
    public int poll() {
        return pollSessions(clock.nanoTime(), ownsPoller);
    }

    /** As {@link #poll()}, but blocks while there is nothing to do, for at most {@code timeout}. */
    public int poll(Duration timeout) {
        long deadlineNs = context.clock().nanoTime() + timeout.toNanos();
        int workCount = poll();
        while (workCount == 0 && awaitReadiness(deadlineNs)) {
            workCount = pollSessions(context.clock().nanoTime(), false);
        }
        return workCount;
    }

    /** As {@link #poll()}, for a caller that polls many clients with one reading of the context's clock. */
    public int pollAt(long nowNs) {
        return pollSessions(clock.convertCurrentTime(nowNs), ownsPoller);
    }

    /** Returns how long the next poll may wait after one without work, unless a socket becomes readable or a request is queued. */
    public long getMaxPollDelayNs() {
        return TimeUnit.MILLISECONDS.toNanos(hasSendableRequest() ? UNSENT_REQUEST_BLOCK_MS : MAX_BLOCK_MS);
    }

    private int pollSessions(long nowNs, boolean updatesReadiness) {
        if (isClosed) {
            return 0;
        }
        hasListenerFailed = false;
        // Requests leave before events are delivered. Those that the listener queues leave afterwards.
        int workCount = hasSendableRequest() ? flushPaced(nowNs) : 0;
        if (updatesReadiness) {
            context.poller().poll();
        }
        for (GroupSession session : sessions) {
            try {
                workCount += session.receiveFrames(nowNs);
            } catch (RuntimeException | Error failure) {
                hasListenerFailed = true;
                throw failure;
            }
            ClientTerminatedException termination = session.getTermination();
            if (termination != null
                    && !isClosed
                    && !dayEnd.defersTermination(session, termination.getReason(), nowNs)) {
                close(Duration.ZERO);
                listener.onTerminated(termination);
                return workCount;
            }
        }
        return workCount + flushPaced(nowNs);
    }

    /** Polls until {@code condition} holds, {@code timeout} passes or the client closes. Returns whether it holds. */
    public boolean pollUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNs = context.clock().nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            long remainingNs = deadlineNs - context.clock().nanoTime();
            if (remainingNs <= 0 || !canBlock()) {
                return false;
            }
            poll(Duration.ofNanos(remainingNs));
        }
        return true;
    }

    /** Polls until {@link #isReady}. If it returns false, {@link #describeStatus} says why. */
    public boolean awaitReady(Duration timeout) {
        return pollUntil(this::isReady, timeout);
    }

    /** Returns whether every group has accepted a logon, and delivered the events that preceded it. */
    public boolean isReady() {
        for (GroupSession session : sessions) {
            if (!session.isReady()) {
                return false;
            }
        }
        return true;
    }

    public boolean isClosed() {
        return isClosed;
    }

    /** Returns the number of queued requests that have no answer yet. */
    public int getPendingRequestCount() {
        int requestCount = 0;
        for (GroupSession session : sessions) {
            requestCount += session.getPendingRequestCount();
        }
        return requestCount;
    }

    /** Returns the position of the group's last delivered event, from which another instance can resume. */
    public ResumePoint getResumePoint(int groupId) {
        return getSession(groupId).getResumePoint();
    }

    /** For an observer, returns how often the group had opened its date before. Each opening restarts the sequences. */
    public long getFormerOpeningCount(int groupId) {
        return isObserver ? getSession(groupId).getInstanceNumber() : 0;
    }

    private GroupSession getSession(int groupId) {
        for (GroupSession session : sessions) {
            if (session.getGroupId() == groupId) {
                return session;
            }
        }
        throw new IllegalArgumentException("groupId " + groupId + " is not in the client's routes");
    }

    /** Returns one line per group, with its state and each replica's role or last connection failure. */
    public String describeStatus() {
        return Arrays.stream(sessions).map(GroupSession::describeStatus).collect(Collectors.joining("\n"));
    }

    /**
     * As {@link #close(Duration)} with a timeout of 5 s, and logs a warning if a request stays unanswered. A client on the
     * caller's context does not wait, because that would stall the other clients of the thread. If the listener's
     * exception has ended the last poll, and no order was queued since, it first calls {@link #discardUnsentOrders}.
     */
    @Override
    public void close() {
        List<Long> discardedIds = hasListenerFailed && !isClosed ? discardUnsentOrders() : List.of();
        if (!discardedIds.isEmpty()) {
            logWarning(
                    discardedIds.size() + " unsent orders were discarded after the listener's exception; the first is "
                            + discardedIds.get(0));
        }
        if (!ownsPoller) {
            close(Duration.ZERO);
        } else if (!isClosed && !close(CLOSE_TIMEOUT)) {
            logWarning("The client closed with " + getPendingRequestCount()
                    + " unanswered requests, whose outcome is unknown");
        }
    }

    /**
     * Sends the pending requests, waits up to {@code timeout} for their answers, also on an interrupted thread, and closes
     * the connections. The listener is not called again; see {@link #getUndeliveredDenials}. Returns whether every request was answered; the outcome of the
     * others is unknown until a new instance retries them.
     */
    public boolean close(Duration timeout) {
        if (!isClosed) {
            isClosed = true;
            try {
                drainRequests(context.clock().nanoTime() + timeout.toNanos());
            } finally {
                CloseHelper.closeAll(sessions);
                if (ownsPoller) {
                    context.poller().close();
                }
            }
            if (!undeliveredDenials.isEmpty()) {
                logWarning(undeliveredDenials.size() + " requests were denied while the client closed; the first is "
                        + undeliveredDenials.get(0));
            }
        }
        return getPendingRequestCount() == 0;
    }

    /** Returns the DENIED and ID_CONFLICT events that arrived during the close, which also logs a warning for them. */
    public List<Event> getUndeliveredDenials() {
        return List.copyOf(undeliveredDenials);
    }

    private void recordDenial(int groupId, Event event) {
        if (event.type == EventType.DENIED || event.type == EventType.ID_CONFLICT) {
            undeliveredDenials.add(event.copy());
        }
    }

    private static void logWarning(String message) {
        System.getLogger(GatewayClient.class.getName()).log(System.Logger.Level.WARNING, message);
    }

    private void drainRequests(long deadlineNs) {
        Arrays.stream(sessions).forEach(session -> session.stopDelivery(this::recordDenial));
        flush();
        boolean wasInterrupted = false;
        while (Arrays.stream(sessions).anyMatch(GroupSession::isAwaitingAnswer)
                && deadlineNs - context.clock().nanoTime() > 0) {
            wasInterrupted |= Thread.interrupted();
            context.poller().await(UNSENT_REQUEST_BLOCK_MS);
            for (GroupSession session : sessions) {
                session.receiveFrames(context.clock().nanoTime());
            }
            flush();
        }
        if (wasInterrupted) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean awaitReadiness(long deadlineNs) {
        long remainingNs = deadlineNs - context.clock().nanoTime();
        if (remainingNs <= 0 || !canBlock()) {
            return false;
        }
        context.poller().await(TimeUnit.NANOSECONDS.toMillis(Math.min(getMaxPollDelayNs(), remainingNs)));
        return true;
    }

    private int flushPaced(long nowNs) {
        int writeCount = 0;
        for (GroupSession session : sessions) {
            writeCount += session.flushPaced(nowNs);
        }
        return writeCount;
    }

    private boolean hasSendableRequest() {
        for (GroupSession session : sessions) {
            if (session.isReady() && session.getPendingRequests().hasUnsentRequest()) {
                return true;
            }
        }
        return false;
    }

    private boolean canBlock() {
        return !isClosed && !Thread.currentThread().isInterrupted();
    }

    private VenueRoute getRoute(String venue) {
        VenueRoute route = venueRoutes.get(venue);
        if (route == null) {
            throw new IllegalArgumentException(
                    "venue '" + venue + "' has no route; expected one of " + new TreeSet<>(venueRoutes.keySet()));
        }
        return route;
    }

    private SendResult beginAmendment(
            GroupSession session, long clientOrderId, long origClientOrderId, long quantity, boolean isCancel) {
        SendResult result = checkCapacity(session, clientOrderId, isCancel);
        if (result == SendResult.QUEUED) {
            session.cacheAmendment(clientOrderId, origClientOrderId, quantity);
        }
        return result;
    }

    private SendResult checkCapacity(GroupSession session, long clientOrderId, boolean isCancel) {
        if (isObserver) {
            throw new IllegalStateException("an observer cannot send requests");
        }
        if (isClosed) {
            return SendResult.CLOSED;
        }
        boolean isFull = session.isFull(isCancel)
                || (!isCancel && session.getShedder().needsBackPressure() && !canShedId(session, clientOrderId));
        return isFull ? SendResult.BACK_PRESSURED : SendResult.QUEUED;
    }

    private long resolveCreationTime(long creationTimeNs) {
        long nowNs = context.clock().nanoTime();
        long ageNs = creationTimeNs == 0 ? 0 : nowNs - clock.convertEarlierTime(creationTimeNs);
        if (ageNs < -MAX_CREATION_TIME_LEAD_NS) {
            throw new IllegalArgumentException("creationTimeNs " + creationTimeNs
                    + " is in the future; expected a value of System.nanoTime(), which was " + -ageNs + " ns lower");
        }
        return nowNs - Math.max(0, ageNs);
    }

    private int addRequest(GroupSession session, long clientOrderId, int type, int bodyLength) {
        if (clientOrderId <= highestSubmittedId) {
            session.getShedder().queueOpenRun();
        }
        recordId(clientOrderId);
        return session.getPendingRequests().addRequest(clientOrderId, type, bodyLength);
    }

    private boolean tryShedAmendment(GroupSession session, long clientOrderId, long origClientOrderId) {
        LoadShedder shedder = session.getShedder();
        if (shedder.shedsAmendmentsOf(origClientOrderId) && tryShedRequest(session, clientOrderId, false)) {
            return true;
        }
        if (shedder.isUnansweredShedId(origClientOrderId)) {
            // If only the amendment were journaled, the next instance could resend the order, and it would trade.
            shedder.queueOpenRun();
        }
        return false;
    }

    private boolean tryShedRequest(GroupSession session, long clientOrderId, boolean isOrder) {
        boolean isShed = canShedId(session, clientOrderId);
        if (isShed) {
            recordId(clientOrderId);
            session.getShedder().shedRequest(clientOrderId, isOrder);
        }
        return isShed;
    }

    /** A shed run denies every unused ID in its range, so only consecutive IDs are shed. */
    private boolean canShedId(GroupSession session, long clientOrderId) {
        return !hasIdGap
                && clientOrderId == highestSubmittedId + 1
                && clientOrderId > session.getHighestClientOrderId();
    }

    private void recordId(long clientOrderId) {
        hasIdGap |= highestSubmittedId != 0 && clientOrderId > highestSubmittedId + 1;
        highestSubmittedId = Math.max(highestSubmittedId, clientOrderId);
        highestClientOrderId = Math.max(highestClientOrderId, clientOrderId);
    }
}
