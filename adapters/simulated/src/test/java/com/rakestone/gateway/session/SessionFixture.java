package com.rakestone.gateway.session;

import static com.rakestone.gateway.pipeline.PipelineFixture.ADDRESS;
import static com.rakestone.gateway.pipeline.PipelineFixture.BUFFER_SIZES;
import static com.rakestone.gateway.pipeline.PipelineFixture.SECRET;
import static com.rakestone.gateway.pipeline.PipelineFixture.filterByType;

import com.rakestone.config.VenueProtocolName;
import com.rakestone.engine.api.OutboundQueue;
import com.rakestone.gateway.adapters.simulated.SimulatedAdapter;
import com.rakestone.gateway.pipeline.PipelineFixture;
import com.rakestone.gateway.pipeline.PipelineFixture.Message;
import com.rakestone.gateway.session.link.SharedProbes;
import com.rakestone.protocol.ReportRunReader;
import com.rakestone.protocol.sbe.BreakCause;
import com.rakestone.protocol.sbe.ReportRunEntryDecoder;
import com.rakestone.protocol.sbe.RequestStatus;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.protocol.sbe.SessionBreakEntryDecoder;
import com.rakestone.protocol.sbe.VenueCancelOrderDecoder;
import com.rakestone.protocol.sbe.VenueHeartbeatDecoder;
import com.rakestone.protocol.sbe.VenueLogonAcceptedEncoder;
import com.rakestone.protocol.sbe.VenueLogonDecoder;
import com.rakestone.protocol.sbe.VenueLogonRefusedEncoder;
import com.rakestone.protocol.sbe.VenueNewOrderDecoder;
import com.rakestone.protocol.sbe.VenueOrderReportEncoder;
import com.rakestone.protocol.sbe.VenueReplaceOrderDecoder;
import com.rakestone.protocol.sbe.VenueStatusQueryDecoder;
import com.rakestone.protocol.sbe.VenueStatusReplyEncoder;
import com.rakestone.transport.Acceptor;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Credential;
import com.rakestone.transport.Principal;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** A primary's session and a scripted venue, which answers only heartbeats and status queries by itself. */
final class SessionFixture {
    static final long EPOCH = 3;
    static final int MAX_UNAPPLIED_REPORTS = 8;

    final FakeVenueQueue queue = new FakeVenueQueue();
    final List<Long> refusingEpochs = new ArrayList<>();
    final List<Long> queriedNumbers = new ArrayList<>();
    final List<Long> sentNumbers = new ArrayList<>();
    final VenueSession session;
    long logonNumber;
    String venueName = "VENUE";
    boolean isVenueReading = true;

    /** Status replies say that the requests up to this number were received. */
    long lastReceivedNumber;

