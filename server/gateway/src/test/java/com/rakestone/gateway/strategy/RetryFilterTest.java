package com.rakestone.gateway.strategy;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.strategy.Fingerprints;
import com.rakestone.protocol.NameTable;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.sbe.CancelAllEntryDecoder;
import com.rakestone.protocol.sbe.DisconnectEntryDecoder;
import com.rakestone.protocol.sbe.NewOrderEncoder;
import com.rakestone.protocol.sbe.OvertakenRequestEntryDecoder;
import com.rakestone.protocol.sbe.OvertakenShedRunEntryDecoder;
import com.rakestone.protocol.sbe.ReplaceOrderEncoder;
import com.rakestone.protocol.sbe.ShedRunEncoder;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.StrategyHeartbeatEncoder;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.List;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An earlier logon has used the IDs 1 to 3,000 for cancel-alls. The first outcomes are on the disk only. */
class RetryFilterTest {
    private static final int LAST_USED_ID = 3_000;

    /** Stored by version 1 for a DAY order to buy 10 XYZ at 20 for MAIN at venue 1. */
    private static final long VERSION_1_FINGERPRINT = 0x742EA964A1590107L;

    private final StrategyFixture fixture = new StrategyFixture();

    @BeforeEach
    void logOn() {
        fixture.publishOutcomes(LAST_USED_ID);
        fixture.runCycles(200);
        fixture.logOn(LAST_USED_ID);
        assertThat(fixture.isOnDiskOnly(1)).isTrue();
    }

    @Test
    void usedIdsAreAnsweredWithoutARequestEntry() {
        fixture.sendCancel(1, 1);
        fixture.sendCancelAlls(1, LAST_USED_ID);
        fixture.runCycles(10);

        assertThat(listAnswers()).containsExactly("ID_CONFLICT 1 #0", "ACKED 1 #0", "ACKED 3000 #0");
        assertThat(fixture.listJournaledIds()).isEmpty();
    }

    @Test
    void duplicatesInFlightFollowTheOutcomeInOrderAndDelayNoOtherRequest() {
        fixture.sendCancelAlls(5_000, 5_000);
        fixture.sendCancel(5_000, 1);
        fixture.sendCancelAlls(5_000, 5_001);
        fixture.runCycles(10);
        assertThat(fixture.listJournaledIds()).containsExactly(5_000L, 5_001L);
        assertThat(listAnswers()).isEmpty();

        fixture.publishOutcome(5_000, Fingerprints.CANCEL_ALL);
        fixture.runCycles(10);

        assertThat(listAnswers())
                .containsExactly("ACKED 5000 #3001", "ACKED 5000 #0", "ID_CONFLICT 5000 #0", "ACKED 5000 #0");
        assertThat(fixture.listJournaledIds()).hasSize(2);
    }

    @Test
    void newRequestsKeepTheirOrderAcrossADiskReadAndPrecedeTheDisconnect() {
        LongStream.range(4_000, 7_000).forEach(id -> fixture.publishOutcome(id, Fingerprints.CANCEL_ALL));
        fixture.runCycles(500);
        fixture.areDiskLookupsStalled = true;

        fixture.sendCancelAlls(7_000, 3_500, 8_000);
        fixture.runCycles(1);
        fixture.client.close();
        fixture.runCycles(100);
        assertThat(fixture.listJournaledIds()).containsExactly(7_000L);
        assertThat(fixture.countEntries(DisconnectEntryDecoder.TEMPLATE_ID)).isZero();

        fixture.areDiskLookupsStalled = false;
        fixture.runCycles(100);

        assertThat(fixture.listJournaledIds()).containsExactly(7_000L, 3_500L, 8_000L);
        assertThat(fixture.countEntries(DisconnectEntryDecoder.TEMPLATE_ID)).isEqualTo(1);
    }

