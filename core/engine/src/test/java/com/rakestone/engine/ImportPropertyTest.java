package com.rakestone.engine;

import static com.rakestone.engine.Importer.createRow;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ImportOutcome.Status;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A venue fills, busts and corrects three orders, whose execution IDs each start at 1. Its session lags, repeats reports and
 * may lose some, while random parts of its statement are imported. Entries also come between a lookup and its result, and the recent executions are evicted.
 */
class ImportPropertyTest {
    private static final int ORDER_COUNT = 3;
    private static final long ORDER_QUANTITY = 100;
    private static final int STEP_COUNT = 120;

    private final EngineFixture fixture = new EngineFixture();
    private final SequencedLink link = new SequencedLink(fixture);
    private final Importer importer = new Importer(fixture);
    private final List<Command.ImportedExecution> statement = new ArrayList<>();
    private final List<Command.ImportedExecution> standingFills = new ArrayList<>();
    private final Queue<Consumer<Boolean>> unreadReports = new ArrayDeque<>();
    private final long[] filledQuantities = new long[ORDER_COUNT + 1];
    private final long[] lastExecutionIds = new long[ORDER_COUNT + 1];
    private final List<Consumer<Boolean>> readReports = new ArrayList<>();
    private Random random;
    private boolean evictsExecutions;
    private boolean losesReports;
    private boolean makesCorrections;

