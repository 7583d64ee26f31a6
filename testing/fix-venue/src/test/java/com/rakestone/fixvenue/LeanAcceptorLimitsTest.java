package com.rakestone.fixvenue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LeanAcceptorLimitsTest {
    /** Their reports exceed both the socket's buffer and the store. */
    private static final int ORDER_COUNT = 10_000;

    private static final Pattern REPORT_SEQUENCE = Pattern.compile("\\|35=8\\|34=(\\d+)\\|");

    private AcceptorPair pair;
    private ScriptedVenue venue;
    private int nextSequence = 1;

    @BeforeEach
    void logOn() throws Exception {
        pair = new AcceptorPair("4.4", List.of());
        venue = pair.getLeanVenue();
        venue.openConnection(1);
        sendMessage("A", "98=0|108=1|");
        assertThat(readOutput()).contains("35=A|");
    }

    @AfterEach
    void restoreClock() {
        pair.close();
    }

    @Test
    void peerThatDoesNotReadBlocksNoRequestAndLosesNoReport() throws Exception {
        sendOrders();

        assertThat(venue.readLedger()).hasSize(1 + 2 * ORDER_COUNT);
        assertThat(listReportSequences(readOutput()))
                .isEqualTo(IntStream.range(2, 2 + ORDER_COUNT).boxed().toList());
    }

    @Test
    void overwrittenReportGetsNoGapFill() throws Exception {
        sendOrders();
        readOutput();

        sendMessage("2", "7=" + ORDER_COUNT + "|16=0|");
        assertThat(listReportSequences(readOutput())).containsExactly(ORDER_COUNT, ORDER_COUNT + 1);
        sendMessage("2", "7=2|16=0|");
        assertThat(readOutput()).isEmpty();
    }

    @Test
    void oversizedMessageEndsTheConnection() throws Exception {
        sendMessage("1", "112=" + "X".repeat(MessageFramer.MAX_MESSAGE_LENGTH - 100) + "|");
        assertThat(readOutput()).contains("35=0|").doesNotContain(ScriptedVenue.CLOSED);

        sendMessage("1", "112=" + "X".repeat(MessageFramer.MAX_MESSAGE_LENGTH) + "|");
        assertThat(readOutput()).isEqualTo(ScriptedVenue.CLOSED);
    }

    private void sendOrders() throws Exception {
        for (int id = 1; id <= ORDER_COUNT; id++) {
            sendMessage(
                    "D",
                    "11=" + FixInitiator.formatId(id) + "|1=A|55=ACME.N|54=1|38=10|40=2|44=99|60=" + pair.formatTime(0)
                            + "|");
        }
    }

    private void sendMessage(String type, String fields) throws Exception {
        venue.sendText(1, pair.frameMessage(pair.formatHeader(1, type, nextSequence++) + fields));
        venue.runUntilIdle();
    }

    private String readOutput() throws Exception {
        StringBuilder output = new StringBuilder();
        int previousLength;
        do {
            previousLength = output.length();
            output.append(venue.collectOutput().getOrDefault(1, ""));
        } while (output.length() > previousLength);
        return output.toString();
    }

    private static List<Integer> listReportSequences(String output) {
        return REPORT_SEQUENCE
                .matcher(output)
                .results()
                .map(match -> Integer.valueOf(match.group(1)))
                .toList();
    }
}
