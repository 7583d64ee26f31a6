package com.rakestone.engine;

import static com.rakestone.protocol.InboundMessage.ABSENT;
import static com.rakestone.protocol.sbe.VenueOrderStatus.WORKING;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Delivers a venue's reports in every order, with a replace after every prefix that has all busts. The replace must leave
 * exactly the reserved quantity at the venue, or be rejected.
 */
class BustOrderingTest {
    private static final long QUANTITY = 200;
    private static final long REPLACE_QUANTITY = 230;

    private enum StatusPolicy {
        IGNORES,
        ANSWERS,
        /** The answer has the state of its request, and follows the next report. */
        ANSWERS_LATE
    }

    /** {@code fillIndex} is a bust's fill, and -1 for a fill. */
    private record Report(int index, int fillIndex, long quantity, long cumulativeQuantity, long leavesQuantity) {
        boolean isBust() {
            return fillIndex >= 0;
        }
    }

    /** Bit n of {@code omissionMask} says whether the n-th bust lacks CumQty and LeavesQty. */
    private record Scenario(List<Report> reports, List<Report> delivery, int omissionMask, StatusPolicy policy) {}

    private ReportingVenue venue = new ReportingVenue();
    private long orderId;

    /** {@code F30} fills 30, and {@code B0} busts the fill at index 0. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "F30 F30 B0",
                "F30 F10 B0",
                "F30 F40 B0",
                "F30 B0 F30",
                "F30 F10 F20 B0",
                "F30 F30 B0 F30",
                "F30 F30 B0 B1",
                "F30 F20 B0 B1",
                "F30 B0 F30 B2",
                "F30 F30 F30 B0 B1",
                "F30 F20 B0 F20 B1"
            })
    void replaceLeavesTheReservedQuantityOrIsRejected(String history) {
        int maskCount = 1 << history.chars().filter(letter -> letter == 'B').count();
        for (int loweringMask = 0; loweringMask < maskCount; loweringMask++) {
            List<Report> reports = createReports(history, loweringMask);
            forEachDelivery(reports, new ArrayList<>(), delivery -> {
                for (int omissionMask = 0; omissionMask < maskCount; omissionMask++) {
                    for (StatusPolicy policy : StatusPolicy.values()) {
                        checkScenario(new Scenario(reports, delivery, omissionMask, policy));
                    }
                }
            });
        }
    }

    /** Bit n of {@code loweringMask} says whether the n-th bust lowers CumQty. */
    private static List<Report> createReports(String history, int loweringMask) {
        List<Report> reports = new ArrayList<>();
        long cumulativeQuantity = 0;
        long leavesQuantity = QUANTITY;
        int bustCount = 0;
        for (String step : history.split(" ", -1)) {
            int argument = Integer.parseInt(step.substring(1));
            boolean isBust = step.startsWith("B");
            long quantity = isBust ? reports.get(argument).quantity() : argument;
            if (isBust) {
                cumulativeQuantity -= (loweringMask >> bustCount++ & 1) * quantity;
            } else {
                cumulativeQuantity += quantity;
                leavesQuantity -= quantity;
            }
            reports.add(
                    new Report(reports.size(), isBust ? argument : -1, quantity, cumulativeQuantity, leavesQuantity));
        }
        return reports;
    }

    /** No bust precedes its own fill, which is a venue break. */
    private static void forEachDelivery(List<Report> reports, List<Report> prefix, Consumer<List<Report>> action) {
        if (reports.stream().filter(Report::isBust).allMatch(prefix::contains)) {
            action.accept(prefix);
        }
        for (Report report : reports) {
            if (!prefix.contains(report) && (!report.isBust() || prefix.contains(reports.get(report.fillIndex())))) {
                List<Report> longerPrefix = new ArrayList<>(prefix);
                longerPrefix.add(report);
                forEachDelivery(reports, longerPrefix, action);
            }
        }
    }

