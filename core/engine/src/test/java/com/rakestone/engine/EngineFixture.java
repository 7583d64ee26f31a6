package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.AcceptedLogon;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.Topology;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.RingTable;
import com.rakestone.engine.table.RowTable;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.ExtraFields;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.CancelAllEntryEncoder;
import com.rakestone.protocol.sbe.CancelEntryEncoder;
import com.rakestone.protocol.sbe.DeadlineOrderEntryEncoder;
import com.rakestone.protocol.sbe.LogonEntryEncoder;
import com.rakestone.protocol.sbe.NewOrderEntryEncoder;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.ReplaceEntryEncoder;
import com.rakestone.protocol.sbe.TickEntryEncoder;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.protocol.sbe.VersionEntryEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * An engine with an open day, four venues and two logged-on strategies, driven through journal entries. Strategy 1 may
 * trade MAIN, and strategy 2 also OTHER. XYZ and ABC have tick 1, lot 1 and the band 10 to 30. Limits start unbounded.
 */
final class EngineFixture {
    static final int FIRST_DAY = 20270108;
    static final long UNBOUNDED = Long.MAX_VALUE;
    static final long SECOND_NS = 1_000_000_000;

    record JournalEntry(long epoch, long index, long journalTimeNs, long wallClockNs, UnsafeBuffer frame) {
        void applyTo(Engine engine) {
            engine.beginBatch(epoch, journalTimeNs, wallClockNs);
            engine.applyEntries(index, frame.byteArray(), 0, Frame.getFrameLength(frame, 0));
        }

        /** Takes the path of a gateway. */
        void applyAsBatch(Engine engine) {
            engine.getPrefetcher().addEntries(frame.byteArray(), 0, frame.capacity());
            engine.getPrefetcher().loadRows();
            engine.beginBatch(epoch, journalTimeNs, wallClockNs);
            engine.applyEntries(index, frame.byteArray(), 0, frame.capacity());
        }
    }

    final MemoryHistory history = new MemoryHistory();
    final RecordingOutput output = new RecordingOutput();
    final Engine engine = new Engine(Capacities.MINIMAL, history, output);
    final List<JournalEntry> journal = new ArrayList<>();
    final UnsafeBuffer body = new UnsafeBuffer(new byte[256]);
    Consumer<byte[]> frameMutator = frame -> {};
    long epoch = 1;
    long journalTimeNs;
    long wallClockNs = 1_800_000_000 * SECOND_NS;

    private final List<FakeVenue> venues = IntStream.rangeClosed(1, 4)
            .mapToObj(sessionId -> new FakeVenue(this, sessionId))
            .toList();

    EngineFixture() {
        this(Capacities.DEFAULTS);
    }

    EngineFixture(Capacities capacities) {
        this(createTopology(capacities));
    }

    EngineFixture(Topology topology) {
        applyEntry(new VersionEntryEncoder().wrap(body, 0).version(Versions.SUPPORTED.max()));
        applyCommand(new Command.ApplyTopology(topology));
        applyCommand(new Command.ApplySymbols(
                List.of(new SymbolDefinition("XYZ", 20, 1, 1, 5000), new SymbolDefinition("ABC", 20, 1, 1, 5000))));
        applyCommand(new Command.ApplyLimits(
                new LimitTable(List.of(createUnboundedLimits("MAIN"), createUnboundedLimits("OTHER")), List.of()),
                false));
        applyCommand(new Command.OpenDay(FIRST_DAY));
        logOnStrategies();
    }

    /** Gives the state of an order that has ended before the latest 131,072 IDs, without that many requests. */
    void forgetOrderIdentities() {
        RingTable identities = (RingTable) getTable("identity_ring");
        identities.streamRows().forEach(identities::clearRow);
    }

    /** For states that only the conversion from an earlier release produces. */
    RowTable getTable(String name) {
        return getState().tables.getTable(name);
    }

    State getState() {
        return engine.getState();
    }