    private final PipelineFixture environment = new PipelineFixture();
    private final List<Message> entries = new ArrayList<>();
    private final Acceptor acceptor =
            new Acceptor(environment.transport, ADDRESS, SECRET.getClusterId(), SECRET::deriveCredential, BUFFER_SIZES);
    /** A simulated session only ever asks this queue whether it may connect. */
    private final OutboundQueue outboundQueue = (OutboundQueue) Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {OutboundQueue.class}, (proxy, method, arguments) -> false);

    private final SessionFeed feed =
            new SessionFeed(queue, outboundQueue, OutboundStream.allocateStagedWords(), state -> {});
    private Connection venue;

    /** Runs until the venue has the first logon. */
    SessionFixture(long inDoubtCount) {
        SessionContext context = new SessionContext(
                environment.transport,
                environment::getTimeNs,
                BUFFER_SIZES,
                environment.channels.venues().list().get(0).entries,
                MAX_UNAPPLIED_REPORTS,
                TimeUnit.MILLISECONDS.toNanos(100),
                List.of(),
                refusingEpochs::add,
                new SharedProbes());
        Credential credential = SECRET.deriveCredential(new Principal(Role.GROUP, 1, 1));
        SessionEndpoint endpoint = new SessionEndpoint(1, "VENUE", VenueProtocolName.SIMULATED, ADDRESS, credential);
        SessionJournal journal = new SessionJournal(
                1, context, SimulatedAdapter.PROTOCOL, () -> {}, feed.channel, new AtomicLong()::incrementAndGet);
        VenueAdapter adapter = SimulatedAdapter.PROTOCOL.adapterFactory().createAdapter(context, endpoint, journal);
        session = new VenueSession(endpoint, journal, current -> adapter, getTimeNs());
        queue.lastRequestNumber = inDoubtCount;
        session.setServingEpoch(EPOCH);
        runUntilIdle();
    }

    void acceptLogon(long lastRequestNumber, long lastReportSequence, int maxRequestsPerSecond) {
        venue.claimMessage(new VenueLogonAcceptedEncoder())
                .lastRequestNumber(lastRequestNumber)
                .lastReportSequence(lastReportSequence)
                .maxRequestsPerSecond(maxRequestsPerSecond)
                .incarnation(0)
                .retainedReportSequence(lastReportSequence)
                .venueName(venueName);
        runUntilIdle();
    }

    void refuseLogon(long venueEpoch) {
        venue.claimMessage(new VenueLogonRefusedEncoder()).epoch(venueEpoch);
        runUntilIdle();
    }

    void sendReports(long... sequences) {
        for (long sequence : sequences) {
            venue.claimMessage(new VenueOrderReportEncoder()).sequence(sequence).requestNumber(0);
        }
        runUntilIdle();
    }

    void sendEmptyFrame(int type) {
        venue.claim(type, 0);
        runUntilIdle();
    }

    /** Does what the state machine does when it applies the latest logon's SessionReconciled entry. */
    void applyReconciliation(long lastRequestNumber) {
        session.adapter.onSessionReconciled(EPOCH, logonNumber, lastRequestNumber);
        runUntilIdle();
    }

    List<Message> getEntries(int type) {
        return filterByType(entries, type);
    }

    long getTimeNs() {
        return environment.getTimeNs();
    }

    List<Long> getJournaledSequences() {
        List<Long> sequences = new ArrayList<>();
        ReportRunReader reader = new ReportRunReader();
        for (Message entry : getEntries(ReportRunEntryDecoder.TEMPLATE_ID)) {
            byte[] body = entry.decodeWith(new ReportRunEntryDecoder()).buffer().byteArray();
            reader.startRun(body, 0, body.length);
            while (reader.readReport(body)) {
                sequences.add(reader.report.sequence);
            }
        }
        return sequences;
    }

    List<BreakCause> getBreakCauses() {
        return getEntries(SessionBreakEntryDecoder.TEMPLATE_ID).stream()
                .map(entry -> entry.decodeWith(new SessionBreakEntryDecoder()).cause())
                .toList();
    }

    /** Runs for longer than a reconnection takes. */
    void runUntilIdle() {
        runCycles(50);
    }

    void runCycles(int durationMs) {
        environment.runCycles(durationMs, () -> {
            feed.poll();
            session.pollConnection(getTimeNs());
            session.adapter.sendRequests(getTimeNs());
            session.adapter.receiveReports(Integer.MAX_VALUE);
            session.journal.flushReports();
            entries.addAll(PipelineFixture.drainEntries(
                    environment.channels.venues().list().get(0).entries));
            acceptor.poll((principal, connection) -> venue = connection);
            if (venue != null && isVenueReading) {
                venue.poll(this::onVenueFrame);
                venue.flush();
            }
        });
    }

    private boolean onVenueFrame(int type, DirectBuffer buffer, int offset, int length) {
        Message message = Message.copyOf(type, buffer, offset, length);
        switch (type) {
            case VenueHeartbeatDecoder.TEMPLATE_ID -> venue.claim(type, 0);
            case VenueLogonDecoder.TEMPLATE_ID ->
                logonNumber = message.decodeWith(new VenueLogonDecoder()).logonNumber();
            case VenueStatusQueryDecoder.TEMPLATE_ID ->
                answerQuery(message.decodeWith(new VenueStatusQueryDecoder()).requests());
            case VenueNewOrderDecoder.TEMPLATE_ID,
                    VenueCancelOrderDecoder.TEMPLATE_ID,
                    VenueReplaceOrderDecoder.TEMPLATE_ID -> sentNumbers.add(buffer.getLong(offset));
            default -> throw new AssertionError("unexpected frame type " + type);
        }
        return true;
    }

    private void answerQuery(VenueStatusQueryDecoder.RequestsDecoder requests) {
        VenueStatusReplyEncoder reply = new VenueStatusReplyEncoder().wrap(new ExpandableArrayBuffer(), 0);
        VenueStatusReplyEncoder.RequestsEncoder rows = reply.requestsCount(requests.count());
        for (VenueStatusQueryDecoder.RequestsDecoder request : requests) {
            long number = request.requestNumber();
            queriedNumbers.add(number);
            rows.next()
                    .requestNumber(number)
                    .status(number <= lastReceivedNumber ? RequestStatus.RECEIVED : RequestStatus.NOT_RECEIVED);
        }
        venue.offer(VenueStatusReplyEncoder.TEMPLATE_ID, reply.buffer(), 0, reply.encodedLength());
    }
}