    @Test
    void newRequestsOvertakeMoreSlowRetriesThanTheReservedQueueHolds() {
        fixture.areDiskLookupsStalled = true;
        for (int id = 1; id <= RetryFilter.RESERVED_QUEUE_CAPACITY + 50; id++) {
            fixture.sendOrder(id);
            fixture.runCycles(1);
        }
        fixture.sendOrder(5_000);
        fixture.sendCancel(5_001, 5_000);
        fixture.runCycles(5);

        assertThat(fixture.listJournaledIds()).containsExactly(5_000L, 5_001L);
        assertThat(fixture.channel.lookupWaitNs).isGreaterThan(500_000_000);

        fixture.areDiskLookupsStalled = false;
        fixture.runCycles(1_000);
        assertThat(fixture.receivedEvents).hasSize(RetryFilter.RESERVED_QUEUE_CAPACITY + 50);
        assertThat(fixture.channel.lookupWaitNs).isZero();
    }

    /** Each is journaled after its target, so no end of the logon can separate the two. */
    @ParameterizedTest
    @CsvSource({
        "ORDER, CANCEL, 3500",
        "ORDER, REPLACE, 3500",
        "REPLACE, CANCEL, 3500",
        "REPLACE, REPLACE, 3500",
        "REPLACE, REPLACE, 4000"
    })
    void requestFollowsTheSlowOneThatItActsOnAndDelaysNoOther(String slowAction, String action, long targetId) {
        stallLookupsOfUnusedIds();
        sendRequest(slowAction, 3_500, 4_000);
        sendRequest(action, 8_000, targetId);
        fixture.sendCancel(8_001, 8_000);
        fixture.sendOrder(8_002);
        fixture.runCycles(5);
        assertThat(fixture.listJournaledIds()).containsExactly(7_000L, 8_002L);

        completeLookupsAfter(500);

        assertThat(fixture.listJournaledIds()).containsExactly(7_000L, 8_002L, 3_500L, 8_000L, 8_001L);
    }

    @Test
    void cancelAllFollowsASlowOrderAndPrecedesLaterOnes() {
        stallLookupsOfUnusedIds();
        fixture.sendOrder(3_500);
        fixture.sendCancelAlls(8_000);
        fixture.sendOrder(8_001);

        completeLookupsAfter(500);

        assertThat(fixture.listJournaledIds()).containsExactly(7_000L, 3_500L, 8_000L, 8_001L);
    }

    @Test
    void cancelAllWaitsUnderOneSecondForTheLookupOfARetry() {
        fixture.areDiskLookupsStalled = true;
        fixture.sendOrder(1);
        fixture.sendCancelAlls(8_000);
        fixture.runCycles(1_000);

        assertThat(fixture.listJournaledIds()).contains(8_000L);
    }

    @ParameterizedTest
    @CsvSource({"ORDER, CANCEL, 3500", "REPLACE, REPLACE, 4001"})
    void dependentRequestFollowsTheRecordThatItOvertakesASlowOne(String slowAction, String action, long targetId) {
        stallLookupsOfUnusedIds();
        sendRequest(slowAction, 3_500, 4_000);
        sendRequest(action, 8_000, targetId);

        completeLookupsAfter(700);

        assertThat(fixture.listJournaledIds()).containsExactly(7_000L, 8_000L, 3_500L);
        assertThat(fixture.entries)
                .map(entry -> entry.type() == OvertakenRequestEntryDecoder.TEMPLATE_ID)
                .endsWith(true, false, false);
    }

    @ParameterizedTest
    @CsvSource({"CANCEL, 0", "REPLACE, 0", "CANCEL, 700", "REPLACE, 700"})
    void requestThatNamesAnOvertakenReplaceFollowsItAndDelaysNoOther(String action, int delayMs) {
        stallLookupsOfUnusedIds();
        fixture.sendReplace(3_500, 4_000);
        if (delayMs > 0) {
            fixture.sendCancelAlls(7_001);
            fixture.runCycles(delayMs);
        }
        sendRequest(action, 8_000, 3_500);
        fixture.sendCancelAlls(8_001);
        fixture.runCycles(710 - delayMs);
        assertThat(fixture.listJournaledIds()).endsWith(8_001L).doesNotContain(8_000L);

        completeLookupsAfter(0);

        assertThat(fixture.listJournaledIds()).endsWith(8_001L, 3_500L, 8_000L);
    }

