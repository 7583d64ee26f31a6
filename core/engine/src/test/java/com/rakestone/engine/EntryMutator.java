package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.SECOND_NS;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.Topology;
import com.rakestone.engine.api.UnsupportedJournalException;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolLimits;
import com.rakestone.protocol.sbe.CancelAllEntryDecoder;
import com.rakestone.protocol.sbe.CancelAllEntryEncoder;
import com.rakestone.protocol.sbe.CancelEntryEncoder;
import com.rakestone.protocol.sbe.DeadlineOrderEntryEncoder;
import com.rakestone.protocol.sbe.DisconnectEntryEncoder;
import com.rakestone.protocol.sbe.LogonEntryEncoder;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.ReplaceEntryEncoder;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.protocol.sbe.Side;
import java.io.ByteArrayInputStream;
import java.util.List;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Turns fuzzer input into entries that are valid for the engine's current state, then overwrites some of their bytes.
 * Raw bytes alone would rarely pass the logon number and report sequence checks.
 */
final class EntryMutator {
    final EngineFixture fixture = new EngineFixture(new Capacities(12, 4, 3, 3, 3, 3, 40, 10, 500));
    private final ByteArrayInputStream input;

    EntryMutator(byte[] data) {
        input = new ByteArrayInputStream(data);
        fixture.frameMutator = this::mutateFrame;
    }

    void applyEntries() {
        while (input.available() > 0) {
            try {
                applyNextInput();
            } catch (UnsupportedJournalException halt) {
                // The entry must have had no effect, so a journal with a tick at its index gives the same state.
                fixture.journal.remove(fixture.journal.size() - 1);
                fixture.frameMutator = frame -> {};
                fixture.advanceTime(0);
                fixture.frameMutator = this::mutateFrame;
            }
        }
    }

    private void applyNextInput() {
        switch (readChoice(5)) {
            case 0, 1 -> applyStrategyEntry(readOrder());
            case 2, 3 -> applyVenueEntry(readOrder());
            default -> fixture.sendCommand(readChoice(256), readCommand());
        }
    }

    private void applyStrategyEntry(TestOrder order) {
        // The three fields that every request starts with are in place after this call.
        MutableDirectBuffer body = fixture.prepareOrder(order).buffer();
        switch (readChoice(10)) {
            case 0, 1 -> fixture.applyEntry(fixture.prepareOrder(order));
            case 2 ->
                fixture.applyEntry(new DeadlineOrderEntryEncoder().wrap(body, 0).sendDeadlineNs(fixture.wallClockNs));
            case 3 ->
                fixture.applyEntry(new CancelEntryEncoder()
                        .wrap(body, 0)
                        .clientOrderId(readChoice(256))
                        .origClientOrderId(order.id()));
            case 4, 5 ->
                fixture.applyEntry(new ReplaceEntryEncoder()
                        .wrap(body, 0)
                        .clientOrderId(readChoice(256))
                        .origClientOrderId(order.id())
                        .quantity(order.quantity())
                        .price(order.price()));
            case 6 ->
                fixture.applyEntry(new CancelAllEntryEncoder().wrap(body, 0).clientOrderId(readChoice(256)));
            case 7 -> fixture.advanceTime(SECOND_NS / 2);
            default -> changeLogon(order.strategyId());
        }
    }

    private void changeLogon(int strategyId) {
        switch (readChoice(8)) {
            case 0 -> fixture.startEpoch();
            case 1 ->
                fixture.applyEntry(new DisconnectEntryEncoder()
                        .wrap(fixture.body, 0)
                        .strategyId(strategyId)
                        .logonNumber(fixture.getLogonNumber(strategyId)));
            default -> {
                LogonEntryEncoder logon = fixture.prepareLogon(strategyId).gracePeriodMs(readChoice(2));
                logon.flags().stateImage(true).cancelOnDisconnect(readChoice(2) == 0);
                fixture.applyEntry(logon);
            }
        }
    }

