package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.OutboundQueue.Phase;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.SequenceResetPolicy;
import com.rakestone.protocol.sbe.SessionControlType;
import com.rakestone.protocol.sbe.Side;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random trading through takeovers and stale sockets. {@code -Dsequenced.seeds=N} runs more seeds. */
class SequencedPropertyTest {
    private static final int STEP_COUNT = 1500;

    private final EngineFixture fixture = new EngineFixture();
    private final SequencedLink link = new SequencedLink(fixture);
    private final List<SequencedVenue.Socket> sockets = new ArrayList<>();
    private SplittableRandom random;
    private SequencedVenue venue;
    private long lastId;

    static IntStream streamSeeds() {
        return IntStream.range(0, Integer.getInteger("sequenced.seeds", 30));
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void eachRequestArrivesAtMostOnceAndBothSidesAgree(int seed) throws IOException {
        random = new SplittableRandom(seed);
        venue = new SequencedVenue(random);
        venue.rejectProbability = 0.05;
        link.maxRequestsPerSecond = seed % 3 == 0 ? 40 : 0;
        connect();
        for (int step = 0; step < STEP_COUNT; step++) {
            takeRandomStep();
            assertThat(fixture.getExposure().workingNotional()
                            + fixture.getExposure().filledNotional())
                    .as("exposure at step %d", step)
                    .isGreaterThanOrEqualTo(computeVenueNotional(true) + computeVenueNotional(false));
        }
        finishRecovery();

        assertThat(venue.receivedRequestIds).doesNotHaveDuplicates().isNotEmpty();
        assertThat(fixture.getActiveAlarms()).isEmpty();
        assertThat(fixture.engine.getVenueQueue(SequencedLink.SESSION_ID).getUnansweredCount())
                .isZero();
        ResultData.AccountExposure exposure = fixture.getExposure();
        assertThat(exposure.workingNotional()).isEqualTo(computeVenueNotional(true));
        assertThat(exposure.filledNotional()).isEqualTo(computeVenueNotional(false));
        assertThat(fixture.output.events.stream().filter(event -> event.type == EventType.ACCEPTED))
                .extracting(event -> event.clientOrderId)
                .containsExactlyInAnyOrderElementsOf(venue.ordersById.keySet());
        assertSnapshotContinues();
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void arbitraryMessagesStopNoReplica(int seed) throws IOException {
        random = new SplittableRandom(seed);
        link.resetPolicy = SequenceResetPolicy.get((short) (1 + seed % 3));
        for (int step = 0; step < STEP_COUNT; step++) {
            if (step == 0 || link.queue.getPhase() != Phase.OPEN) {
                fixture.sendCommand(new Command.ResyncSessions(1));
                link.logOn();
                link.nextInboundNumber = link.queue.getPhase() == Phase.OPEN ? link.nextInboundNumber : 1;
            }
            switch (random.nextInt(8)) {
                case 0, 1 -> sendRandomRequest();
                case 2 -> link.fireTimer(random.nextInt(1500));
                case 3 -> sendRandomDayCommand();
                default ->
                    link.receive(InboundType.get((short) random.nextInt(1, 25)), pickId(), this::randomizeMessage);
            }
            link.takeOutput();
        }
        assertThat(fixture.getExposure().workingNotional()).isNotNegative();
        assertSnapshotContinues();
    }

    private void takeRandomStep() {
        SequencedVenue.Socket current = sockets.get(sockets.size() - 1);
        int choice = random.nextInt(100);
        if (choice < 15) {
            sendRandomRequest();
        } else if (choice < 30) {
            current.toVenue.addAll(link.takeOutput());
        } else if (choice < 55) {
            repeatAction(() -> venue.readMessage(current));
        } else if (choice < 62) {
            repeatAction(() -> venue.readMessage(sockets.get(Math.max(0, sockets.size() - random.nextInt(2, 5)))));
        } else if (choice < 85) {
            repeatAction(() -> deliverMessage(current));
        } else if (choice < 91) {
            venue.ordersById.values().stream()
                    .filter(order -> random.nextInt(8) == 0)
                    .forEach(venue::fillOrder);
        } else if (choice < 96) {
            link.fireTimer(random.nextInt(900));
        } else if (choice < 98) {
            HaltTarget target = HaltTarget.FIRM;
            fixture.sendCommand(List.of(
                            new Command.Kill(target),
                            new Command.Halt(target),
                            new Command.Resume(target),
                            new Command.Resume(target))
                    .get(random.nextInt(4)));
        } else {
            reconnect();
        }
        if (current.isRefused || (current.isLoggedOn && venue.activeSocket != current && random.nextInt(4) == 0)) {
            reconnect();
        }
    }

    private void reconnect() {
        if (random.nextBoolean()) {
            fixture.failOver();
        } else {
            link.applyControl(SessionControlType.DISCONNECT);
        }
        venue.activeSocket = null;
        connect();
    }

    private void connect() {
        link.connect();
        sockets.add(new SequencedVenue.Socket());
    }

    private void repeatAction(Runnable action) {
        IntStream.range(0, random.nextInt(1, 8)).forEach(count -> action.run());
    }

    private void deliverMessage(SequencedVenue.Socket socket) {
        if (!socket.toGateway.isEmpty()) {
            link.applyMessage(socket.toGateway.remove());
        }
    }

    private void sendRandomRequest() {
        long targetId = pickId();
        fixture.applyEntry(
                switch (random.nextInt(4)) {
                    case 0 -> fixture.prepareCancel(1, ++lastId, targetId);
                    case 1 -> fixture.prepareReplace(buy(++lastId, random.nextInt(1, 6), 20), targetId);
                    default -> fixture.prepareOrder(buy(++lastId, random.nextInt(1, 6), 20));
                });
    }

    private long pickId() {
        return Math.max(1, lastId - random.nextInt(5));
    }

    private void sendRandomDayCommand() {
        int choice = random.nextInt(40);
        if (choice < 2) {
            fixture.sendCommand(choice == 0 ? new Command.CloseDay() : new Command.DetachSessions(1));
        } else {
            fixture.sendCommand(
                    choice < 20 ? new Command.ReopenDay(EngineFixture.FIRST_DAY) : new Command.ResyncSessions(1));
        }
    }

    private void randomizeMessage(InboundMessage message) {
        message.argument = link.queue.getNextSlot() - random.nextInt(5);
        message.reason = List.of(Reason.NONE, Reason.UNKNOWN_ORDER, Reason.TOO_LATE, Reason.NULL_VAL)
                .get(random.nextInt(4));
        message.executionId = random.nextInt(20);
        message.referencedExecutionId = random.nextInt(20);
        message.quantity = random.nextInt(50) == 0 ? random.nextLong() : random.nextInt(4);
        message.price = random.nextInt(50) == 0 ? random.nextLong() : 20;
        message.side = random.nextInt(9) == 0 ? Side.NULL_VAL : Side.BUY;
        message.accountId = random.nextInt(-1, 3);
        message.symbolId = random.nextInt(-1, 3);
    }

    private void finishRecovery() {
        venue.rejectProbability = 0;
        reconnect();
        SequencedVenue.Socket socket = sockets.get(sockets.size() - 1);
        for (int round = 0; round < 60; round++) {
            socket.toVenue.addAll(link.takeOutput());
            while (!socket.toVenue.isEmpty() || !socket.toGateway.isEmpty()) {
                venue.readMessage(socket);
                deliverMessage(socket);
            }
            link.fireTimer(300);
            link.applyControl(SessionControlType.RESEND_DUE);
        }
    }

    private long computeVenueNotional(boolean isWorking) {
        return 20
                * venue.ordersById.values().stream()
                        .mapToLong(order -> !isWorking
                                ? order.filledQuantity
                                : order.isOpen ? order.quantity - order.filledQuantity : 0)
                        .sum();
    }

    private void assertSnapshotContinues() throws IOException {
        MemoryHistory history = new MemoryHistory();
        Engine source = new Engine(Capacities.MINIMAL, history, new RecordingOutput());
        Engine restored = new Engine(Capacities.MINIMAL, history, new RecordingOutput());
        int snapshotIndex = fixture.journal.size() / 2;
        fixture.journal.subList(0, snapshotIndex).forEach(entry -> entry.applyTo(source));
        restored.loadSnapshot(new ByteArrayInputStream(Snapshots.takeSnapshot(source)));
        fixture.journal.subList(snapshotIndex, fixture.journal.size()).forEach(entry -> entry.applyAsBatch(restored));
        assertThat(restored.getDigest()).isEqualTo(fixture.engine.getDigest());
    }
}
