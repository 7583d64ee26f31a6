package com.rakestone.engine;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.KeyIdentity;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolLimits;
import com.rakestone.protocol.reference.Valuation;
import com.rakestone.protocol.sbe.DiskSpaceEntryEncoder;
import com.rakestone.protocol.sbe.RestoreEntryEncoder;
import com.rakestone.protocol.sbe.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Seeded inputs of one group: an operator's commands in any state, between the steps of strategies and venues. */
final class RandomInputs {
    private static final long[] MAX_LIMITS = {90_000, 700, 700, 90, 400, 10_000, 60_000, 2, 2};

    private final EngineFixture fixture;
    private final Topology topology;
    private final SplittableRandom random;
    private final RandomStrategies strategies;
    private final RandomVenues venues;
    private long lastCommandId;
    private int rollCount;
    private Command lastCommand = new Command.TakeSnapshot();

    RandomInputs(EngineFixture fixture, Topology topology, SplittableRandom random) {
        this.fixture = fixture;
        this.topology = topology;
        this.random = random;
        strategies = new RandomStrategies(fixture, random);
        venues = new RandomVenues(fixture, random, strategies);
    }

    void runStep() {
        int choice = random.nextInt(100);
        if (choice < 45) {
            strategies.runStep();
        } else if (choice < 89) {
            venues.runStep();
        } else if (choice < 93) {
            fixture.advanceTime(random.nextInt(1, 5) * EngineFixture.SECOND_NS / 10);
        } else if (choice < 97) {
            runOperatorStep();
        } else {
            resumeTrading();
        }
    }

    /** Runs other steps in each state of the day. */
    void rollDay() {
        sendCommand(new Command.CloseDay());
        int tradingDay = fixture.engine.getTradingDay();
        sendCommand(new Command.OpenDay(tradingDay + 1));
        runSteps(5);
        if (random.nextBoolean()) {
            venues.answerAllRequests();
            sendCommand(new Command.ReopenDay(tradingDay));
            runSteps(30);
            sendCommand(new Command.CloseDay());
        }
        sendCommand(new Command.DetachSessions(random.nextInt(1, 5)));
        resynchronizeSessions();
        venues.answerAllRequests();
        sendCommand(drawPositions());
        sendCommand(drawTopology());
        runSteps(10);
        if (random.nextInt(3) == 0) {
            venues.raiseBreak(1);
        }
        // A mistyped year, which an operator sometimes confirms and later corrects.
        int mistypedDay = tradingDay + 100_001;
        sendCommand(random.nextInt(4) == 0 ? new Command.OpenConfirmedDay(mistypedDay) : new Command.OpenDay(mistypedDay));
        resynchronizeSessions();
        venues.answerAllRequests();
        if (fixture.engine.getTradingDay() == tradingDay) {
            sendCommand(new Command.OpenDay(EngineFixture.FIRST_DAY + ++rollCount));
            sendCommand(new Command.OpenConfirmedDay(EngineFixture.FIRST_DAY + rollCount));
        }
        if (fixture.engine.getTradingDay() != tradingDay) {
            strategies.startDay();
        }
        sendCommand(new Command.QueryExposure("", true));
    }

