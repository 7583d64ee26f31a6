package com.rakestone.gateway.session;

import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.engine.api.OutboundQueue;
import com.rakestone.gateway.adapters.fix.CodecFixture;
import com.rakestone.gateway.adapters.fix.FixProtocol;
import com.rakestone.gateway.pipeline.PipelineFixture;
import com.rakestone.gateway.session.link.SharedProbes;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.sbe.InboundMessageEntryDecoder;
import com.rakestone.protocol.sbe.SessionControlEntryDecoder;
import com.rakestone.protocol.sbe.SessionControlType;
import com.rakestone.transport.Listener;
import com.rakestone.transport.Socket;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** One adapter on a simulated network. A test supplies the state machine's phase and messages itself. */
abstract class FixAdapterFixture {
    static final long EPOCH = 3;

    final PipelineFixture environment = new PipelineFixture();
    final Listener listener = listen();
    final List<Socket> venueSockets = new ArrayList<>();
    final List<PipelineFixture.Message> entries = new ArrayList<>();
    final SessionChannel channel = new SessionChannel();
    VenueAdapter adapter = createAdapter(1);

    void connectWithExpectedNumber(long number) {
        adapter.setServingEpoch(EPOCH);
        runCycles(adapter, 10);
        startRecovery(number);
    }

    void startRecovery(long number) {
        startRecovery(number, 0);
    }

    /** Each slot below {@code nextSlot} is a Heartbeat. */
    void startRecovery(long number, long nextSlot) {
        fillStream(OutboundQueue.Phase.RECOVERING, number, nextSlot, OutboundMessage.Type.HEARTBEAT, 0);
    }

    /** Connects, and opens the session with the venue's Logon. */
    void openSession(String logonFields) throws IOException {
        connectWithExpectedNumber(1);
        writeMessages("A|34=1" + logonFields);
        fillStream(OutboundQueue.Phase.OPEN, 1, 0, OutboundMessage.Type.HEARTBEAT, 0);
        runCycles(adapter, 10);
    }

    /** Each slot below {@code nextSlot} that the connection still lacks gets {@code type} and {@code argument}. */
    void fillStream(
            OutboundQueue.Phase phase, long inboundNumber, long nextSlot, OutboundMessage.Type type, long argument) {
        Map<String, Object> results = Map.of(
                "isLatestConnection",
                true,
                "getPhase",
                phase,
                "getNextInboundNumber",
                inboundNumber,
                "getNextSlot",
                nextSlot,
                "getLogonSlot",
                1L,
                "getNumberingDay",
                0);
        channel.outboundStream.fillFrom(
                (OutboundQueue) Proxy.newProxyInstance(
                        getClass().getClassLoader(),
                        new Class<?>[] {OutboundQueue.class},
                        (proxy, method, arguments) -> {
                            if (method.getName().equals("copySlotRecords")) {
                                return 0;
                            }
                            if (method.getName().equals("copySlot")) {
                                ((OutboundMessage) arguments[2]).reset(type, (long) arguments[0], argument, 0, false);
                            }
                            return results.getOrDefault(method.getName(), 0L);
                        }),
                OutboundStream.allocateStagedWords());
    }

    /** Each body starts with the value of MsgType. */
    void writeMessages(String... bodies) throws IOException {
        for (String body : bodies) {
            venueSockets
                    .get(venueSockets.size() - 1)
                    .write(CodecFixture.toBuffer(
                            CodecFixture.frameBody("FIX.4.4", "35=" + body + "|49=ALPHA|56=FIRM1|")));
        }
        runCycles(adapter, 10);
    }

    /** Returns what the latest connection has delivered since the previous call. */
    String readOutput() throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(4096);
        venueSockets.get(venueSockets.size() - 1).read(buffer);
        return StandardCharsets.US_ASCII.decode(buffer.flip()).toString().replace('\1', '|');
    }

    List<String> listMessages() {
        return PipelineFixture.filterByType(entries, InboundMessageEntryDecoder.TEMPLATE_ID).stream()
                .map(entry -> entry.decodeWith(new InboundMessageEntryDecoder()))
                .map(entry -> entry.sequenceNumber() + " " + entry.type()
                        + (entry.isPossibleDuplicate() == 0 ? "" : " PossDup"))
                .toList();
    }

    /** Returns the number of connections. */
    int refuseLogons(int durationMs, boolean hasLogout) throws IOException {
        int logonCount = 0;
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            runCycles(adapter, 1);
            logonCount += venueSockets.size();
            if (hasLogout && !venueSockets.isEmpty()) {
                venueSockets
                        .get(0)
                        .write(CodecFixture.toBuffer(
                                CodecFixture.frameBody("FIX.4.4", "35=5|34=1|49=ALPHA|56=FIRM1|58=Invalid password|")));
            }
            closeConnections();
        }
        return logonCount;
    }

    void closeConnections() {
        venueSockets.forEach(Socket::close);
        venueSockets.clear();
    }

    SessionControlEntryDecoder getLastControl() {
        List<PipelineFixture.Message> controls =
                PipelineFixture.filterByType(entries, SessionControlEntryDecoder.TEMPLATE_ID);
        return controls.get(controls.size() - 1).decodeWith(new SessionControlEntryDecoder());
    }

    List<SessionControlType> listConnectionEvents() {
        return PipelineFixture.filterByType(entries, SessionControlEntryDecoder.TEMPLATE_ID).stream()
                .map(entry -> entry.decodeWith(new SessionControlEntryDecoder()).type())
                .filter(type -> type != SessionControlType.TIMER)
                .toList();
    }

    void runCycles(VenueAdapter target, int durationMs) {
        environment.runCycles(durationMs, () -> {
            target.pollConnection(environment.getTimeNs());
            target.sendRequests(environment.getTimeNs());
            target.receiveReports(Integer.MAX_VALUE);
            entries.addAll(PipelineFixture.drainEntries(
                    environment.channels.venues().list().get(0).entries));
            Optional.ofNullable(listener.accept()).ifPresent(venueSockets::add);
        });
    }

    Listener listen() {
        return environment.transport.network().listen(PipelineFixture.ADDRESS, environment.transport.poller());
    }

    VenueAdapter createAdapter(int sessionId, String... settings) {
        AtomicInteger port = new AtomicInteger(1);
        ClusterConfiguration configuration = new ClusterBuilder()
                .venueNames(List.of("ALPHA"))
                .fixVenues(
                        name -> true,
                        Stream.concat(Stream.of("tls=off"), Stream.of(settings)).toList())
                .build(1, Path.of("cluster"), () -> Address.ofLoopback(port.getAndIncrement()));
        VenueProtocol protocol = FixProtocol.create(configuration, 1);
        SessionContext context = new SessionContext(
                environment.transport,
                environment::getTimeNs,
                PipelineFixture.BUFFER_SIZES,
                environment.channels.venues().list().get(0).entries,
                1,
                1,
                List.of(),
                epoch -> {},
                new SharedProbes());
        channel.mayConnect = true;
        SessionEndpoint endpoint = new SessionEndpoint(
                sessionId,
                "ALPHA",
                VenueProtocolName.FIX,
                PipelineFixture.ADDRESS,
                PipelineFixture.SECRET.deriveCredential(
                        configuration.getVenue(1).getTradePrincipal()));
        SessionJournal journal =
                new SessionJournal(sessionId, context, protocol, () -> {}, channel, new AtomicLong()::incrementAndGet);
        return protocol.adapterFactory().createAdapter(context, endpoint, journal);
    }
}