    private void checkScenario(Scenario scenario) {
        if (!venue.fixture.getActiveAlarms().isEmpty() || orderId > 100) {
            venue = new ReportingVenue();
            orderId = 0;
        }
        orderId += 10;
        venue.openOrder(orderId, QUANTITY);
        Report latest = deliverReports(scenario);
        if (!venue.fixture.getActiveAlarms().isEmpty()) {
            // An outdated LeavesQty counts as a contradiction, which cancels the order.
            assertThat(isInOrder(scenario)).as("%s", scenario).isFalse();
            return;
        }
        venue.fixture.output.events.clear();

        venue.fixture.applyEntry(
                venue.fixture.prepareReplace(TestOrder.buy(orderId + 1, REPLACE_QUANTITY, 19), orderId));
        List<Long> orderQuantities = new ArrayList<>();
        for (int count = 0; count < 4; count++) {
            for (OutboundMessage message : venue.link.takeOutput()) {
                if (message.getType() == OutboundMessage.Type.REPLACE) {
                    orderQuantities.add(RequestRecord.getQuantity(message.getWords(), message.getOffset()));
                }
                answerMessage(scenario, message, latest);
            }
        }

        boolean isRejected = venue.fixture.output.events.stream()
                .anyMatch(event ->
                        event.type == EventType.REPLACE_REJECTED && event.reason == Reason.VENUE_QUANTITY_UNKNOWN);
        long offset = latest.cumulativeQuantity() + latest.leavesQuantity() - QUANTITY;
        assertThat(orderQuantities)
                .as("%s", scenario)
                .isEqualTo(isRejected ? List.of() : List.of(REPLACE_QUANTITY + offset));
        boolean hasNoGap = scenario.delivery().size() == latest.index() + 1;
        if ((hasNoGap && scenario.policy() != StatusPolicy.IGNORES)
                || (isInOrder(scenario) && scenario.omissionMask() == 0)) {
            assertThat(isRejected).as("%s", scenario).isFalse();
        }
        venue.link.receive(InboundType.REPLACE_REJECTED, orderId + 1);
        venue.link.receive(InboundType.CANCELED, orderId, Reason.VENUE_UNSOLICITED);
    }

    /** Returns the report with the venue's state. */
    private Report deliverReports(Scenario scenario) {
        Report latest = scenario.delivery().get(0);
        List<Runnable> lateAnswers = new ArrayList<>();
        for (Report report : scenario.delivery()) {
            sendReport(scenario, report);
            latest = report.index() > latest.index() ? report : latest;
            lateAnswers.forEach(Runnable::run);
            lateAnswers.clear();
            Report state = latest;
            for (OutboundMessage message : venue.link.takeOutput()) {
                if (scenario.policy() == StatusPolicy.ANSWERS_LATE) {
                    lateAnswers.add(() -> answerMessage(scenario, message, state));
                } else {
                    answerMessage(scenario, message, state);
                }
            }
        }
        lateAnswers.forEach(Runnable::run);
        return latest;
    }

    private void sendReport(Scenario scenario, Report report) {
        long firstExecutionId = orderId * 100;
        long bustIndex = scenario.reports().stream()
                .limit(report.index())
                .filter(Report::isBust)
                .count();
        boolean omitsQuantities = report.isBust() && (scenario.omissionMask() >> bustIndex & 1) != 0;
        venue.sendReport(
                report.isBust() ? InboundType.BUSTED : InboundType.FILLED,
                orderId,
                WORKING,
                omitsQuantities ? ABSENT : report.cumulativeQuantity(),
                omitsQuantities ? ABSENT : report.leavesQuantity(),
                venue.setTerms(
                        firstExecutionId + report.index(),
                        report.isBust() ? firstExecutionId + report.fillIndex() : 0,
                        report.quantity()));
    }

    private void answerMessage(Scenario scenario, OutboundMessage message, Report state) {
        if (message.getType() == OutboundMessage.Type.TEST_REQUEST) {
            venue.link.receive(InboundType.HEARTBEAT, message.getSequenceNumber());
        } else if (message.getType() == OutboundMessage.Type.STATUS_REQUEST
                && scenario.policy() != StatusPolicy.IGNORES) {
            venue.sendReport(InboundType.STATUS, orderId, WORKING, state.cumulativeQuantity(), state.leavesQuantity());
        }
    }

    private static boolean isInOrder(Scenario scenario) {
        return scenario.policy() != StatusPolicy.ANSWERS_LATE
                && IntStream.range(0, scenario.delivery().size())
                        .allMatch(index -> scenario.delivery().get(index).index() == index);
    }
}