    @Test
    void cancelOfAUsedIdAwaitsTheConflictOfAnOvertakenReplace() {
        fixture.areDiskLookupsStalled = true;
        fixture.sendReplace(1, 2_000);
        fixture.sendCancel(8_000, 1);
        fixture.runCycles(700);
        assertThat(fixture.listJournaledIds()).isEmpty();

        completeLookupsAfter(0);
        fixture.sendCancel(8_001, 1);
        fixture.runCycles(1);

        assertThat(listAnswers()).containsExactly("ID_CONFLICT 1 #0");
        assertThat(fixture.listJournaledIds()).containsExactly(8_000L, 8_001L);
    }

    @Test
    @ExpectedToFail(
            value = "a request that names a replace waits for the lookup of that ID",
            withExceptions = AssertionError.class)
    void cancelThatNamesASlowReplaceWaitsUnderOneSecond() {
        stallLookupsOfUnusedIds();
        fixture.sendReplace(3_500, 4_000);
        fixture.sendCancel(8_000, 3_500);
        fixture.runCycles(1_000);

        assertThat(fixture.listJournaledIds()).contains(8_000L);
    }

    @Test
    void recordOfAnOvertakenCancelAllFollowsThatOfADeferredOrder() {
        stallLookupsOfUnusedIds();
        fixture.sendOrder(3_400);
        fixture.sendCancelAlls(3_500);
        fixture.sendOrder(8_000);
        fixture.runCycles(700);

        assertThat(fixture.entries)
                .filteredOn(entry -> entry.type() == OvertakenRequestEntryDecoder.TEMPLATE_ID)
                .map(entry -> entry.decodeWith(new OvertakenRequestEntryDecoder()))
                .map(entry -> entry.clientOrderId() + " " + entry.isCancelAll())
                .containsExactly("3400 0", "3500 1");
        assertThat(fixture.listJournaledIds()).containsExactly(7_000L, 8_000L);
    }

    @Test
    void cancelOvertakesAFullQueueOfSlowRetries() {
        fillLookupQueue();
        fixture.sendCancel(8_000, 2_000);
        fixture.runCycles(100);

        assertThat(fixture.listJournaledIds()).containsExactly(8_000L);
    }

    @Test
    @ExpectedToFail(value = "a full queue of lookups stops the later requests", withExceptions = AssertionError.class)
    void cancelAllWaitsUnderOneSecondBehindAFullQueueOfSlowRetries() {
        fillLookupQueue();
        fixture.sendCancelAlls(8_000);
        fixture.runCycles(1_000);

        assertThat(fixture.listJournaledIds()).containsExactly(8_000L);
    }

    /** A client logs on again after 300 ms without an answer, which restarts the wait. */
    @Test
    void orderOvertakesASlowCancelAllBeforeItsClientLogsOnAgain() {
        fixture.areDiskLookupsStalled = true;
        fixture.sendCancelAlls(1);
        fixture.sendOrder(8_000);
        fixture.runCycles(300);

        assertThat(fixture.listJournaledIds()).contains(8_000L);
    }

    @Test
    void waitForAResentRetryIncludesItsEarlierLogons() {
        long clientTimeNs = 10_000_000_000L;
        fixture.areDiskLookupsStalled = true;
        fixture.client.claimMessage(new StrategyHeartbeatEncoder()).sendTimeNs(clientTimeNs);
        fixture.client
                .claimMessage(new ReplaceOrderEncoder())
                .clientOrderId(1)
                .origClientOrderId(2)
                .creationTimeNs(clientTimeNs - 600_000_000);
        fixture.sendCancelAlls(8_000);

        fixture.runCycles(150);

        assertThat(fixture.listJournaledIds()).containsExactly(8_000L);
    }

