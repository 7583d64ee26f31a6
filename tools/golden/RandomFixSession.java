package com.rakestone.engine;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.OutboundQueue.Phase;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.SequenceResetPolicy;
import com.rakestone.protocol.sbe.SessionControlType;
import com.rakestone.protocol.sbe.Side;
import java.util.List;
import java.util.SplittableRandom;

/** Seeded inputs of one FIX session: trading with a conforming venue through takeovers, then arbitrary messages. */
final class RandomFixSession {
    private final EngineFixture fixture = new EngineFixture();
    private final SequencedLink link = new SequencedLink(fixture);
    private final int seed;
    private final SplittableRandom random;
    private final SequencedVenue venue;
    private SequencedVenue.Socket socket = new SequencedVenue.Socket();
    private long lastId;

    RandomFixSession(int seed) {
        this.seed = seed;
        random = new SplittableRandom(seed);
        venue = new SequencedVenue(random);
        venue.rejectProbability = 0.05;
        link.maxRequestsPerSecond = seed == 2 ? 40 : 0;
    }

    EngineFixture runScenario() {
        link.connect();
        for (int step = 0; step < 1200; step++) {
            runConformingStep();
        }
        link.resetPolicy = SequenceResetPolicy.get((short) (1 + seed % 3));
        link.applyControl(SessionControlType.DISCONNECT);
        for (int step = 0; step < 2000; step++) {
            runArbitraryStep();
        }
        return fixture;
    }

    private void runConformingStep() {
        int choice = random.nextInt(100);
        if (choice < 20) {
            sendRequest();
        } else if (choice < 35) {
            socket.toVenue.addAll(link.takeOutput());
        } else if (choice < 60) {
            random.ints(random.nextInt(1, 8)).forEach(unused -> venue.readMessage(socket));
        } else if (choice < 85) {
            for (int count = random.nextInt(1, 8); count > 0 && !socket.toGateway.isEmpty(); count--) {
                link.applyMessage(socket.toGateway.remove());
            }
        } else if (choice < 91) {
            venue.ordersById.values().stream()
                    .filter(order -> random.nextInt(8) == 0)
                    .forEach(venue::fillOrder);
        } else if (choice < 96) {
            link.fireTimer(random.nextInt(900));
        } else if (choice < 98) {
            sendHaltCommand();
        }
        if (choice >= 98 || socket.isRefused) {
            fixture.failOver();
            venue.activeSocket = null;
            socket = new SequencedVenue.Socket();
            link.connect();
        }
    }

    private void runArbitraryStep() {
        boolean hasBreak = fixture.engine.getVenueQueue(SequencedLink.SESSION_ID).hasBreak();
        if (link.queue.getPhase() != Phase.OPEN || (hasBreak && random.nextInt(5) == 0)) {
            fixture.sendCommand(new Command.ResyncSessions(1));
            answerOpenRequests();
        }
        if (link.queue.getPhase() != Phase.OPEN) {
            link.nextInboundNumber = random.nextInt(3) == 0
                    ? 1
                    : fixture.engine.getSummary().sessions().get(0).lastReportSequence() + 1;
            link.logOn();
        }
        int choice = random.nextInt(100);
        if (choice < 30) {
            sendRequest();
        } else if (choice < 38) {
            link.fireTimer(random.nextInt(1500));
            link.confirmSlots();
        } else if (choice < 40) {
            sendHaltCommand();
        } else if (choice < 45) {
            sendDayCommand();
        } else {
            int firstType = random.nextInt(12) == 0 ? 1 : InboundType.PENDING.value();
            InboundType type = InboundType.get((short) random.nextInt(firstType, InboundType.CORRECTED.value() + 1));
            link.receive(type, pickId(), this::randomizeMessage);
        }
        link.takeOutput();
    }

    private void answerOpenRequests() {
        for (long id = 1; id <= lastId && link.queue.getPhase() == Phase.OPEN; id++) {
            for (InboundType type : List.of(InboundType.CANCELED, InboundType.REPLACE_REJECTED, InboundType.CANCEL_REJECTED)) {
                if (fixture.engine.findOrder(1, id).isPresent()) {
                    link.receive(type, id, type == InboundType.CANCELED ? Reason.NONE : Reason.TOO_LATE);
                }
            }
        }
        link.fireTimer(300);
        link.confirmSlots();
    }

    private void sendRequest() {
        long targetId = pickId();
        TestOrder terms = TestOrder.buy(++lastId, random.nextInt(1, 6), 20);
        fixture.applyEntry(
                switch (random.nextInt(25)) {
                    case 0 -> random.nextInt(4) == 0 ? fixture.prepareCancelAll(1, lastId) : fixture.prepareOrder(terms);
                    case 1, 2, 3, 4, 5 -> fixture.prepareCancel(1, lastId, targetId);
                    case 6, 7, 8, 9, 10, 11 -> fixture.prepareReplace(terms, targetId);
                    default -> fixture.prepareOrder(terms);
                });
    }

    private void sendHaltCommand() {
        fixture.sendCommand(random.nextBoolean() ? new Command.Kill(HaltTarget.FIRM) : new Command.Halt(HaltTarget.FIRM));
        link.fireTimer(random.nextInt(100));
        fixture.sendCommand(new Command.Resume(HaltTarget.FIRM));
    }

    private void sendDayCommand() {
        int tradingDay = fixture.engine.getTradingDay();
        int choice = random.nextInt(20);
        if (choice < 2) {
            fixture.sendCommand(new Command.CloseDay());
            random.ints(random.nextInt(20)).forEach(unused -> runArbitraryStep());
            answerOpenRequests();
            fixture.sendCommand(new Command.ReopenDay(tradingDay));
        } else if (choice == 2) {
            fixture.sendCommand(new Command.CloseDay());
            fixture.sendCommand(new Command.DetachSessions(1));
            fixture.sendCommand(new Command.OpenConfirmedDay(tradingDay + 1));
        } else {
            fixture.sendCommand(choice < 17 ? new Command.ReopenDay(tradingDay) : new Command.ClearBreaks());
        }
        if (fixture.engine.getTradingDay() != tradingDay) {
            link.tradingDay = fixture.engine.getTradingDay();
            fixture.logOnStrategies();
        }
    }

    private long pickId() {
        return Math.max(1, lastId - random.nextInt(5));
    }

    private void randomizeMessage(InboundMessage message) {
        Reason[] reasons = {Reason.NONE, Reason.UNKNOWN_ORDER, Reason.TOO_LATE, Reason.VENUE_REJECTED};
        message.argument = link.queue.getNextSlot() - random.nextInt(5);
        message.reason = reasons[random.nextInt(reasons.length)];
        message.tradingDay -= random.nextInt(30) / 29;
        message.executionId = lastId + random.nextInt(8);
        message.referencedExecutionId = lastId + random.nextInt(8);
        message.isPossibleResend = random.nextInt(8) == 0;
        message.quantity = random.nextInt(12) == 0 ? random.nextInt(9) : 1;
        message.price = 20;
        message.side = random.nextInt(9) == 0 ? Side.NULL_VAL : Side.BUY;
        message.accountId = random.nextInt(9) == 0 ? random.nextInt(-1, 2) : 0;
        message.symbolId = random.nextInt(9) == 0 ? random.nextInt(-1, 2) : 0;
    }
}
