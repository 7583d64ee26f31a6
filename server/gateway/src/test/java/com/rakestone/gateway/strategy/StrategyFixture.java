package com.rakestone.gateway.strategy;

import static com.rakestone.gateway.pipeline.PipelineFixture.ADDRESS;
import static com.rakestone.gateway.pipeline.PipelineFixture.BUFFER_SIZES;
import static com.rakestone.gateway.pipeline.PipelineFixture.SECRET;
import static com.rakestone.gateway.pipeline.PipelineFixture.filterByType;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.engine.strategy.Fingerprints;
import com.rakestone.eventstore.EventReader;
import com.rakestone.eventstore.EventStore;
import com.rakestone.eventstore.EventStoreContext;
import com.rakestone.eventstore.EventStoreOptions;
import com.rakestone.gateway.pipeline.ChunkQueue;
import com.rakestone.gateway.pipeline.Notification;
import com.rakestone.gateway.pipeline.PipelineFixture;
import com.rakestone.gateway.pipeline.PipelineFixture.Message;
import com.rakestone.gateway.pipeline.RoleChange;
import com.rakestone.gateway.pipeline.StageChannels;
import com.rakestone.gateway.pipeline.StrategyChannel;
import com.rakestone.gateway.state.HistoryAgent;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventCodec;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.NameTable;
import com.rakestone.protocol.VenueDetails;
import com.rakestone.protocol.sbe.CancelAllEncoder;
import com.rakestone.protocol.sbe.CancelAllEntryDecoder;
import com.rakestone.protocol.sbe.CancelOrderEncoder;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ExpiredOrderEntryDecoder;
import com.rakestone.protocol.sbe.ExpiredReplaceEntryDecoder;
import com.rakestone.protocol.sbe.ImageEndEncoder;
import com.rakestone.protocol.sbe.LogonAcceptedEncoder;
import com.rakestone.protocol.sbe.LogonEncoder;
import com.rakestone.protocol.sbe.LogonEntryDecoder;
import com.rakestone.protocol.sbe.LogoutDecoder;
import com.rakestone.protocol.sbe.LogoutReason;
import com.rakestone.protocol.sbe.NewOrderEncoder;
import com.rakestone.protocol.sbe.ReplaceOrderEncoder;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.protocol.sbe.SendWindowDecoder;
import com.rakestone.protocol.sbe.StrategyHeartbeatEncoder;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Credential;
import com.rakestone.transport.Dialer;
import com.rakestone.transport.Principal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.junit.jupiter.api.function.Executable;

/** A strategy stage with a real event store and one connected client. The test acts as the state machine. */
final class StrategyFixture {
    static final int MAX_IN_FLIGHT_REQUESTS = 8;

    private static final int STRATEGY_ID = 1;
    private static final int TRADING_DAY = 2027_01_08;
    private static final String NAME = "KNOWN";
    private static final long EPOCH = 3;

    private final PipelineFixture environment;
    private final StageChannels channels;

    final StrategyChannel channel;
    final List<Long> receivedSequences = new ArrayList<>();
    final List<LogoutReason> logoutReasons = new ArrayList<>();
    final List<Event> receivedEvents = new ArrayList<>();
    Connection client;
    int sendWindow;
    boolean areDiskLookupsStalled;
    boolean isSequencerStalled;
    boolean isClientReading = true;
    boolean isObserver;
    boolean requestsExecutionHistory;
    Role role = Role.STRATEGY;
    int keyGeneration = 1;
    long instanceId;

    /** A frozen client neither reads nor writes. */
    boolean isClientFrozen;

    final List<Message> entries = new ArrayList<>();
    long logonToken;
    private final EventCodec codec = new EventCodec();
    private final EventStore eventStore;
    private final HistoryAgent history;
    private final Executable memoryLookups;
    private final Executable diskLookups;
    private final StrategyAgent stage;
    final StrategyAcceptor acceptor;
    private long lastSequence;

    StrategyFixture() {
        this(new PipelineFixture());
    }

    StrategyFixture(PipelineFixture environment) {
        this.environment = environment;
        channels = environment.channels;
        channel = channels.strategies().getChannel(STRATEGY_ID);
        eventStore = EventStore.openEmpty(new EventStoreContext(
                new MemoryDisk(),
                fileName -> {},
                environment::getTimeNs,
                new EventStoreOptions(4096, 16, 1, 4, 4, 32)));
        history = new HistoryAgent(channels.history(), channels.engine());
        memoryLookups = channel.lookups.createAgent(channels.history().diskLookups)::doWork;
        diskLookups = channels.history().diskLookups.createWorker(() -> {})::doWork;
        stage = new StrategyAgent(
                StrategyContext.of(channels),
                channel,
                environment.transport,
                new AdmissionOptions(1, MAX_IN_FLIGHT_REQUESTS, Duration.ofSeconds(1)));
        acceptor = new StrategyAcceptor(environment.transport, ADDRESS, SECRET, BUFFER_SIZES, channels);
        eventStore.startDay(TRADING_DAY);
        channels.engine().eventStore = eventStore;
        publishAccess(List.of(STRATEGY_ID), 1);
        channel.sendRoleChange(new RoleChange.BecamePrimary(EPOCH, eventStore));
        channel.notifications.publish();
        stage.doWork();
        connectClient();
    }

