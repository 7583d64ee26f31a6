package com.rakestone.fixvenue;

import static com.rakestone.fixvenue.ScriptedVenue.CLOSED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@link AcceptorPair} compares every answer. The assertions here show that a script reaches the case that it names. */
class AcceptorEquivalenceTest {
    private static final String LOGON_FIELDS = "98=0|108=1|";
    private static final int STEPS_PER_SEED = 1500;
    private static final List<String> ALL_SWITCHES = List.of(
            "background_orders_per_second=5",
            "partial_fill_probability=0.3",
            "fill_before_accept_probability=0.3",
            "price_improvement_probability=0.3",
            "reject_probability=0.05",
            "unsolicited_cancel_probability=0.1",
            "bust_probability=0.2",
            "max_requests_per_second=15",
            "cancel_on_disconnect=true");

    private AcceptorPair venues;

    @AfterEach
    void compareLedgers() {
        try {
            assertThat(venues.compareLedgers()).isNotEmpty();
        } finally {
            venues.close();
        }
    }

    @Test
    void requestBeyondAGapWaitsForTheResendAndTradesOnce() throws Exception {
        logOn();

        assertThat(sendMessage("D", 4, formatOrder(3))).contains("35=2|", "|7=2|16=0|");
        assertThat(sendMessage("D", 5, formatOrder(4))).isEmpty();
        assertThat(sendMessage("D", 2, formatDuplicateFlag() + formatOrder(1))).contains("37=1-1|");
        assertThat(sendMessage("4", 3, formatDuplicateFlag() + "36=4|123=Y|")).contains("37=1-3|", "37=1-4|");
        assertThat(sendMessage("D", 4, formatDuplicateFlag() + formatOrder(3))).isEmpty();
        assertThat(sendMessage("D", 4, formatOrder(3))).contains("35=5|", "too low, expecting 6", CLOSED);
        assertThat(venues.compareLedgers())
                .filteredOn(row -> row.startsWith("[NEW"))
                .hasSize(3);
    }

    @Test
    void resendRepeatsReportsAndFillsTheGapsOfSessionMessages() throws Exception {
        logOn();
        sendMessage("D", 2, formatOrder(1));
        sendMessage("1", 3, "112=A|");
        String sendingTime = venues.formatTime(0);
        venues.closeConnection(1);
        venues.advanceTime(700);

        assertThat(sendMessage("A", 4, LOGON_FIELDS)).contains("35=A|34=4|");
        assertThat(sendMessage("2", 5, "7=1|16=0|"))
                .containsSubsequence("35=4|34=1|", "36=2|", "35=8|34=2|43=Y|", "122=" + sendingTime, "34=3|", "36=5|");
    }

    @Test
    void silentPeerKeepsItsLogonUntilTheHeartbeatTimeout() throws Exception {
        logOn();

        assertThat(venues.advanceTime(1000).get(1)).contains("35=0|");
        assertThat(venues.advanceTime(1000).get(1)).contains("35=1|", "112=TEST|");
        String secondLogon = venues.frameMessage(venues.formatHeader(1, "A", 2) + LOGON_FIELDS);
        assertThat(venues.sendText(2, secondLogon)).isEqualTo(CLOSED);
        assertThat(venues.advanceTime(1000).get(1)).isEqualTo(CLOSED);
        assertThat(venues.sendText(2, secondLogon)).contains("35=A|34=4|");
    }

    @Test
    void resetAndLogoutAreAnswered() throws Exception {
        logOn();
        sendMessage("D", 2, formatOrder(1));

        assertThat(sendMessage("5", 3, "")).contains("35=5|34=3|", CLOSED);
        assertThat(sendMessage("A", 1, LOGON_FIELDS + "141=Y|")).contains("35=A|34=1|", "141=Y|");
        assertThat(sendMessage("4", 9, "36=20|")).isEmpty();
        assertThat(sendMessage("4", 9, "36=10|")).contains("35=3|", "371=36|");
        assertThat(sendMessage("1", 20, "112=A|")).contains("112=A|");
    }

    @Test
    void garbledMessageIsIgnoredAndRequestedAgain() throws Exception {
        logOn();
        String fields = venues.formatHeader(1, "D", 2) + formatOrder(1);

        assertThat(venues.sendText(1, venues.frameMessage(fields).replace("38=10", "38=11")))
                .isEmpty();
        assertThat(venues.sendText(1, AcceptorPair.frameMessage("FIX.4.4", fields.length() - 9, fields)))
                .isEmpty();
        assertThat(venues.sendText(1, "noise 8=FIX.4.4\u00019=x")).isEmpty();
        assertThat(venues.sendText(1, AcceptorPair.frameMessage("FIX.4.4", fields.length() + 9, fields)))
                .isEmpty();
        assertThat(sendMessage("0", 3, "")).isEmpty();
        assertThat(sendMessage("0", 4, "")).contains("35=2|", "|7=2|");
    }

