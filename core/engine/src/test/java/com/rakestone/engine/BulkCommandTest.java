package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult.Status;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolLimits;
import com.rakestone.protocol.sbe.Reason;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Commands and state images that are too large for one step. */
class BulkCommandTest {
    private static final int SYMBOL_COUNT = 5000;
    private static final int ORDER_COUNT = 20_000;

    private final EngineFixture fixture = new EngineFixture();
    private byte[] snapshot = Snapshots.takeSnapshot(fixture.engine);

    /** A replica that loads a snapshot from the middle of the work must finish it in the same way. */
    @AfterEach
    void replayFromSnapshot() throws IOException {
        MemoryHistory history = new MemoryHistory();
        Engine replica = new Engine(Capacities.MINIMAL, history, new RecordingOutput());
        replica.loadSnapshot(new ByteArrayInputStream(snapshot));
        long snapshotIndex = replica.getAppliedIndex();
        Engine historyWriter = new Engine(Capacities.MINIMAL, history, new RecordingOutput());
        fixture.journal.forEach(entry -> entry.applyTo(entry.index() <= snapshotIndex ? historyWriter : replica));
        assertThat(replica.getDigest()).isEqualTo(fixture.engine.getDigest());
    }

    @Test
    void limitsFileTakesEffectOnlyAtItsLastEntry() {
        addSymbols();
        byte[] commandFrame = stageCommand(new Command.ApplyLimits(createOverrides(SYMBOL_COUNT, 5), false));
        assertAcked(fixture.submitOrder(buy(1, 10, 20).withNames("MAIN", "S0")));

        fixture.applyFrame(commandFrame);

        assertThat(fixture.output.lastResult.affectedCount()).isEqualTo(2 * SYMBOL_COUNT);
        assertThat(getLastChanges()).hasSize(ResultData.LimitChanges.MAX_CHANGES_PER_COMMAND);
        assertDenied(fixture.submitOrder(buy(2, 1, 20).withNames("MAIN", "S0")), Reason.POSITION_LIMIT, 5, 10, 1);
        assertDenied(fixture.submitOrder(sell(3, 6, 20).withNames("MAIN", "S4999")), Reason.POSITION_LIMIT, 5, 0, 6);
        fixture.finishPendingWork();
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.OVER_LIMIT);
    }

    @Test
    void limitsFileRemovesTheOverridesThatItOmits() {
        addSymbols();
        fixture.applyCommand(new Command.ApplyLimits(createOverrides(SYMBOL_COUNT, 4), false));
        fixture.applyCommand(new Command.ApplyLimits(createOverrides(SYMBOL_COUNT, 5), false));
        for (boolean isDryRun : List.of(true, false)) {
            fixture.applyFrame(stageCommand(new Command.ApplyLimits(createOverrides(1, 5), isDryRun)));
            assertThat(fixture.output.lastResult.affectedCount()).isEqualTo(2 * (SYMBOL_COUNT - 1));
            assertThat(getLastChanges())
                    .isNotEmpty()
                    .allMatch(change -> change.oldValue() == 5 && change.newValue() == LimitValues.UNSET);
        }
        assertDenied(fixture.submitOrder(buy(1, 10, 20).withNames("MAIN", "S0")), Reason.POSITION_LIMIT);
        assertAcked(fixture.submitOrder(buy(2, 10, 20).withNames("MAIN", "S1")));
    }

    @Test
    void overridesPreparedBeforeAFailoverNeverTakeEffect() {
        addSymbols();
        stageCommand(new Command.ApplyLimits(createOverrides(SYMBOL_COUNT, 5), false));
        fixture.failOver();
        assertThat(fixture.applyCommand(new Command.ApplyLimits(createOverrides(0, 5), false))
                        .affectedCount())
                .isZero();
        assertAcked(fixture.submitOrder(buy(1, 10, 20).withNames("MAIN", "S0")));
    }

    @Test
    void commandWithoutRowsDoesNotApplyTheRowsOfAnother() {
        stageCommand(new Command.LoadPositions(List.of(new OpeningPosition("MAIN", "XYZ", 5))));

        fixture.applyCommand(new Command.LoadPositions(List.of()));

        assertThat(fixture.engine.getExposure("MAIN").positions()).isEmpty();
    }

    @Test
    void fileWithAnInvalidLastRowAddsNoName() {
        List<SymbolDefinition> symbols =
                generateRows(100, row -> new SymbolDefinition("S" + row, 20, row < 99 ? 1 : 0, 1, 5000));
        assertThat(fixture.sendCommand(new Command.ApplySymbols(symbols)).detail())
                .startsWith("symbol 'S99': tickSize 0");
        assertThat(fixture.sendCommand(new Command.Halt(HaltTarget.ofSymbol("S0")))
                        .detail())
                .isEqualTo("unknown symbol 'S0'");
    }

    @Test
    void openingPositionsTakeEffectOnlyAtTheirLastEntry() {
        addSymbols();
        fixture.setLimit(LimitType.MAX_LONG_POSITION, 10);
        byte[] commandFrame = stageCommand(new Command.LoadPositions(
                generateRows(SYMBOL_COUNT, row -> new OpeningPosition("MAIN", "S" + row, 8))));
        assertAcked(fixture.submitOrder(buy(1, 5, 20).withNames("MAIN", "S0")));

        fixture.applyFrame(commandFrame);

        assertDenied(fixture.submitOrder(buy(2, 5, 20).withNames("MAIN", "S1")), Reason.POSITION_LIMIT, 10, 8, 5);
        fixture.finishPendingWork();
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.OVER_LIMIT);
    }

    @Test
    void pagesHoldEveryRowOnce() {
        addSymbols();
        List<AccountLimits> accounts = generateRows(1500, row -> EngineFixture.createUnboundedLimits("A" + row));
        fixture.applyCommand(new Command.ApplyLimits(
                new LimitTable(accounts, createOverrides(SYMBOL_COUNT, 5).overrides()), false));
        Command query = new Command.QueryLimits("");
        List<List<LimitValues>> pages = new ArrayList<>();

        ResultData answer = fixture.applyCommand(query).data();
        while (answer instanceof ResultData.Page page) {
            pages.add(((ResultData.LimitRows) page.rows()).rows());
            answer = fixture.applyCommand(new Command.QueryPage(query, page.nextCursor()))
                    .data();
        }
        pages.add(((ResultData.LimitRows) answer).rows());

        assertThat(pages).hasSize(7);
        assertThat(pages.stream().flatMap(List::stream))
                .hasSize(2 + accounts.size() + SYMBOL_COUNT)
                .doesNotHaveDuplicates();
        assertThat(fixture.sendCommand(new Command.QueryPage(query, 9999)).detail())
                .startsWith("cursor 9999");
    }

    @Test
    void bandRisesOnlyAfterEverySellIsRevalued() {
        openSells();
        Command raiseBand = new Command.ApplySymbols(List.of(new SymbolDefinition("XYZ", 40, 1, 1, 5000)));
        assertThat(fixture.sendCommand(7, raiseBand).status()).isEqualTo(Status.INCOMPLETE);
        snapshot = Snapshots.takeSnapshot(fixture.engine);
        assertDenied(fixture.submitOrder(sell(ORDER_COUNT + 1, 10, 60)), Reason.INVALID_ORDER);
        // This order reuses a row that the revaluation has passed.
        fixture.getVenue(1).cancelUnsolicited(sell(1, 10, 20), Reason.VENUE_UNSOLICITED);
        assertAcked(fixture.submitOrder(sell(ORDER_COUNT + 2, 10, 20)));

        fixture.finishPendingWork();

        assertThat(fixture.sendCommand(7, raiseBand).status()).isEqualTo(Status.APPLIED);
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(ORDER_COUNT * 10 * 60);
        assertAcked(fixture.submitOrder(sell(ORDER_COUNT + 3, 10, 60)));
    }

    @Test
    void killContinuesThroughAFailoverAndDelaysItsResume() {
        openSells();
        assertThat(fixture.applyCommand(new Command.Kill(HaltTarget.FIRM)).affectedCount())
                .isEqualTo(ORDER_COUNT);
        snapshot = Snapshots.takeSnapshot(fixture.engine);
        fixture.failOver();
        assertThat(fixture.sendCommand(new Command.Resume(HaltTarget.FIRM)).status())
                .isEqualTo(Status.INCOMPLETE);

        fixture.finishPendingWork();

        assertThat(fixture.getVenue(1).confirmRequests())
                .hasSize(ORDER_COUNT)
                .allMatch(event -> event.reason == Reason.KILL_SWITCH);
        fixture.applyCommand(new Command.Resume(HaltTarget.FIRM));
    }

    /** A loaded index of cancelable orders has more bits than one that an earlier cancel-all has cleared. */
    @Test
    void secondCancelAllCancelsOnlyTheNewerOrders() {
        openSells();
        fixture.getVenue(1).cancelUnsolicited(sell(100, 10, 20), Reason.VENUE_UNSOLICITED);
        fixture.cancelAll(1, ORDER_COUNT + 1);
        fixture.finishPendingWork();
        assertAcked(fixture.submitOrder(sell(ORDER_COUNT + 2, 10, 20)));
        assertAcked(fixture.submitOrder(sell(ORDER_COUNT + 3, 10, 20)));
        snapshot = Snapshots.takeSnapshot(fixture.engine);
        int requestCount = fixture.engine.getVenueQueue(1).getUnansweredCount();

        fixture.cancelAll(1, ORDER_COUNT + 4);

        assertThat(fixture.engine.getVenueQueue(1).getUnansweredCount()).isEqualTo(requestCount + 2);
    }

    @Test
    void unsentOrderThatAKillHasNotReachedIsNeverSent() {
        openSells();
        assertAcked(fixture.submitOrder(sell(ORDER_COUNT + 1, 10, 20).withVenue(2)));
        fixture.applyCommand(new Command.Kill(HaltTarget.ofAccount("MAIN")));
        EventAssertions.assertEvents(fixture.getVenue(2).reconcileSession(0), "CANCELED 20001 KILL_SWITCH");
    }

    /** Applies every entry of {@code command} but the last, which it returns. */
    private byte[] stageCommand(Command command) {
        List<byte[]> frames = CommandEncoder.encodeFrames(fixture.journal.size(), "ana", "test", command);
        frames.subList(0, frames.size() - 1).forEach(fixture::applyFrame);
        snapshot = Snapshots.takeSnapshot(fixture.engine);
        return frames.get(frames.size() - 1);
    }

    private void addSymbols() {
        fixture.applyCommand(new Command.ApplySymbols(
                generateRows(SYMBOL_COUNT, row -> new SymbolDefinition("S" + row, 20, 1, 1, 5000))));
    }

    private void openSells() {
        LongStream.rangeClosed(1, ORDER_COUNT)
                .forEach(id -> fixture.applyEntry(fixture.prepareOrder(sell(id, 10, 20))));
        fixture.getVenue(1).confirmRequests();
    }

    private List<ResultData.LimitChange> getLastChanges() {
        return ((ResultData.LimitChanges) fixture.output.lastResult.data()).changes();
    }

    private static LimitTable createOverrides(int overrideCount, long limit) {
        return new LimitTable(
                Stream.of("MAIN", "OTHER")
                        .map(EngineFixture::createUnboundedLimits)
                        .toList(),
                generateRows(overrideCount, row -> new SymbolLimits("MAIN", "S" + row, limit, limit)));
    }

    private static <T> List<T> generateRows(int rowCount, IntFunction<T> generator) {
        return IntStream.range(0, rowCount).mapToObj(generator).toList();
    }
}