    /** Seeds 2226 and 3642 repeat a correction whose imported fill has been busted and evicted. In 7946, a correction follows a held bust. */
    static LongStream listSeeds() {
        return LongStream.concat(
                LongStream.range(0, Long.getLong("import.seeds", 300)), LongStream.of(2226, 3642, 7946));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyExecutionIsBookedOnceInAnyOrderOfImportsAndReports(long seed) {
        random = new Random(seed);
        losesReports = seed % 3 == 0;
        makesCorrections = seed % 2 == 0;
        evictsExecutions = seed % 5 < 3;
        link.logOn();
        for (long orderId = 1; orderId <= ORDER_COUNT; orderId++) {
            fixture.submitOrder(buy(orderId, ORDER_QUANTITY, 20));
            link.receive(InboundType.ACCEPTED, orderId);
        }

        IntStream.range(0, STEP_COUNT).forEach(step -> runRandomStep());
        while (!unreadReports.isEmpty()) {
            readReport();
        }
        importer.finishImport();
        if (!losesReports && !makesCorrections) {
            assertThat(fixture.getActiveAlarms()).isEmpty();
            answerStatusRequests();
            assertThat(fixture.getExposure().workingNotional())
                    .isEqualTo(20
                            * (ORDER_COUNT * ORDER_QUANTITY
                                    - LongStream.of(filledQuantities).sum()));
        }
        LongStream.rangeClosed(1, ORDER_COUNT).forEach(orderId -> link.receive(InboundType.CANCELED, orderId));
        assertThat(importStatement()).isSubsetOf(Status.BOOKED, Status.KNOWN);
        assertThat(importStatement()).allMatch(status -> status == Status.KNOWN);

        assertThat(fixture.output.events.stream()
                        .filter(event -> event.type == EventType.FILLED || event.type == EventType.BUSTED)
                        .map(event -> createRow(
                                Math.abs(event.clientOrderId),
                                event.executionId,
                                event.type == EventType.BUSTED,
                                event.quantity,
                                event.price)))
                .containsExactlyInAnyOrderElementsOf(statement);
        assertThat(fixture.getExposure().positions().stream()
                        .mapToLong(row -> row.position())
                        .sum())
                .isEqualTo(standingFills.stream()
                        .mapToLong(Command.ImportedExecution::quantity)
                        .sum());
        assertThat(fixture.getExposure().filledNotional())
                .isEqualTo(standingFills.stream()
                        .mapToLong(fill -> fill.quantity() * fill.price())
                        .sum());
    }

    /** The venue states that its busts have restored nothing. An order that a fill has completed gets a cancel instead. */
    private void answerStatusRequests() {
        for (int round = 0; round < 3; round++) {
            link.fireTimer(1000);
            for (OutboundMessage request : link.takeOutput()) {
                boolean isCancel = request.getType() == OutboundMessage.Type.CANCEL;
                if (isCancel || request.getType() == OutboundMessage.Type.STATUS_REQUEST) {
                    long filledQuantity = filledQuantities[(int) request.getArgument()];
                    link.receive(
                            isCancel ? InboundType.CANCEL_REJECTED : InboundType.STATUS,
                            request.getArgument(),
                            message -> {
                                message.hasOrderState = true;
                                message.requestId.setId(link.tradingDay, 1, request.getArgument());
                                message.orderStatus = filledQuantity == ORDER_QUANTITY
                                        ? VenueOrderStatus.FILLED
                                        : VenueOrderStatus.WORKING;
                                message.cumulativeQuantity = filledQuantity;
                                message.leavesQuantity = ORDER_QUANTITY - filledQuantity;
                            });
                }
            }
            link.confirmSlots();
        }
    }

    private void runRandomStep() {
        switch (random.nextInt(11)) {
            case 0, 1 -> fillOrder(1 + random.nextInt(ORDER_COUNT));
            case 2 -> changeFill();
            case 3, 4 -> readReport();
            case 5 ->
                fixture.applyCommand(new Command.ImportExecutions(
                        shuffleStatement().subList(0, random.nextInt(statement.size() + 1)), false));
            case 7 -> repeatReport();
            case 8 -> evictExecutions();
            case 6 -> importer.searchHistory();
            default -> importer.journalResults();
        }
    }

    private void fillOrder(int orderId) {
        long quantity = Math.min(1 + random.nextInt(40), ORDER_QUANTITY - filledQuantities[orderId]);
        if (quantity > 0) {
            filledQuantities[orderId] += quantity;
            queueReport(InboundType.FILLED, addFill(orderId, quantity), 0);
        }
    }

    /** Neither changes CumQty. A correction keeps the quantity. */
    private void changeFill() {
        if (standingFills.isEmpty()) {
            return;
        }
        Command.ImportedExecution fill = standingFills.remove(random.nextInt(standingFills.size()));
        long fillId = Long.parseLong(fill.executionId());
        statement.add(createRow(fill.clientOrderId(), fillId, true, fill.quantity(), fill.price()));
        if (makesCorrections && random.nextBoolean()) {
            queueReport(InboundType.CORRECTED, addFill((int) fill.clientOrderId(), fill.quantity()), fillId);
        } else {
            queueReport(InboundType.BUSTED, createRow(fill.clientOrderId(), 999, true, 0, 0), fillId);
        }
    }

    private Command.ImportedExecution addFill(int orderId, long quantity) {
        Command.ImportedExecution fill =
                createRow(orderId, ++lastExecutionIds[orderId], false, quantity, 15 + random.nextInt(6));
        statement.add(fill);
        standingFills.add(fill);
        return fill;
    }

    /** The reports have no order state, so the session cannot tell a repetition by its CumQty. */
    private void queueReport(InboundType type, Command.ImportedExecution terms, long referencedId) {
        unreadReports.add(isPossibleResend -> link.receive(type, terms.clientOrderId(), message -> {
            message.executionId = Long.parseLong(terms.executionId());
            message.referencedExecutionId = referencedId;
            message.quantity = terms.quantity();
            message.price = terms.price();
            message.isPossibleResend = isPossibleResend;
        }));
    }

    private void readReport() {
        Consumer<Boolean> report = unreadReports.poll();
        if (report != null && !(losesReports && random.nextInt(3) == 0)) {
            report.accept(false);
            readReports.add(report);
        }
    }

    private void repeatReport() {
        if (!readReports.isEmpty()) {
            readReports.get(random.nextInt(readReports.size())).accept(true);
        }
    }

    /** A real table outlasts the lookups in flight. */
    private void evictExecutions() {
        if (evictsExecutions) {
            importer.journalResults();
            importer.evictRecentExecutions();
        }
    }

    private List<Status> importStatement() {
        return importer.importRows(shuffleStatement().toArray(Command.ImportedExecution[]::new));
    }

    private List<Command.ImportedExecution> shuffleStatement() {
        List<Command.ImportedExecution> rows = new ArrayList<>(statement);
        Collections.shuffle(rows, random);
        return rows;
    }
}
