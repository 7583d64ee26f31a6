package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.EventAssertions.assertEvents;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.rakestone.engine.api.Attribution;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.CommandResult.Status;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolLimits;
import com.rakestone.protocol.sbe.CommandType;
import com.rakestone.protocol.sbe.Reason;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CommandTest {
    private final EngineFixture fixture = new EngineFixture();

    static List<HaltTarget> listNarrowTargets() {
        return List.of(
                HaltTarget.ofAccount("MAIN"),
                HaltTarget.ofStrategy(1),
                HaltTarget.ofVenue(1),
                HaltTarget.ofSymbol("XYZ"));
    }

    @ParameterizedTest
    @MethodSource("listNarrowTargets")
    void killBlocksAndCancelsOnlyItsTarget(HaltTarget target) {
        fixture.openOrder(buy(1, 10, 20));
        fixture.openOrder(createUnrelatedOrder(1));
        assertThat(fixture.applyCommand(new Command.Kill(target)).affectedCount())
                .isEqualTo(1);
        fixture.failOver();
        assertDenied(fixture.submitOrder(buy(2, 10, 20)), Reason.HALTED);
        assertAcked(fixture.submitOrder(createUnrelatedOrder(2)));
        assertThat(fixture.applyCommand(new Command.QueryOpenOrders(target)).data())
                .isEqualTo(new ResultData.OpenOrders(
                        1, List.of(new ResultData.OpenOrder(1, 1, 1, "MAIN", "XYZ", 10, true, Scale.DEFAULT_CODE))));
        assertEvents(fixture.getVenue(1).confirmRequests(), "CANCELED 1 KILL_SWITCH");
        assertThat(fixture.applyCommand(new Command.QueryOpenOrders(target)).data())
                .isEqualTo(new ResultData.OpenOrders(0, List.of()));
        assertThat(fixture.engine.getSummary().halts())
                .map(ResultData.ActiveHalt::target)
                .containsExactly(target);
        fixture.applyCommand(new Command.Resume(target));
        assertAcked(fixture.submitOrder(buy(3, 10, 20)));
    }

    @Test
    void haltKeepsOrdersAndAdmitsCancels() {
        fixture.openOrder(buy(1, 10, 20));
        long index = fixture.applyCommand(new Command.Halt(HaltTarget.FIRM)).journalIndex();
        assertThat(fixture.engine.getSummary().halts())
                .containsExactly(new ResultData.ActiveHalt(
                        HaltTarget.FIRM, false, new Attribution(index, fixture.wallClockNs, "ana", "test", "")));
        assertDenied(fixture.replaceOrder(buy(2, 15, 20), 1), Reason.HALTED);
        assertAcked(fixture.cancelOrder(3, 1));
    }

    @Test
    void retryReturnsOriginalResultWithoutApplyingAgain() {
        CommandResult original = fixture.sendCommand(7, new Command.Halt(HaltTarget.FIRM));
        fixture.applyCommand(new Command.Resume(HaltTarget.FIRM));
        CommandResult retry = fixture.sendCommand(7, new Command.Halt(HaltTarget.FIRM));
        assertThat(retry)
                .isEqualTo(new CommandResult(
                        7, original.journalIndex(), Status.APPLIED, "", 1, true, new ResultData.None()));
        assertThat(fixture.sendCommand(7, new Command.Kill(HaltTarget.FIRM)).status())
                .isEqualTo(Status.REFUSED);
        assertAcked(fixture.submitOrder(buy(1, 10, 20)));
    }

    @Test
    void commandWhoseRowsSpanFailoverChangesNothing() {
        Command command = new Command.ApplySymbols(IntStream.range(0, 3000)
                .mapToObj(index -> new SymbolDefinition("S" + index, 20, 1, 1, 1000))
                .toList());
        List<byte[]> frames = CommandEncoder.encodeFrames(7, "ana", "test", command);
        frames.subList(0, 2000).forEach(fixture::applyFrame);
        fixture.failOver();
        frames.subList(2000, frames.size()).forEach(fixture::applyFrame);
        assertThat(fixture.output.lastResult.status()).isEqualTo(Status.INCOMPLETE);
        assertThat(fixture.sendCommand(new Command.Halt(HaltTarget.ofSymbol("S0")))
                        .detail())
                .isEqualTo("unknown symbol 'S0'");
        assertThat(fixture.sendCommand(7, command).affectedCount()).isEqualTo(3000);
        assertAcked(fixture.submitOrder(buy(1, 10, 20).withNames("MAIN", "S2999")));
    }

    @Test
    void limitsFileWithOneInvalidRowChangesNothing() {
        ResultData before = fixture.applyCommand(new Command.QueryLimits("")).data();
        LimitTable limits = new LimitTable(
                List.of(new AccountLimits("MAIN", 1, 1, 1, 1, 1, 1)), List.of(new SymbolLimits("MAIN", "NONE", 1, 1)));
        assertThat(fixture.sendCommand(new Command.ApplyLimits(limits, false)).detail())
                .isEqualTo("account 'MAIN', symbol 'NONE': unknown symbol");
        assertThat(fixture.applyCommand(new Command.QueryLimits("")).data()).isEqualTo(before);
    }

    @Test
    void dryRunListsChangesThatApplyThenRecords() {
        LimitTable limits = new LimitTable(
                Stream.of("MAIN", "OTHER")
                        .map(EngineFixture::createUnboundedLimits)
                        .toList(),
                List.of(new SymbolLimits("MAIN", "XYZ", 5, 6)));
        assertThat(getChanges(new Command.ApplyLimits(limits, true)))
                .map(ResultData.LimitChange::newValue)
                .containsExactly(5L, 6L);
        assertAcked(fixture.submitOrder(buy(1, 10, 20)));
        List<ResultData.LimitChange> changes = getChanges(new Command.ApplyLimits(limits, false));
        assertDenied(fixture.submitOrder(buy(2, 1, 20)), Reason.POSITION_LIMIT, 5, 10, 1);
        assertThat(getChanges(new Command.QueryLimitHistory("MAIN"))).hasSize(8).containsSequence(changes);
    }

    @Test
    void limitHistoryKeepsNewestChanges() {
        LongStream.rangeClosed(1, 4100).forEach(value -> fixture.setLimit(LimitType.MAX_ORDER_QUANTITY, value));
        assertThat(getChanges(new Command.QueryLimitHistory("")))
                .map(ResultData.LimitChange::newValue)
                .isEqualTo(LongStream.rangeClosed(5, 4100).boxed().toList());
    }

    @Test
    void strategyAndAccountCanBeAddedWhileTrading() {
        fixture.applyCommand(new Command.ApplyTopology(EngineFixture.extendTopology(
                EngineFixture.createTopology(Capacities.DEFAULTS),
                List.of(new Topology.Route("THIRD", 2)),
                List.of(new Topology.Strategy(600, List.of("THIRD"))))));
        fixture.applyCommand(
                new Command.SetLimits(LimitValues.ofAccount(EngineFixture.createUnboundedLimits("THIRD"))));
        fixture.applyEntry(fixture.prepareLogon(600));
        assertAcked(fixture.submitOrder(
                buy(1, 10, 20).withStrategy(600).withNames("THIRD", "XYZ").withVenue(2)));
        assertAcked(fixture.submitOrder(buy(1, 10, 20)));
    }

    @Test
    void routeCannotBeRemovedWhileDayIsOpen() {
        Topology current = EngineFixture.createTopology(Capacities.DEFAULTS);
        Topology withoutRoutes = new Topology(
                1, current.capacities(), current.sessions(), List.of(), current.strategies(), current.sharing());
        assertThat(fixture.sendCommand(new Command.ApplyTopology(withoutRoutes)).detail())
                .contains("only while the trading day is closed");
        assertThat(fixture.applyCommand(new Command.QueryTopology()).data())
                .isEqualTo(new ResultData.CurrentTopology(current));
    }

    @Test
    void venueAddressChangesWhileDayIsOpen() {
        Topology current = EngineFixture.createTopology(Capacities.DEFAULTS);
        List<Topology.Session> sessions = current.sessions().stream()
                .map(old -> new Topology.Session(old.sessionId(), old.venueId(), old.venue(), "backup:7000", 2))
                .toList();
        Topology planned = new Topology(
                1, current.capacities(), sessions, current.routes(), current.strategies(), current.sharing());

        assertThat(new EngineFixture(current)
                        .sendCommand(new Command.ApplyTopology(planned))
                        .status())
                .isEqualTo(CommandResult.Status.APPLIED);
    }

    @Test
    void requestBoundCoversKillAndExcludesLargeLoss() {
        for (int id = 1; id <= 200; id++) {
            fixture.openOrder(TestOrder.buy(id, 1, 20));
        }
        long bound = fixture.engine.computeMaxRequestCount(1);
        assertThat(fixture.engine.computeMaxRequestCount(0)).isZero();
        assertThat(fixture.engine.computeMaxRequestCount(953)).isLessThan(189_667);

        fixture.applyCommand(new Command.Kill(HaltTarget.FIRM));

        assertThat(fixture.engine.getVenueQueue(1).getLastRequestNumber() - 200).isBetween(200L, bound);
    }

    @Test
    void unknownTargetsAreRefused() {
        assertThat(fixture.sendCommand(new Command.Kill(HaltTarget.ofAccount("MIAN")))
                        .detail())
                .isEqualTo("unknown account 'MIAN'");
        assertThat(fixture.sendCommand(new Command.Halt(HaltTarget.ofVenue(9))).detail())
                .isEqualTo("unknown venue 9");
        assertThat(fixture.sendCommand(new Command.SetLimits(LimitValues.of("MIAN", "*", type -> 1)))
                        .detail())
                .isEqualTo("unknown account 'MIAN'");
    }

    @Test
    void packedFileCarriesNoOtherCommand() {
        String frames = PackedFrames.packFrames(CommandEncoder.encodeFrames(8, "ana", "", new Command.CloseDay()));
        for (String text : List.of(frames, "AAAA")) {
            assertThat(fixture.sendCommand(new Command.PackedFile(CommandType.APPLY_LIMITS, 0, 1, text))
                            .detail())
                    .isEqualTo("0 of 1 rows are staged");
        }
        assertThatIllegalArgumentException()
                .isThrownBy(() -> fixture.sendCommand(new Command.PackedFile(CommandType.CLOSE_DAY, 0, 0, "")));
        assertAcked(fixture.submitOrder(buy(1, 10, 20)));
    }

    @Test
    void repeatedRowIsNotEncoded() {
        OpeningPosition row = new OpeningPosition("MAIN", "XYZ", 1);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> fixture.sendCommand(new Command.LoadPositions(List.of(row, row))))
                .withMessage("account 'MAIN', symbol 'XYZ': duplicate row");
    }

    @Test
    void snapshotMarkerReachesOutput() {
        fixture.applyCommand(new Command.TakeSnapshot());
        assertThat(fixture.output.snapshotRequestCount).isEqualTo(1);
    }

    @Test
    void entryIsFormattedOnOneLine() {
        byte[] frame = CommandEncoder.encodeFrames(7, "ana", "two\nlines", new Command.CloseDay())
                .get(0);
        assertThat(EntryFormatter.formatEntry(new UnsafeBuffer(frame), 0))
                .startsWith("CommandEntry commandId=7|rowCount=0|type=CLOSE_DAY")
                .endsWith("author='ana'|reason='two?lines'");
    }

    private List<ResultData.LimitChange> getChanges(Command command) {
        return ((ResultData.LimitChanges) fixture.applyCommand(command).data()).changes();
    }

    private static TestOrder createUnrelatedOrder(long id) {
        return buy(id, 10, 20).withStrategy(2).withNames("OTHER", "ABC").withVenue(2);
    }
}