    @Test
    void orderWaitsUnderOneSecondForTheLookupOfACancelAll() {
        fixture.areDiskLookupsStalled = true;
        fixture.sendCancelAlls(1);
        fixture.sendOrder(8_000);
        fixture.runCycles(700);
        assertThat(fixture.listJournaledIds()).containsExactly(8_000L);

        completeLookupsAfter(0);
        assertThat(listAnswers()).containsExactly("ACKED 1 #0");
    }

    /** The two targets may be IDs of one order. */
    @ParameterizedTest
    @ValueSource(ints = {50, 150, 500})
    void replaceFollowsASlowOneWithAnotherTarget(int lookupDurationMs) {
        stallLookupsOfUnusedIds();
        fixture.sendReplace(3_500, 4_000);
        fixture.sendReplace(8_000, 4_001);
        fixture.sendOrder(8_001);
        completeLookupsAfter(lookupDurationMs);

        assertThat(fixture.listJournaledIds()).containsExactly(7_000L, 8_001L, 3_500L, 8_000L);
        assertThat(fixture.listExpiredIds()).isEmpty();
    }

    @Test
    void replacesOfALaterOrderOvertakeUntilASlowOneNamesThatOrder() {
        stallLookupsOfUnusedIds();
        fixture.sendReplace(3_500, 4_000);
        fixture.sendOrder(8_000);
        fixture.sendReplace(8_001, 8_000);
        fixture.sendReplace(8_002, 8_001);
        fixture.runCycles(10);
        fixture.sendReplace(3_501, 8_000);
        fixture.sendReplace(8_003, 8_002);
        completeLookupsAfter(500);

        assertThat(fixture.listJournaledIds()).containsExactly(7_000L, 8_000L, 8_001L, 8_002L, 3_500L, 3_501L, 8_003L);
    }

    @Test
    void newOrderWithASlowLookupTradesAfterUnrelatedRequests() {
        stallLookupsOfUnusedIds();
        fixture.sendOrder(3_500);
        fixture.sendReplace(8_000, 4_000);
        fixture.runCycles(300);
        fixture.areDiskLookupsStalled = false;
        fixture.runCycles(10);

        assertThat(fixture.listJournaledIds()).containsExactly(7_000L, 8_000L, 3_500L);
    }

    @Test
    void answerDoesNotOvertakeAnOutcomeThatIsStillToBeSent() {
        freezeClientBeforeOutcome();
        fixture.sendCancelAlls(3_200);
        fixture.runCycles(10);

        fixture.isClientFrozen = false;
        fixture.runCycles(100);

        assertThat(listAnswers()).endsWith("ACKED 3200 #3200", "ACKED 3200 #0");
    }

    @Test
    void frozenClientWithAFullQueueOfRetriesIsDisconnected() {
        freezeClientBeforeOutcome();
        for (int count = 0; count <= RetryFilter.RESERVED_QUEUE_CAPACITY; count++) {
            fixture.sendCancelAlls(3_200);
            fixture.runCycles(1);
        }

        fixture.runCycles(6_000);

        assertThat(fixture.countEntries(DisconnectEntryDecoder.TEMPLATE_ID)).isEqualTo(1);
    }

    @Test
    void orderThatVersion1StoredIsStillComparedByItsFields() {
        fixture.sendCancelAlls(9_000);
        fixture.publishOutcome(5_000, VERSION_1_FINGERPRINT);
        fixture.runCycles(5);

        for (String symbol : List.of("XYZ", "ABC")) {
            fixture.client
                    .claimMessage(new NewOrderEncoder())
                    .clientOrderId(5_000)
                    .quantity(10)
                    .price(20)
                    .sendDeadlineNs(0)
                    .account("MAIN")
                    .symbol(symbol)
                    .venueId(1)
                    .side(Side.BUY)
                    .timeInForce(TimeInForce.DAY);
        }
        fixture.runCycles(10);

        assertThat(listAnswers()).endsWith("ACKED 5000 #0", "ID_CONFLICT 5000 #0");
    }