    void publishAccess(List<Integer> strategyIds, int minKeyGeneration) {
        List<Command.RevokeKeys> revocations =
                List.of(new Command.RevokeKeys(Role.STRATEGY, STRATEGY_ID, minKeyGeneration));
        NameTable names = new NameTable();
        names.intern(NAME);
        channels.events().referenceData =
                new ReferenceSnapshot(TRADING_DAY, names, names, List.of(), strategyIds, revocations, List.of());
    }

    void becomeStandby() {
        channel.sendRoleChange(new RoleChange.SteppedDown());
    }

    /** Completes a handshake without running the strategy stage. */
    void connectClient() {
        connectClient(STRATEGY_ID);
    }

    void connectClient(int strategyId) {
        Credential credential = SECRET.deriveCredential(new Principal(role, strategyId, keyGeneration));
        Dialer dialer = new Dialer(environment.transport, ADDRESS, credential, BUFFER_SIZES, 0);
        environment.runCycles(5, () -> {
            client = dialer.poll(environment.getTimeNs());
            acceptor.doWork();
        });
    }

    void logOn(long resumeSequence) {
        logOn(resumeSequence, false);
    }

    void sendLogon(long resumeSequence, boolean requestsImage) {
        client.claimMessage(new LogonEncoder())
                .epoch(EPOCH)
                .instanceId(instanceId)
                .lastSequence(resumeSequence)
                .flags()
                .clear()
                .observer(isObserver)
                .executionHistory(requestsExecutionHistory)
                .stateImage(requestsImage);
        runCycles(5);
    }

    /** Returns the connection token. */
    long logOn(long resumeSequence, boolean requestsImage) {
        sendLogon(resumeSequence, requestsImage);
        return acceptLogon();
    }

    long acceptLogon() {
        long token = entries.remove(0).decodeWith(new LogonEntryDecoder()).connectionToken();
        logonToken = token;
        MutableDirectBuffer buffer = channel.notifications.getBuffer();
        int frameOffset = claimNotification(token, Frame.HEADER_LENGTH + LogonAcceptedEncoder.BLOCK_LENGTH);
        int bodyOffset = Frame.putHeader(
                buffer, frameOffset, LogonAcceptedEncoder.TEMPLATE_ID, LogonAcceptedEncoder.BLOCK_LENGTH);
        new LogonAcceptedEncoder()
                .wrap(buffer, bodyOffset)
                .tradingDay(TRADING_DAY)
                .highestClientOrderId(lastSequence)
                .lastSequence(lastSequence);
        runCycles(5);
        return token;
    }

    void publishImageEnd(long token) {
        publishFrame(token, ImageEndEncoder.TEMPLATE_ID, 0);
    }

    /** The body has arbitrary content. */
    void publishFrame(long token, int type, int bodyLength) {
        Frame.putHeader(
                channel.notifications.getBuffer(),
                claimNotification(token, Frame.HEADER_LENGTH + bodyLength),
                type,
                bodyLength);
    }

    /** Runs the stage until no notification overflows its queue, without advancing the time. */
    void deliverNotifications() {
        while (!channel.notifications.hasCapacity()) {
            channel.notifications.publish();
            stage.doWork();
        }
    }

    void sendRequests(int requestCount) {
        sendCancelAlls(LongStream.rangeClosed(lastSequence + 1, lastSequence + requestCount)
                .toArray());
    }

    void sendCancelAlls(long... clientOrderIds) {
        for (long clientOrderId : clientOrderIds) {
            client.claimMessage(new CancelAllEncoder()).clientOrderId(clientOrderId);
        }
        client.flush();
    }

    void sendOrder(long clientOrderId) {
        client.claimMessage(new NewOrderEncoder())
                .clientOrderId(clientOrderId)
                .sendDeadlineNs(0)
                .creationTimeNs(0)
                .account(NAME)
                .symbol(NAME);
        client.flush();
    }

    void sendCancel(long clientOrderId, long targetId) {
        client.claimMessage(new CancelOrderEncoder())
                .clientOrderId(clientOrderId)
                .origClientOrderId(targetId);
        client.flush();
    }