    static Topology createTopology(Capacities capacities) {
        List<Topology.Session> sessions = IntStream.rangeClosed(1, 4)
                .mapToObj(id -> new Topology.Session(id, id, "VENUE" + id))
                .toList();
        List<Topology.Route> routes = Stream.of("MAIN", "OTHER")
                .flatMap(account -> sessions.stream().map(session -> new Topology.Route(account, session.sessionId())))
                .toList();
        return new Topology(
                Topology.RULES_VERSION,
                capacities,
                sessions,
                routes,
                List.of(new Topology.Strategy(1, List.of("MAIN")), new Topology.Strategy(2, List.of("MAIN", "OTHER"))),
                Topology.Sharing.SINGLE_GROUP);
    }

    static Topology extendTopology(Topology base, List<Topology.Route> routes, List<Topology.Strategy> strategies) {
        return new Topology(
                base.rulesVersion(),
                base.capacities(),
                base.sessions(),
                Stream.concat(base.routes().stream(), routes.stream()).toList(),
                Stream.concat(base.strategies().stream(), strategies.stream()).toList(),
                base.sharing());
    }

    static AccountLimits createUnboundedLimits(String account) {
        return new AccountLimits(account, UNBOUNDED, UNBOUNDED, UNBOUNDED, UNBOUNDED, UNBOUNDED, UNBOUNDED);
    }

    /** Returns the events that the entry caused. */
    List<Event> applyFrame(byte[] frame) {
        frameMutator.accept(frame);
        int eventCount = output.events.size();
        JournalEntry entry =
                new JournalEntry(epoch, journal.size() + 1L, journalTimeNs, wallClockNs, new UnsafeBuffer(frame));
        journal.add(entry);
        entry.applyTo(engine);
        return List.copyOf(output.events.subList(eventCount, output.events.size()));
    }

    List<Event> applyEntry(MessageEncoderFlyweight entry) {
        return applyFrame(StagedRows.toFrame(entry));
    }

    /** Returns the request's one answer. */
    Event applyRequest(MessageEncoderFlyweight entry) {
        List<Event> events = applyEntry(entry);
        assertThat(events).hasSize(1);
        return events.get(0);
    }

    CommandResult sendCommand(long commandId, Command command) {
        CommandEncoder.encodeFrames(commandId, "ana", "test", command).forEach(this::applyFrame);
        return output.lastResult;
    }

    CommandResult sendCommand(Command command) {
        return sendCommand(-1L - journal.size(), command);
    }

    CommandResult applyCommand(Command command) {
        CommandResult result = sendCommand(command);
        assertThat(result.status()).as(result.detail()).isEqualTo(CommandResult.Status.APPLIED);
        return result;
    }

    void setLimit(LimitType type, long value) {
        applyCommand(new Command.SetLimits(
                LimitValues.of("MAIN", LimitValues.ALL_SYMBOLS, other -> other == type ? value : LimitValues.UNSET)));
    }

    /** Instance IDs and connection tokens equal the strategy ID unless the caller changes them. */
    LogonEntryEncoder prepareLogon(int strategyId) {
        LogonEntryEncoder logon =
                new LogonEntryEncoder().wrap(new UnsafeBuffer(new byte[LogonEntryEncoder.BLOCK_LENGTH]), 0);
        return logon.epoch(epoch).strategyId(strategyId).instanceId(strategyId).connectionToken(strategyId);
    }

    void logOnStrategies() {
        applyEntry(prepareLogon(1));
        applyEntry(prepareLogon(2));
    }

    void startEpoch() {
        epoch++;
        applyFrame(new byte[Frame.HEADER_LENGTH]);
    }

    void failOver() {
        startEpoch();
        logOnStrategies();
    }

    void advanceTime(long durationNs) {
        journalTimeNs += durationNs;
        wallClockNs += durationNs;
        applyEntry(new TickEntryEncoder().wrap(body, 0));
    }

    /** Journals ticks, as a primary does, until no command or state image has a step left. */
    void finishPendingWork() {
        while (engine.getNextTimerNs() <= journalTimeNs) {
            advanceTime(0);
        }
    }

    int getLogonNumber(int strategyId) {
        return output.logons.stream()
                .filter(logon -> logon.strategyId() == strategyId)
                .mapToInt(AcceptedLogon::logonNumber)
                .max()
                .orElse(0);
    }