    @Test
    void retryWithUndefinedCodesIsComparedByItsBytes() {
        long attributes = 1L << 32 | 3L << 48 | 4L << 56;
        long emptyNameHash = NameTable.computeLongHash(new UnsafeBuffer(new byte[Names.LENGTH]), 0);
        fixture.sendCancelAlls(9_000);
        fixture.publishOutcome(5_000, Fingerprints.hashNewOrder(attributes, 10, 20, 0, emptyNameHash, emptyNameHash));
        fixture.runCycles(5);

        for (byte sideCode : new byte[] {3, 4}) {
            NewOrderEncoder order = fixture.client
                    .claimMessage(new NewOrderEncoder())
                    .clientOrderId(5_000)
                    .quantity(10)
                    .price(20)
                    .sendDeadlineNs(0)
                    .account("")
                    .symbol("")
                    .venueId(1);
            order.buffer().putByte(order.offset() + NewOrderEncoder.sideEncodingOffset(), sideCode);
            order.buffer().putByte(order.offset() + NewOrderEncoder.timeInForceEncodingOffset(), (byte) 4);
        }
        fixture.runCycles(10);

        assertThat(listAnswers()).endsWith("ACKED 5000 #0", "ID_CONFLICT 5000 #0");
    }

    @Test
    void cancelAllWaitsUnderOneSecondForTheLookupOfAShedRun() {
        stallLookupsOfUnusedIds();
        fixture.client.claimMessage(new ShedRunEncoder()).clientOrderId(3_500).firstClientOrderId(3_499);
        fixture.sendCancelAlls(8_000);
        fixture.runCycles(1_000);

        assertThat(fixture.listJournaledIds()).contains(8_000L);
    }

    @Test
    void recordOfAnOvertakenShedRunFollowsThatOfADeferredOrder() {
        stallLookupsOfUnusedIds();
        fixture.sendOrder(3_400);
        fixture.client.claimMessage(new ShedRunEncoder()).clientOrderId(3_500).firstClientOrderId(3_300);
        fixture.sendCancelAlls(8_000);
        fixture.runCycles(700);

        assertThat(fixture.entries)
                .map(entry -> entry.type())
                .endsWith(
                        OvertakenRequestEntryDecoder.TEMPLATE_ID,
                        OvertakenShedRunEntryDecoder.TEMPLATE_ID,
                        CancelAllEntryDecoder.TEMPLATE_ID);
    }

    private void fillLookupQueue() {
        fixture.areDiskLookupsStalled = true;
        for (int id = 1; id <= 2 * RetryFilter.RESERVED_QUEUE_CAPACITY; id++) {
            fixture.sendOrder(id);
            fixture.runCycles(1);
        }
    }

    /** Leaves the outcome of ID 3,200 unsent. */
    private void freezeClientBeforeOutcome() {
        fixture.sendCancelAlls(3_200);
        fixture.runCycles(5);
        fixture.isClientFrozen = true;
        fixture.publishOutcomes(200);
        fixture.runCycles(50);
    }

    /** Leaves the unused IDs from 3,001 to 3,999 to a disk read that does not complete. */
    private void stallLookupsOfUnusedIds() {
        LongStream.range(4_000, 7_000).forEach(id -> fixture.publishOutcome(id, Fingerprints.CANCEL_ALL));
        fixture.runCycles(500);
        fixture.areDiskLookupsStalled = true;
        fixture.sendCancel(7_000, 1);
    }

    private void completeLookupsAfter(int durationMs) {
        fixture.runCycles(durationMs);
        fixture.areDiskLookupsStalled = false;
        fixture.runCycles(10);
    }

    private void sendRequest(String action, long clientOrderId, long targetId) {
        switch (action) {
            case "CANCEL" -> fixture.sendCancel(clientOrderId, targetId);
            case "REPLACE" -> fixture.sendReplace(clientOrderId, targetId);
            default -> fixture.sendOrder(clientOrderId);
        }
    }

    private List<String> listAnswers() {
        return fixture.receivedEvents.stream()
                .map(event -> event.type + " " + event.clientOrderId + " #" + event.sequence)
                .toList();
    }
}