    void sendReplace(long clientOrderId, long targetId) {
        client.claimMessage(new ReplaceOrderEncoder())
                .clientOrderId(clientOrderId)
                .origClientOrderId(targetId)
                .creationTimeNs(0);
        client.flush();
    }

    /** Returns the client order IDs of the requests that were journaled as too old. */
    List<Long> listExpiredIds() {
        return listIds(
                type -> type == ExpiredOrderEntryDecoder.TEMPLATE_ID || type == ExpiredReplaceEntryDecoder.TEMPLATE_ID);
    }

    /** Returns the client order IDs of the other journaled requests. */
    List<Long> listJournaledIds() {
        return listIds(
                type -> type <= CancelAllEntryDecoder.TEMPLATE_ID && type != ExpiredOrderEntryDecoder.TEMPLATE_ID);
    }

    private List<Long> listIds(IntPredicate typeFilter) {
        return entries.stream()
                .filter(entry -> typeFilter.test(entry.type()))
                .map(entry -> entry.body().getLong(CancelAllEntryDecoder.clientOrderIdEncodingOffset()))
                .toList();
    }

    void publishOutcomes(int eventCount) {
        for (int index = 0; index < eventCount; index++) {
            publishOutcome(lastSequence + 1, Fingerprints.CANCEL_ALL);
        }
    }

    void publishOutcome(long clientOrderId, long fingerprint) {
        Event event = new Event().reset(EventType.ACKED, clientOrderId);
        event.sequence = ++lastSequence;
        eventStore.append(STRATEGY_ID, event, fingerprint);
        notifyStage(event);
        history.doWork();
    }

    void publishReject(VenueDetails details) {
        Event event = new Event().reset(EventType.REJECTED, 1);
        event.sequence = ++lastSequence;
        event.venueDetails = details;
        eventStore.append(STRATEGY_ID, event, 0);
        int frameOffset = claimNotification(
                Notification.createToken(STRATEGY_ID, 0),
                EventCodec.getFrameLength(event) + details.getEncodedLength());
        EventCodec.encodeFrame(event, channel.notifications.getBytes(), frameOffset);
        EventCodec.appendVenueDetails(details, channel.notifications.getBytes(), frameOffset);
        history.doWork();
    }

    void publishRetryAnswers(int eventCount) {
        for (int index = 0; index < eventCount; index++) {
            notifyStage(new Event().reset(EventType.ACKED, 1));
        }
    }

    void publishUnsequencedAnswer(EventType type, long clientOrderId) {
        notifyStage(new Event().reset(type, clientOrderId));
    }

    boolean isOnDiskOnly(long sequence) {
        return eventStore.createNonBlockingReader().read(TRADING_DAY, STRATEGY_ID, sequence, 1, event -> {})
                == EventReader.NOT_IN_MEMORY;
    }

    void closeStage() {
        stage.close();
    }

    int countEntries(int type) {
        return filterByType(entries, type).size();
    }

    void runCycles(int durationMs) {
        environment.runCycles(durationMs, () -> {
            channel.notifications.publish();
            stage.doWork();
            history.doWork();
            assertDoesNotThrow(memoryLookups);
            if (!areDiskLookupsStalled) {
                assertDoesNotThrow(diskLookups);
            }
            if (!isSequencerStalled) {
                entries.addAll(PipelineFixture.drainEntries(channel.entries));
            }
            if (!isClientFrozen) {
                client.claim(StrategyHeartbeatEncoder.TEMPLATE_ID, 0);
                client.flush();
                if (isClientReading) {
                    client.poll(this::onClientFrame);
                }
            }
        });
    }

    private void notifyStage(Event event) {
        int frameOffset = claimNotification(Notification.createToken(STRATEGY_ID, 0), EventCodec.getFrameLength(event));
        EventCodec.encodeFrame(event, channel.notifications.getBytes(), frameOffset);
    }

    private int claimNotification(long token, int frameLength) {
        ChunkQueue queue = channel.notifications;
        return Notification.putHeader(
                queue.getBuffer(), queue.claim(Notification.HEADER_LENGTH + frameLength), token, isObserver ? 0 : 1);
    }

    private boolean onClientFrame(int type, DirectBuffer buffer, int offset, int length) {
        Event event = new Event();
        if (codec.decodeBody(type, buffer, offset, length, event)) {
            receivedSequences.add(event.sequence);
            receivedEvents.add(event.copy());
        } else if (type == SendWindowDecoder.TEMPLATE_ID) {
            sendWindow = new SendWindowDecoder().wrap(buffer, offset, length, 0).requestCount();
        } else if (type == LogoutDecoder.TEMPLATE_ID) {
            logoutReasons.add(new LogoutDecoder()
                    .wrap(buffer, offset, LogoutDecoder.BLOCK_LENGTH, 0)
                    .reason());
        }
        return true;
    }
}
