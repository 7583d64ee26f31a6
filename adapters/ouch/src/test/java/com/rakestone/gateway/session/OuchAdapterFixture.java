package com.rakestone.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.engine.api.LoginState;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.gateway.adapters.ouch.OuchProtocol;
import com.rakestone.gateway.adapters.ouch.Packets;
import com.rakestone.gateway.pipeline.PipelineFixture;
import com.rakestone.gateway.session.link.SharedProbes;
import com.rakestone.protocol.NameTable;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OuchRunReader;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.sbe.OuchControlEntryDecoder;
import com.rakestone.protocol.sbe.OuchReportRunEntryDecoder;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.transport.Listener;
import com.rakestone.transport.Socket;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One adapter on a simulated network. A test supplies the state machine's phase and requests itself. */
public final class OuchAdapterFixture {
    private static final long EPOCH = 3;

    final PipelineFixture environment = new PipelineFixture();
    final List<Socket> venueSockets = new ArrayList<>();
    final VenueAdapter adapter;

    private final Listener listener =
            environment.transport.network().listen(PipelineFixture.ADDRESS, environment.transport.poller());
    private final List<PipelineFixture.Message> entries = new ArrayList<>();
    private final SessionChannel channel = new SessionChannel();
    private final SessionJournal journal;
    private long lastRequestNumber;

    /** Returns once the adapter has connected as a primary. */
    public OuchAdapterFixture(String... settings) {
        AtomicInteger port = new AtomicInteger(1);
        ClusterConfiguration configuration = new ClusterBuilder()
                .venueNames(List.of("ALPHA"))
                .ouchVenues(
                        name -> true,
                        Stream.concat(Stream.of("tls=off", "announce_trading_day=false"), Stream.of(settings))
                                .toList())
                .build(1, Path.of("cluster"), () -> Address.ofLoopback(port.getAndIncrement()));
        VenueProtocol protocol = OuchProtocol.create(configuration, 1);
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
        SessionEndpoint endpoint = new SessionEndpoint(
                1,
                "ALPHA",
                VenueProtocolName.OUCH,
                PipelineFixture.ADDRESS,
                PipelineFixture.SECRET.deriveCredential(
                        configuration.getVenue(1).getTradePrincipal()));
        NameTable symbols = new NameTable();
        symbols.intern("AAPL");
        channel.referenceData =
                new ReferenceSnapshot(0, new NameTable(), symbols, List.of(), List.of(), List.of(), List.of());
        journal = new SessionJournal(1, context, protocol, () -> {}, channel, new AtomicLong()::incrementAndGet);
        adapter = protocol.adapterFactory().createAdapter(context, endpoint, journal);
        adapter.setServingEpoch(EPOCH);
        runCycles(10);
    }

    /** Has the state machine apply the first connection's entries up to {@code phase}. */
    public void setPhase(LoginState.Phase phase, long requestedSequence) {
        LoginState login = new LoginState(EPOCH, 1, phase, "", requestedSequence);
        journal.setState(
                ReplicatedSessionState.INITIAL.updateFrom(createQueue(Map.of("updateLoginState", login), words -> {})));
        runCycles(5);
    }

    /** Logs in at sequence 5, and discards the output. */
    public OuchAdapterFixture openSession() throws IOException {
        setPhase(LoginState.Phase.LOGIN_DUE, 5);
        writePackets("'A' '      DAY1' '                   5'", "'S' 'Q' 0000000000000000 00000001");
        setPhase(LoginState.Phase.OPEN, 5);
        readPackets();
        return this;
    }

    /** Its UserRefNum is the number of requests so far. */
    void queueRequest(int kind, long target, boolean isWithheld) {
        long number = ++lastRequestNumber;
        channel.stream.fillFrom(createQueue(Map.of("getLastSendableNumber", number), words -> {
            RequestRecord.putHeader(words, 0, number, kind, 1, 1);
            RequestRecord.putIds(words, 0, 0, number, 0, 20270111);
            RequestRecord.putVenueNumbers(words, 0, number, target);
            RequestRecord.putTerms(words, 0, 100, 100, OrderTerms.createAttributes(0, 1, Side.BUY, TimeInForce.DAY));
            if (isWithheld) {
                RequestRecord.markWithheld(words, 0);
            }
        }));
    }

    /** Each packet lacks its length. */
    void writePackets(String... packets) throws IOException {
        for (String packet : packets) {
            writeBytes(Packets.toBytes("%04X ".formatted(Packets.toBytes(packet).length) + packet));
        }
        runCycles(5);
    }

    public void writeBytes(byte[] bytes) throws IOException {
        venueSockets.get(0).write(ByteBuffer.wrap(bytes));
    }

    /** Returns the first connection's packets since the previous call: the type, or an OUCH message's type and first number. */
    List<String> readPackets() throws IOException {
        ByteBuffer input = ByteBuffer.allocate(1 << 16);
        venueSockets.get(0).read(input);
        input.flip();
        List<String> packets = new ArrayList<>();
        while (input.hasRemaining()) {
            int length = input.getShort();
            ByteBuffer packet = input.slice(input.position(), length);
            input.position(input.position() + length);
            String type = String.valueOf((char) packet.get(packet.get(0) == 'U' ? 1 : 0));
            boolean isVoid = type.equals("O") && length > 1 && packet.getInt(7) == 0;
            packets.add(packet.get(0) == 'U' && length > 2 ? (isVoid ? "VOID" : type) + " " + packet.getInt(2) : type);
        }
        return packets;
    }

    /** Returns the type and the sequence of each control entry but the timers, and the sequence of each journaled report. */
    public List<String> listEntries() {
        List<String> texts = new ArrayList<>();
        for (PipelineFixture.Message entry : entries) {
            if (entry.type() == OuchControlEntryDecoder.TEMPLATE_ID) {
                OuchControlEntryDecoder control = entry.decodeWith(new OuchControlEntryDecoder());
                texts.add(control.type() + (control.sequence() == 0 ? "" : " " + control.sequence()));
            } else if (entry.type() == OuchReportRunEntryDecoder.TEMPLATE_ID) {
                OuchRunReader run = new OuchRunReader();
                run.startRun(entry.body().byteArray(), 0, entry.body().capacity());
                while (run.readReport(entry.body().byteArray())) {
                    texts.add((char) run.report.type + " " + run.getSequence());
                }
                assertThat(run.isAtEnd()).isTrue();
            }
        }
        texts.removeIf(text -> text.equals("TIMER"));
        return texts;
    }

    public void runCycles(int durationMs) {
        environment.runCycles(durationMs, () -> {
            adapter.pollConnection(environment.getTimeNs());
            adapter.sendRequests(environment.getTimeNs());
            adapter.receiveReports(Integer.MAX_VALUE);
            entries.addAll(PipelineFixture.drainEntries(
                    environment.channels.venues().list().get(0).entries));
            Optional.ofNullable(listener.accept()).ifPresent(venueSockets::add);
        });
    }

    private VenueQueue createQueue(Map<String, Object> results, Consumer<long[]> recordWriter) {
        return (VenueQueue) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {VenueQueue.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("copyRequest")) {
                        recordWriter.accept((long[]) arguments[1]);
                    } else if (method.getName().equals("findNextRequestNumber")) {
                        return (long) arguments[0] + 1;
                    } else if (method.getName().equals("getPause")) {
                        return VenueQueue.Pause.NONE;
                    }
                    return results.getOrDefault(
                            method.getName(), method.getReturnType() == boolean.class ? (Object) false : (Object) 0L);
                });
    }
}
