package com.rakestone.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.audit.trail.LimitUsage;
import com.rakestone.audit.trail.OrderHistory;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.TradingDays;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrderHistoryTest {
    private final JournalScript journal = new JournalScript();
    private final VenueScript venue = new VenueScript(journal);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void anyIdOfTheChainFindsTheWholeHistory(long clientOrderId) {
        venue.submitAcceptedOrder(9, 1);
        venue.tradeOrderChain();
        assertThat(listSteps(clientOrderId))
                .containsExactly(
                        "NEW 1, ACKED 1, ACCEPTED 1, FILLED 1, REPLACE 2, ACKED 2, REPLACED 2, CANCEL 3, ACKED 3, CANCELED 2");
    }

    @Test
    void chainIsFollowedThroughTheScratchFileAndPastReusedIds() {
        journal.addNewOrder(1, 1);
        journal.addReplace(2, 1, 2);
        LongStream.range(10, 1200).forEach(id -> journal.addNewOrder(id, 1));
        journal.addReplace(2, 10, 2);
        journal.addReplace(11, 1, 2);
        journal.addCancel(2000, 11);
        journal.startEpoch();
        journal.addCancel(3, 2);
        assertThat(listSteps(3))
                .containsExactly(
                        "NEW 1, ACKED 1, REPLACE 2, ACKED 2, REPLACE 2, ID_CONFLICT 2, REPLACE 11, ID_CONFLICT 11,"
                                + " EpochStarted 0, CANCEL 3, ACKED 3");
    }

    @Test
    void lateFillBelongsToTheOrderOfItsOwnDay() {
        venue.submitAcceptedOrder(1, 10);
        venue.addFill(1, 10, JournalScript.FIRST_DAY);
        venue.startNextDay();
        journal.addNewOrder(1, 5);
        venue.addFill(1, 3, JournalScript.FIRST_DAY);
        assertThat(listSteps(1)).containsExactly("NEW 1, ACKED 1, ACCEPTED 1, FILLED 1, FILLED 1", "NEW 1, ACKED 1");
    }

    @Test
    void ackShowsUsageBeforeAndAfterItsReservation() {
        venue.tradeOrderChain();
        OrderHistory.RiskDecision replace = findHistories(2).get(0).decisions().get(1);
        assertThat(replace.after())
                .map(usage -> usage.limit().orElseThrow().intValue())
                .containsExactly(1000, 500, 500, 10_000, 200, 3000);
        assertThat(listUsedAmounts(replace.before())).containsExactly(200, 10, -4, 1);
        assertThat(listUsedAmounts(replace.after())).containsExactly(600, 30, -4, 2);
    }

    @Test
    void denialShowsItsAmountsOrItsHalt() {
        journal.addNewOrder(1, 45);
        journal.addNewOrder(2, 10);
        journal.addNewOrder(3, 201);
        journal.addNewOrder(4, 151);
        journal.addCommand(new Command.Halt(HaltTarget.ofSymbol(JournalScript.SYMBOL)), "pending news");
        int haltIndex = journal.getLastIndex();
        journal.addNewOrder(5, 1);
        assertThat(LongStream.rangeClosed(2, 5)
                        .mapToObj(id -> findHistories(id).get(0).records().get(1).detail))
                .containsExactly(
                        "limit 1000, used 900, requested 200",
                        "limit 200, used 0, requested 201",
                        "limit 3000, used 0, requested 3020",
                        "SYMBOL halted at index " + haltIndex + " by risk-desk: pending news");
    }

    @Test
    void unusedIdHasNoHistoryAndCancelOfUnknownOrderHasItsOwn() {
        journal.addCancel(8, 7);
        assertThat(listSteps(7)).isEmpty();
        assertThat(listSteps(8)).containsExactly("CANCEL 8, DENIED 8");
    }

    private static Stream<Integer> listUsedAmounts(List<LimitUsage> usages) {
        return usages.stream().flatMap(usage -> usage.used().stream()).map(BigDecimal::intValueExact);
    }

    private Stream<String> listSteps(long clientOrderId) {
        return findHistories(clientOrderId).stream()
                .map(history -> history.records().stream()
                        .map(record -> record.type + " " + record.clientOrderId)
                        .collect(Collectors.joining(", ")));
    }

    private List<OrderHistory> findHistories(long clientOrderId) {
        return journal.findHistories(TradingDays.ALL, null, clientOrderId);
    }
}