    private void applyVenueEntry(TestOrder order) {
        FakeVenue venue = fixture.getVenue(order.venueId());
        venue.lastSequence = venue.queue.getLastReportSequence();
        long lastNumber = venue.queue.getLastRequestNumber();
        switch (readChoice(venue.queue.getUnansweredCount() > 0 ? 16 : 6)) {
            case 0 -> venue.fillOrder(order, order.quantity(), order.price());
            case 1 -> venue.bustFill(order, order.quantity(), order.price());
            case 2 -> venue.cancelUnsolicited(order, Reason.VENUE_UNSOLICITED);
            case 3 -> venue.markDown();
            case 4, 5 -> venue.reconcileSession(lastNumber - readChoice(venue.queue.getUnansweredCount() + 1));
            default -> venue.answerRequest(readChoice(3) > 0);
        }
        if (readChoice(8) > 0) {
            fixture.sendCommand(new Command.ClearBreaks());
        }
    }

    private Command readCommand() {
        TestOrder order = readOrder();
        long amount = order.quantity();
        HaltTarget target = pickElement(List.of(
                HaltTarget.FIRM,
                HaltTarget.ofAccount("MAIN"),
                HaltTarget.ofStrategy(1),
                HaltTarget.ofVenue(1),
                HaltTarget.ofSymbol("XYZ")));
        LimitTable limits = new LimitTable(
                List.of(EngineFixture.createUnboundedLimits("MAIN")),
                List.of(new SymbolLimits("MAIN", order.symbol(), amount, amount)));
        return pickElement(List.of(
                new Command.ApplyTopology(EngineFixture.createTopology(Capacities.MINIMAL)),
                new Command.ApplyTopology(EngineFixture.extendTopology(
                        EngineFixture.createTopology(Capacities.MINIMAL),
                        List.of(new Topology.Route("THIRD", 1)),
                        List.of(new Topology.Strategy(3, List.of())))),
                new Command.RevokeKeys(Role.STRATEGY, 2, 1),
                new Command.ApplySymbols(List.of(new SymbolDefinition(order.symbol(), order.price(), 1, 1, 5000))),
                new Command.SetLimits(LimitValues.of("MAIN", "*", type -> amount)),
                new Command.ApplyLimits(limits, order.side() == Side.BUY),
                new Command.LoadPositions(List.of(new OpeningPosition("MAIN", order.symbol(), -amount))),
                new Command.Kill(target),
                new Command.Resume(target),
                new Command.CloseDay(),
                new Command.OpenDay(fixture.engine.getTradingDay() + 1),
                new Command.QueryExposure("", true),
                new Command.QueryLimits(""),
                new Command.QueryPage(new Command.QueryLimits(""), 1),
                new Command.QueryLimitHistory("MAIN"),
                new Command.QueryOpenOrders(target),
                new Command.QueryTopology()));
    }

    /** The ID determines the strategy, side, symbol and venue, so that reports often match an order. */
    private TestOrder readOrder() {
        int id = readChoice(16);
        long quantity = readChoice(4) > 0 ? 1L + readChoice(4) : Long.MAX_VALUE >>> readChoice(12);
        return new TestOrder(
                1 + id / 8,
                id + 1L,
                id % 2 == 0 ? Side.BUY : Side.SELL,
                quantity,
                15L + readChoice(10),
                "MAIN",
                id % 3 == 0 ? "ABC" : "XYZ",
                1 + id / 2 % 4);
    }

    private void mutateFrame(byte[] frame) {
        while (readChoice(16) == 1) {
            frame[readChoice(frame.length)] = (byte) input.read();
        }
        fixture.history.allowsReusedIds = hasUsedId(frame);
    }

    /** Only an entry that repeats an ID may cause a second outcome. Every request starts like a cancel-all. */
    private boolean hasUsedId(byte[] frame) {
        CancelAllEntryDecoder request =
                new CancelAllEntryDecoder().wrap(new UnsafeBuffer(frame), Frame.HEADER_LENGTH, 0, 0);
        return frame.length >= Frame.HEADER_LENGTH + CancelAllEntryDecoder.BLOCK_LENGTH
                && fixture.history.findOutcome(request.strategyId(), request.clientOrderId(), new Event())
                        != MemoryHistory.NOT_FOUND;
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(readChoice(elements.size()));
    }

    private int readChoice(int bound) {
        return Math.max(0, input.read()) % bound;
    }
}
