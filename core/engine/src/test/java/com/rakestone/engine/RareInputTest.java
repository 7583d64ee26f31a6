package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertEvents;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.Topology;
import com.rakestone.engine.api.UnsupportedJournalException;
import com.rakestone.engine.table.SnapshotValues;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolLimits;
import com.rakestone.protocol.sbe.AllocationEntryEncoder;
import com.rakestone.protocol.sbe.AllocationKind;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.LogonEntryEncoder;
import com.rakestone.protocol.sbe.Reason;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Rare requests, reports and allocation messages. */
class RareInputTest {
    private static final Topology TOPOLOGY = EngineFixture.createTopology(Capacities.DEFAULTS);

    private final EngineFixture fixture;
    private final FakeVenue venue;

    RareInputTest() {
        fixture = new EngineFixture(TOPOLOGY);
        venue = fixture.getVenue(1);
    }

    @Test
    void reducingReplacePassesALimitCut() {
        fixture.openOrder(buy(1, 1000, 20));
        fixture.setLimit(LimitType.MAX_ORDER_QUANTITY, 100);

        assertThat(fixture.replaceOrder(buy(2, 500, 20), 1).reason).isEqualTo(Reason.NONE);
    }

    /** The expected values are those of releases 0.1.0 and 0.2.0, whose event stores hold them. */
    @Test
    void fingerprintHasLongNameHashes() {
        fixture.submitOrder(buy(1, 10, 20));

        assertThat(fixture.history.findOutcome(1, 1, new Event())).isEqualTo(4453311387230219106L);
    }

    @Test
    void manualLogonKeepsCancelOnDisconnect() {
        LogonEntryEncoder logon = fixture.prepareLogon(1);
        logon.flags().cancelOnDisconnect(true);
        fixture.applyEntry(logon);
        fixture.openOrder(buy(1, 10, 20));
        LogonEntryEncoder manualLogon = fixture.prepareLogon(1).instanceId(77).connectionToken(77);
        manualLogon.flags().manual(true);
        fixture.applyEntry(manualLogon);

        fixture.advanceTime(EngineFixture.SECOND_NS);

        assertThat(venue.listRequests()).hasSize(1);
    }

    @Test
    void unknownEntryStopsTheEngine() {
        Throwable failure = catchThrowable(() -> fixture.applyFrame(new byte[] {0, 0, 0, (byte) 0xEE}));

        assertThat(failure instanceof UnsupportedJournalException).isTrue();
        assertAlarm(Alarm.Kind.MALFORMED_ENTRY, false);
    }

    @Test
    void logonDuringBreakKeepsUnsentOrder() {
        fixture.submitOrder(buy(1, 10, 20), fixture.wallClockNs + 1);
        venue.sendReport(new FakeVenue.Request(99, 0, 1, 1), EventType.ACCEPTED, Reason.NONE);
        fixture.advanceTime(EngineFixture.SECOND_NS);

        venue.reconcileSession(0);

        assertThat(fixture.engine.getSummary().openOrderCount()).isEqualTo(1);
    }

    @Test
    void connectionEntryOfRemovedSessionIsIgnored() {
        applyTopologyAfterClose(
                TOPOLOGY.sessions().subList(0, 3),
                TOPOLOGY.routes().stream()
                        .filter(route -> route.sessionId() != 4)
                        .toList());

        fixture.getVenue(4).markDown();

        assertAlarm(Alarm.Kind.MALFORMED_ENTRY, false);
    }

    @Test
    void directCancelReportBecomesAKill() {
        venue.sendReport(new FakeVenue.Request(0, 0, 0, 0), EventType.SESSION_DOWN, Reason.NONE);

        assertThat(fixture.engine.getSummary().halts()).hasSize(1);
        assertAlarm(Alarm.Kind.VENUE_BREAK, false);
    }

    @Test
    void fillOfUnknownDayIsBooked() {
        List<Event> events =
                fixture.applyEntry(venue.prepareFill(buy(1, 10, 20), 10, 20).tradingDay(EngineFixture.FIRST_DAY + 1));

        assertThat(events).extracting(event -> event.type).containsOnlyOnce(EventType.FILLED);
        assertAlarm(Alarm.Kind.PREVIOUS_DAY_EXECUTION, true);
    }

    @Test
    void fillOfUnknownSymbolIsPublishedWithAnAlarm() {
        List<Event> events = venue.fillOrder(buy(1, 10, 20).withNames("MAIN", "ABSENT"), 10, 20);

        assertThat(events).extracting(event -> event.type).containsOnlyOnce(EventType.FILLED);
        assertAlarm(Alarm.Kind.MALFORMED_ENTRY, true);
    }

    @Test
    void bustOfAccountWithoutRouteRaisesAnAlarm() {
        TestOrder order = fixture.openOrder(buy(1, 10, 20));
        venue.fillOrder(order, 10, 20);
        applyTopologyAfterClose(
                TOPOLOGY.sessions(),
                TOPOLOGY.routes().stream()
                        .filter(route -> !route.account().equals("MAIN"))
                        .toList());

        venue.bustFill(order, 10, 20);

        assertAlarm(Alarm.Kind.MOVED_ACCOUNT_EXECUTION, true);
    }