    @Test
    void wrongHeaderEndsTheLogon() throws Exception {
        logOn();
        String oldHeader = venues.formatHeader(1, "0", 2).replace(venues.formatTime(0), venues.formatTime(-121_000));
        assertThat(venues.sendText(1, venues.frameMessage(oldHeader))).contains("373=10|", "35=5|");
        assertThat(venues.advanceTime(2000).get(1)).isEqualTo(CLOSED);

        sendMessage("A", 3, LOGON_FIELDS);
        assertThat(venues.sendText(1, venues.frameMessage(venues.formatHeader(2, "0", 4))))
                .contains("373=9|", "35=5|");
        String fields = venues.formatHeader(1, "0", 5);
        assertThat(venues.sendText(1, AcceptorPair.frameMessage("FIX.4.2", fields.length(), fields)))
                .contains("Incorrect BeginString", CLOSED);
    }

    @Test
    void messageWithoutAValidNumberIsNotProcessed() throws Exception {
        logOn();
        String fields = venues.formatHeader(1, "D", 2) + formatOrder(1);

        assertThat(venues.sendText(1, venues.frameMessage(fields.replace("34=2", "34=X"))))
                .isEmpty();
        assertThat(venues.sendText(1, venues.frameMessage(fields.replace("34=2|", ""))))
                .contains("without MsgSeqNum", CLOSED);
    }

    @Test
    void duplicateNeedsAnEarlierOrigSendingTime() throws Exception {
        logOn();

        assertThat(sendMessage("D", 2, "43=Y|" + formatOrder(1))).contains("35=3|", "371=122|", "373=1|");
        assertThat(sendMessage("D", 3, "43=Y|122=" + venues.formatTime(1) + "|" + formatOrder(1)))
                .contains("373=10|", "35=5|");
    }

    @Test
    void requestsOfOneReadPrecedeTheAnswerToALaterSessionMessage() throws Exception {
        logOn();
        int endSequence = 2 + 2 * RequestBatch.CAPACITY + 5;
        StringBuilder text = new StringBuilder();
        for (int sequence = 2; sequence < endSequence; sequence++) {
            text.append(venues.frameMessage(venues.formatHeader(1, "D", sequence) + formatOrder(sequence)));
        }
        text.append(venues.frameMessage(venues.formatHeader(1, "5", endSequence)));

        assertThat(venues.sendText(1, text.toString()))
                .containsSubsequence("37=1-" + (endSequence - 1) + "|", "35=5|34=" + endSequence + "|", CLOSED);
    }

    @Test
    void delayedReportFollowsALaterHeartbeat() throws Exception {
        venues = new AcceptorPair("4.4", List.of("report_latency_us=5000"));
        sendMessage("A", 1, LOGON_FIELDS);

        assertThat(sendMessage("D", 2, formatOrder(1))).isEmpty();
        assertThat(sendMessage("1", 3, "112=A|")).contains("35=0|34=2|");
        assertThat(venues.advanceTime(4).get(1)).isEmpty();
        assertThat(venues.advanceTime(1).get(1)).contains("35=8|34=3|");
    }

    /** {@code -Dequivalence.seeds=N} runs more. */
    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("equivalence.seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void randomSessionsGetTheSameAnswers(int seed) throws Exception {
        venues = new AcceptorPair(seed % 2 == 0 ? "4.2" : "4.4", seed % 4 < 2 ? ALL_SWITCHES : List.of());
        Random random = new Random(seed);
        List<RandomFixPeer> peers = List.of(new RandomFixPeer(venues, random, 1), new RandomFixPeer(venues, random, 2));

        for (int step = 0; step < STEPS_PER_SEED; step++) {
            peers.get(random.nextInt(peers.size())).runStep();
        }

        assertThat(venues.getTranscript()
                        .lines()
                        .filter(line -> line.startsWith("<"))
                        .toList()
                        .toString())
                .contains("35=2|", "35=3|", "35=4|", "35=5|", "35=9|", "35=j|", "|31=", "150=4|", "43=Y|");
    }

    private void logOn() throws Exception {
        venues = new AcceptorPair("4.4", List.of());
        assertThat(sendMessage("A", 1, LOGON_FIELDS)).contains("35=A|34=1|");
    }

    private String sendMessage(String type, int sequence, String fields) throws Exception {
        return venues.sendText(1, venues.frameMessage(venues.formatHeader(1, type, sequence) + fields));
    }

    private String formatDuplicateFlag() {
        return "43=Y|122=" + venues.formatTime(0) + "|";
    }

    private String formatOrder(long id) {
        return "11=%s|1=ACCOUNT1|55=ACME.N|54=1|38=10|40=2|44=99.5|60=%s|"
                .formatted(FixInitiator.formatId(id), venues.formatTime(0));
    }
}