    NewOrderEntryEncoder prepareOrder(TestOrder order) {
        return new NewOrderEntryEncoder()
                .wrap(body, 0)
                .clientOrderId(order.id())
                .strategyId(order.strategyId())
                .logonNumber(getLogonNumber(order.strategyId()))
                .accountId(output.referenceData.accounts().findId(order.account()))
                .symbolId(output.referenceData.symbols().findId(order.symbol()))
                .quantity(order.quantity())
                .price(order.price())
                .venueId(order.venueId())
                .side(order.side())
                .timeInForce(TimeInForce.DAY);
    }

    static byte[] encodeOrder(NewOrderEntryEncoder order, OrderInstructions instructions) {
        ExtraFields extraFields = instructions.getExtraFields();
        byte[] plainFrame = StagedRows.toFrame(order);
        byte[] frame =
                Arrays.copyOf(plainFrame, plainFrame.length + OrderInstructions.LENGTH + extraFields.getLength());
        System.arraycopy(
                extraFields.getBytes(), 0, frame, frame.length - extraFields.getLength(), extraFields.getLength());
        int offset = Frame.putHeader(frame, 0, NewOrderEntryEncoder.TEMPLATE_ID, frame.length - Frame.HEADER_LENGTH);
        frame[offset + NewOrderEntryEncoder.timeInForceEncodingOffset()] |= (byte) OrderTerms.INSTRUCTIONS_FLAG;
        instructions.copyTo(frame, plainFrame.length);
        return frame;
    }

    Event submitOrder(TestOrder order) {
        return applyRequest(prepareOrder(order));
    }

    Event submitOrder(TestOrder order, long sendDeadlineNs) {
        return applyRequest(new DeadlineOrderEntryEncoder()
                .wrap(prepareOrder(order).buffer(), 0)
                .sendDeadlineNs(sendDeadlineNs));
    }

    /** Submits an order that must be acked, and has its venue accept it. */
    TestOrder openOrder(TestOrder order) {
        assertThat(submitOrder(order).reason).isEqualTo(Reason.NONE);
        getVenue(order.venueId()).confirmRequests();
        return order;
    }

    Event cancelOrder(int strategyId, long id, long targetId) {
        return applyRequest(prepareCancel(strategyId, id, targetId));
    }

    CancelEntryEncoder prepareCancel(int strategyId, long id, long targetId) {
        return new CancelEntryEncoder()
                .wrap(body, 0)
                .clientOrderId(id)
                .strategyId(strategyId)
                .logonNumber(getLogonNumber(strategyId))
                .origClientOrderId(targetId);
    }

    Event cancelOrder(long id, long targetId) {
        return cancelOrder(1, id, targetId);
    }

    /** Uses the strategy, ID, quantity and price of {@code version}. */
    Event replaceOrder(TestOrder version, long targetId) {
        return applyRequest(prepareReplace(version, targetId));
    }

    ReplaceEntryEncoder prepareReplace(TestOrder version, long targetId) {
        return new ReplaceEntryEncoder()
                .wrap(body, 0)
                .clientOrderId(version.id())
                .strategyId(version.strategyId())
                .logonNumber(getLogonNumber(version.strategyId()))
                .origClientOrderId(targetId)
                .quantity(version.quantity())
                .price(version.price());
    }

    Event cancelAll(int strategyId, long id) {
        return applyRequest(prepareCancelAll(strategyId, id));
    }

    CancelAllEntryEncoder prepareCancelAll(int strategyId, long id) {
        return new CancelAllEntryEncoder()
                .wrap(body, 0)
                .clientOrderId(id)
                .strategyId(strategyId)
                .logonNumber(getLogonNumber(strategyId));
    }

    FakeVenue getVenue(int venueId) {
        return venues.get(venueId - 1);
    }

    /** Returns the exposure of MAIN. */
    ResultData.AccountExposure getExposure() {
        return ((ResultData.Exposures)
                        applyCommand(new Command.QueryExposure("MAIN", true)).data())
                .accounts()
                .get(0);
    }

    List<Alarm.Kind> getActiveAlarms() {
        return engine.getSummary().alarms().stream().map(Alarm::kind).toList();
    }
}