    @Test
    void fullWaitingQueueSparesStrategyWithFewRequests() {
        GroupsFixture groups = new GroupsFixture();
        groups.setLimit(LimitType.MAX_LONG_POSITION, 400);
        groups.sendOrder(2, buy(1, 300, 20).withStrategy(2));

        IntStream.rangeClosed(2, 9000).forEach(id -> groups.sendOrder(2, buy(id, 300, 20)));

        assertEvents(groups.getGroup(2).output.events.subList(0, 1), "DENIED 2 ALLOCATION_UNAVAILABLE");
    }

    @Test
    void raisedDefaultIsNotSharedIfItExcludesTooManySymbols() {
        GroupsFixture groups = new GroupsFixture();
        List<String> symbols = addSymbols(groups, 4200);
        groups.applyCommand(new Command.ApplyLimits(
                new LimitTable(
                        List.of(new AccountLimits("MAIN", 400, 400, 400, 400, 400, 400)),
                        symbols.stream()
                                .map(symbol -> new SymbolLimits("MAIN", symbol, 400, 400))
                                .toList()),
                false));
        finishTransfers(groups);

        groups.setLimit(LimitType.MAX_LONG_POSITION, 40_000);
        finishTransfers(groups);

        assertThat(groups.getAllocations(LimitType.MAX_LONG_POSITION, "XYZ")
                        .get(1)
                        .allocation())
                .isEqualTo(100);
    }

    @Test
    void reviewTimerAddsNoHoldersThroughASettledBaseRow() throws IOException {
        GroupsFixture groups = new GroupsFixture();
        EngineFixture home = groups.getGroup(GroupsFixture.HOME);
        groups.setLimit(LimitType.MAX_LONG_POSITION, 400);
        // This message adds the symbol's row, and its holders up to group 2.
        home.applyEntry(new AllocationEntryEncoder()
                .wrap(new UnsafeBuffer(new byte[AllocationEntryEncoder.BLOCK_LENGTH]), 0)
                .groupId(2)
                .number(home.engine.getAllocationOutbox().getReceivedNumber(2) + 1)
                .kind(AllocationKind.RETAIN)
                .limitType((short) LimitType.MAX_LONG_POSITION.getIndex())
                .account("MAIN")
                .symbol("XYZ")
                .amount(1));
        byte[] before = Snapshots.takeSnapshot(home.engine);

        home.advanceTime(GroupsFixture.MAX_WAIT_NS);

        assertThat(SnapshotValues.listDifferences(before, Snapshots.takeSnapshot(home.engine)).stream()
                        .anyMatch(difference -> difference.contains("holders[")))
                .isFalse();
    }

    /** The settled base row is one of the 512 rows of a step, and must not review the other symbols. */
    @Test
    void reviewTimerPollsABoundedNumberOfDeficits() {
        GroupsFixture groups = new GroupsFixture();
        EngineFixture home = groups.getGroup(GroupsFixture.HOME);
        List<String> symbols = addSymbols(groups, 600);
        for (int id = 1; id <= symbols.size(); id++) {
            home.submitOrder(buy(id, 500, 20).withNames("MAIN", symbols.get(id - 1)));
        }
        groups.setLimit(LimitType.MAX_LONG_POSITION, 400);
        groups.getGroups().forEach(EngineFixture::finishPendingWork);
        groups.exchangeMessages();
        long lastNumber = home.engine.getAllocationOutbox().getLastNumber(2);

        home.advanceTime(10 * EngineFixture.SECOND_NS);

        assertThat(home.engine.getAllocationOutbox().getLastNumber(2) - lastNumber)
                .isEqualTo(511);
    }

    private static List<String> addSymbols(GroupsFixture groups, int symbolCount) {
        List<String> symbols =
                IntStream.range(0, symbolCount).mapToObj(index -> "S" + index).toList();
        groups.applyCommand(new Command.ApplySymbols(symbols.stream()
                .map(symbol -> new SymbolDefinition(symbol, 20, 1, 1, 5000))
                .toList()));
        return symbols;
    }

    private static void finishTransfers(GroupsFixture groups) {
        do {
            groups.getGroups().forEach(EngineFixture::finishPendingWork);
            groups.advanceTime(EngineFixture.SECOND_NS / 200);
        } while (groups.hasPendingCut());
    }

    private void applyTopologyAfterClose(List<Topology.Session> sessions, List<Topology.Route> routes) {
        fixture.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(1, 4).forEach(venueId -> fixture.getVenue(venueId).confirmRequests());
        fixture.applyCommand(new Command.ApplyTopology(new Topology(
                TOPOLOGY.rulesVersion(),
                TOPOLOGY.capacities(),
                sessions,
                routes,
                TOPOLOGY.strategies(),
                TOPOLOGY.sharing())));
    }

    private void assertAlarm(Alarm.Kind kind, boolean isExpected) {
        assertThat(fixture.getActiveAlarms().contains(kind))
                .as("%s is among %s", kind, fixture.getActiveAlarms())
                .isEqualTo(isExpected);
    }
}
