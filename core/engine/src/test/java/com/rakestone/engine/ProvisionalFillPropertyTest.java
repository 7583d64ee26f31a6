package com.rakestone.engine;

import static com.rakestone.engine.Importer.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.Command.ImportedExecution;
import com.rakestone.engine.api.ImportOutcome.Status;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A resync skips fills, busts and corrections of an order, and recovers a quantity from its CumQty. Further busts and corrections,
 * resends, partial imports, lookups and evictions then follow in a random order.
 */
class ProvisionalFillPropertyTest {
    private static final long ORDER_ID = 1;
    private static final long ORDER_QUANTITY = 1000;

    private final ResendingVenue venue = new ResendingVenue();
    private final EngineFixture fixture = venue.fixture;
    private final Importer importer = new Importer(fixture);
    private final List<ImportedExecution> statement = new ArrayList<>();
    private final List<ImportedExecution> standingFills = new ArrayList<>();
    private final Map<Long, Long> firstIds = new HashMap<>();
    private Random random;
    private boolean hasNetQuantity;
    private boolean namesFirstId;
    private boolean hasImports;
    private boolean hasEvictions;
    private long cumulativeQuantity;
    private long leavesQuantity = ORDER_QUANTITY;
    private long lastExecutionId;

    /** In seed 6138, a resent correction raises a fill that only the event history has. */
    static LongStream listSeeds() {
        return LongStream.concat(LongStream.range(0, Long.getLong("import.seeds", 400)), LongStream.of(6138));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void realExecutionsReplaceTheRecoveredQuantityInAnyOrder(long seed) {
        random = new Random(seed);
        hasNetQuantity = seed % 2 == 0;
        namesFirstId = seed % 4 < 2;
        hasImports = seed % 3 != 0;
        venue.venue.openOrder(ORDER_ID, ORDER_QUANTITY);
        long firstNumber = venue.link.nextInboundNumber;
        trade(random.nextInt(4));
        venue.isInGap = true;
        fillOrder();
        trade(random.nextInt(6));
        venue.skipGap();
        leavesQuantity = 0;
        venue.sendReport(
                InboundType.CANCELED, ORDER_ID, VenueOrderStatus.CANCELED, cumulativeQuantity, 0, message -> {});

        IntStream.range(0, random.nextInt(16)).forEach(step -> runRandomStep(firstNumber));

        importer.finishImport();
        if (!hasImports && !namesFirstId) {
            venue.resendFrom(firstNumber);
            importer.finishImport();
            // After an eviction, a correction can be refused with a break, and is left to the import.
            if (!hasEvictions || !fixture.getActiveAlarms().contains(Alarm.Kind.VENUE_BREAK)) {
                assertStatementIsBooked();
            }
        }
        assertThat(importer.importRows(shuffleStatement().toArray(ImportedExecution[]::new)))
                .isSubsetOf(Status.BOOKED, Status.KNOWN);
        assertStatementIsBooked();
        venue.resendFrom(firstNumber);
        assertThat(importer.importRows(shuffleStatement().toArray(ImportedExecution[]::new)))
                .containsOnly(Status.KNOWN);
        assertStatementIsBooked();
    }

    private void runRandomStep(long firstNumber) {
        switch (random.nextInt(8)) {
            case 0, 1 -> changeFill();
            case 2 -> venue.resendFrom(random.nextLong(firstNumber, venue.link.nextInboundNumber));
            case 3 -> {
                if (hasImports) {
                    fixture.applyCommand(new Command.ImportExecutions(
                            shuffleStatement().subList(0, random.nextInt(statement.size() + 1)), false));
                }
            }
            case 4 -> {
                // A real table outlasts the lookups in flight.
                importer.journalResults();
                importer.evictRecentExecutions();
                hasEvictions = true;
            }
            case 5 -> importer.searchHistory();
            case 6 -> importer.journalResults();
            default -> importer.finishImport();
        }
    }

    private void trade(int count) {
        for (int index = 0; index < count; index++) {
            if (random.nextBoolean()) {
                fillOrder();
            } else {
                changeFill();
            }
        }
    }

    private void fillOrder() {
        ImportedExecution fill = addFill(5L * (1 + random.nextInt(6)));
        cumulativeQuantity += fill.quantity();
        leavesQuantity -= fill.quantity();
        sendExecution(InboundType.FILLED, lastExecutionId, 0, fill);
    }

    /** Neither a bust nor a correction changes LeavesQty. */
    private void changeFill() {
        if (standingFills.isEmpty()) {
            return;
        }
        ImportedExecution fill = standingFills.remove(random.nextInt(standingFills.size()));
        long fillId = Long.parseLong(fill.executionId());
        long referencedId = namesFirstId ? firstIds.getOrDefault(fillId, fillId) : fillId;
        statement.add(createRow(ORDER_ID, fillId, true, fill.quantity(), fill.price()));
        if (random.nextBoolean()) {
            cumulativeQuantity -= hasNetQuantity ? fill.quantity() : 0;
            sendExecution(InboundType.BUSTED, ++lastExecutionId, referencedId, fill);
        } else {
            ImportedExecution correction = addFill(Math.max(1, fill.quantity() + 3L * random.nextInt(-1, 2)));
            cumulativeQuantity += hasNetQuantity ? correction.quantity() - fill.quantity() : 0;
            firstIds.put(lastExecutionId, referencedId);
            sendExecution(InboundType.CORRECTED, lastExecutionId, referencedId, correction);
        }
    }

    private ImportedExecution addFill(long quantity) {
        ImportedExecution fill = createRow(ORDER_ID, ++lastExecutionId, false, quantity, 17 + random.nextInt(4));
        statement.add(fill);
        standingFills.add(fill);
        return fill;
    }

    /** Without LeavesQty, a resent bust does not reopen the canceled order, whose rows an import would then refuse. */
    private void sendExecution(InboundType type, long executionId, long referencedId, ImportedExecution terms) {
        venue.sendReport(
                type,
                ORDER_ID,
                leavesQuantity == 0 ? VenueOrderStatus.CANCELED : VenueOrderStatus.WORKING,
                cumulativeQuantity,
                type == InboundType.FILLED ? leavesQuantity : InboundMessage.ABSENT,
                venue.venue
                        .setTerms(executionId, referencedId, terms.quantity())
                        .andThen(message -> message.price = terms.price()));
    }

    private void assertStatementIsBooked() {
        List<Event> executions = fixture.output.events.stream()
                .filter(event -> event.type == EventType.FILLED || event.type == EventType.BUSTED)
                .toList();
        assertThat(executions.stream()
                        .filter(event -> event.executionId != 0)
                        .map(event -> createRow(
                                ORDER_ID,
                                event.executionId,
                                event.type == EventType.BUSTED,
                                event.quantity,
                                event.price)))
                .containsExactlyInAnyOrderElementsOf(statement);
        assertThat(venue.getPosition())
                .isEqualTo(standingFills.stream()
                        .mapToLong(ImportedExecution::quantity)
                        .sum());
        assertThat(fixture.getExposure().filledNotional())
                .isEqualTo(standingFills.stream()
                        .mapToLong(fill -> fill.quantity() * fill.price())
                        .sum());
    }

    private List<ImportedExecution> shuffleStatement() {
        List<ImportedExecution> rows = new ArrayList<>(statement);
        Collections.shuffle(rows, random);
        return rows;
    }
}