    private void runSteps(int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            runStep();
        }
    }

    private void runOperatorStep() {
        switch (random.nextInt(38)) {
            case 31, 32 -> runWithScopeLimit();
            case 33 -> sendCommand(new Command.SetReferencePrices(Map.of(drawSymbol(), random.nextLong(18, 23))));
            case 34, 35 -> sendCommand(new Command.SetExchangeRate("EUR", drawExchangeRate()));
            case 36 ->
                sendCommand(new Command.ApplySymbols(List.of(new SymbolDefinition(drawSymbol(), 20, 1, 1, 5000)
                        .withValuation(new Valuation(Valuation.IDENTITY.multiplier(), "EUR", drawExchangeRate())))));
            case 37 -> restoreLateJournal();
            case 26, 27 -> sendCommand(drawMove());
            case 28 -> sendCommand(drawKeys());
            case 0, 1, 2, 3, 4, 21, 22 -> {
                sendCommand(drawLimit());
                strategies.replaceRecentOrders();
            }
            case 5, 6 -> sendCommand(drawLimitsFile());
            case 7, 8 -> sendCommand(drawPositions());
            case 9, 10 -> sendCommand(new Command.Halt(drawTarget()));
            case 11, 12 -> sendCommand(new Command.Kill(drawTarget()));
            case 13, 14 -> sendCommand(drawTopology());
            case 15 -> sendCommand(drawSymbols());
            case 16, 17 -> sendCommand(drawRevocation());
            case 18 -> fixture.sendCommand(lastCommandId, random.nextBoolean() ? lastCommand : drawLimit());
            case 19 -> setDiskLow(true);
            case 20 ->
                sendCommand(new Command.RecordReplicaAction(
                        pickValue(Command.ReplicaAction.values()), random.nextInt(1, 4)));
            default -> sendCommand(drawQuery());
        }
    }

    private void resumeTrading() {
        EngineSummary summary = fixture.engine.getSummary();
        summary.halts().forEach(halt -> sendCommand(new Command.Resume(halt.target())));
        if (!summary.alarms().isEmpty()) {
            sendCommand(new Command.ClearBreaks());
            sendCommand(new Command.AcceptJournal());
            sendCommand(new Command.ConfirmRestore(fixture.engine.getTradingDay()));
            resynchronizeSessions();
        }
        if (fixture.engine.isDiskLow()) {
            setDiskLow(false);
        }
        if (!summary.overLimitAccounts().isEmpty() && random.nextBoolean()) {
            sendCommand(drawLimitsFile());
        }
        summary.sessions().stream()
                .filter(session -> session.isDown() || session.maxRequestsPerSecond() > 0)
                .forEach(session -> venues.reconcileSession(session.sessionId(), 0));
        strategies.logOnStrategies();
    }

    private void resynchronizeSessions() {
        fixture.engine.getSummary().sessions().stream()
                .filter(session -> fixture.engine.getVenueQueue(session.sessionId()).hasBreak())
                .forEach(session -> sendCommand(new Command.ResyncSessions(session.venueId())));
        venues.resetSessions();
    }

    /** Sometimes puts a request between the command's entries, or loses one of its rows. */
    private void sendCommand(Command command) {
        lastCommand = command;
        List<byte[]> frames = new ArrayList<>(CommandEncoder.encodeFrames(++lastCommandId, "ana", "test", command));
        if (frames.size() > 2 && random.nextInt(15) == 0) {
            frames.remove(1);
        }
        for (byte[] frame : frames) {
            fixture.applyFrame(frame);
            if (random.nextInt(10) == 0) {
                strategies.runStep();
            }
        }
    }

    private void setDiskLow(boolean isLow) {
        fixture.applyEntry(new DiskSpaceEntryEncoder().wrap(fixture.body, 0).isLow((short) (isLow ? 1 : 0)));
    }

    private Command drawLimit() {
        LimitType type = LimitType.ALL.get(random.nextInt(random.nextBoolean() ? 3 : MAX_LIMITS.length));
        long value = random.nextLong(Math.max(1, MAX_LIMITS[type.getIndex()] >> random.nextInt(4)));
        String symbol = type.isPerSymbol() ? pickValue("*", "ABC") : "*";
        return new Command.SetLimits(LimitValues.of("MAIN", symbol, other -> other == type ? value : LimitValues.UNSET));
    }

    /** Few orders are admitted after a restore, so the early days have none. */
    private void restoreLateJournal() {
        if (fixture.engine.getTradingDay() > EngineFixture.FIRST_DAY + 2) {
            fixture.applyEntry(new RestoreEntryEncoder().wrap(fixture.body, 0));
        }
    }

    private void runWithScopeLimit() {
        HaltTarget target = pickValue(HaltTarget.FIRM, HaltTarget.ofStrategy(1));
        ScopeLimitType type = pickValue(ScopeLimitType.values());
        sendCommand(new Command.SetScopeLimits(target, Map.of(type, random.nextLong(1, 4L << random.nextInt(12)))));
        random.ints(10).forEach(unused -> strategies.runStep());
        sendCommand(new Command.SetScopeLimits(target, Map.of(type, LimitType.NONE)));
    }

    private long drawExchangeRate() {
        return Valuation.IDENTITY.exchangeRate() * random.nextInt(8, 14) / 10;
    }

    private Command drawLimitsFile() {
        List<String> accounts = random.nextInt(4) == 0 ? List.of("MAIN") : List.of("MAIN", "OTHER");
        LimitTable limits = new LimitTable(
                accounts.stream().map(EngineFixture::createUnboundedLimits).toList(),
                accounts.stream()
                        .map(name -> new SymbolLimits(name, drawSymbol(), random.nextInt(900), random.nextInt(900)))
                        .toList());
        return random.nextInt(5) == 0
                ? new Command.EditLimits(limits, random.nextInt(20))
                : new Command.ApplyLimits(limits, random.nextInt(10) == 0);
    }

    private Command drawPositions() {
        List<OpeningPosition> positions = Stream.of("MAIN", "OTHER")
                .limit(random.nextInt(1, 3))
                .map(account -> new OpeningPosition(account, drawSymbol(), random.nextInt(-3, 4) * 100L))
                .toList();
        int tradingDay = pickValue(0, fixture.engine.getTradingDay(), EngineFixture.FIRST_DAY);
        return random.nextInt(3) == 0
                ? new Command.LoadClosingPositions(positions, tradingDay)
                : new Command.LoadPositions(positions, tradingDay);
    }

    private Command drawMove() {
        String account = pickValue("OTHER", "THIRD");
        return pickValue(
                new Command.BeginAccountImport(account),
                new Command.EndAccountExport(account),
                new Command.RegisterGroup(random.nextInt(5, 7)),
                new Command.UnregisterGroup(random.nextInt(5, 7)));
    }

    private Command drawKeys() {
        KeyIdentity key = new KeyIdentity(pickValue(Role.ADMIN_RISK, Role.ADMIN_VIEW), 1, random.nextInt(1, 4), "desk");
        return random.nextBoolean() ? new Command.ApplyKeys(List.of(key)) : new Command.ReplaceKey(key);
    }

    private Command drawSymbols() {
        String symbol = pickValue("XYZ", "XYZ", "ABC", "ABC", RandomStrategies.LATE_SYMBOL);
        return new Command.ApplySymbols(List.of(new SymbolDefinition(symbol, random.nextInt(18, 23), 1, 1, 5000)));
    }

    private Command drawRevocation() {
        Role role = pickValue(Role.STRATEGY, Role.STRATEGY, Role.ADMIN_OPERATE, Role.REPLICA, Role.VENUE_TRADE);
        return new Command.RevokeKeys(role, random.nextInt(1, 5), ++strategies.keyGeneration);
    }

    /** Draws the capacities, a fifth session with its own strategy and account, and an exchange of two venues. */
    private Command drawTopology() {
        List<Topology.Session> sessions = new ArrayList<>(topology.sessions());
        List<Topology.Route> routes = new ArrayList<>(topology.routes());
        List<Topology.Strategy> permissions = new ArrayList<>(topology.strategies());
        if (random.nextInt(4) > 0) {
            sessions.add(new Topology.Session(5, 5, "VENUE5", "127.0.0.1:" + pickValue(7001, 7001, 7002), 1));
            routes.add(new Topology.Route("THIRD", 5));
            permissions.add(new Topology.Strategy(3, List.of("THIRD")));
        }
        if (random.nextInt(3) == 0) {
            permissions.set(0, new Topology.Strategy(1, List.of("MAIN"), 200));
        }
        if (random.nextInt(6) == 0) {
            sessions.set(2, new Topology.Session(3, 4, "VENUE4"));
            sessions.set(3, new Topology.Session(4, 3, "VENUE3"));
        }
        if (random.nextInt(6) == 0) {
            routes.removeIf(route -> route.account().equals("OTHER"));
        }
        Capacities capacities = new Capacities(
                pickValue(12, 999, 999), pickValue(10, 999), 9, 9, 9, 99, 999, pickValue(6, 999, 999), 500);
        return new Command.ApplyTopology(
                new Topology(topology.rulesVersion(), capacities, sessions, routes, permissions, topology.sharing()));
    }

    private Command drawQuery() {
        return pickValue(
                new Command.QueryExposure("", true),
                new Command.QueryExposure("MAIN", false),
                new Command.QueryLimits(""),
                new Command.QueryLimitHistory("THIRD"),
                new Command.QueryOpenOrders(drawTarget()),
                new Command.QueryTopology(),
                new Command.QueryTopologyChange(topology),
                new Command.QueryGroupState(),
                new Command.QueryBookedPositions(),
                new Command.QueryAllocations("", random.nextBoolean()),
                new Command.TakeSnapshot());
    }

    private HaltTarget drawTarget() {
        return pickValue(
                HaltTarget.FIRM,
                HaltTarget.ofAccount(pickValue("MAIN", "OTHER", "THIRD", "ABSENT")),
                HaltTarget.ofSymbol(pickValue("XYZ", "ABC", "ABSENT")),
                HaltTarget.ofStrategy(random.nextInt(1, 5)),
                HaltTarget.ofVenue(pickValue(1, 2, 9)));
    }

    private String drawSymbol() {
        return pickValue("XYZ", "ABC");
    }

    @SafeVarargs
    private <T> T pickValue(T... values) {
        return values[random.nextInt(values.length)];
    }
}
