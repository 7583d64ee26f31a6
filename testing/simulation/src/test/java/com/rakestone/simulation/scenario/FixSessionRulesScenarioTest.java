package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.Role;
import com.rakestone.transport.Principal;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The session-level rules of a FIX acceptor, in the order of the specification's test cases. */
class FixSessionRulesScenarioTest extends FixClientScenario {
    @Test
    void logonWithAHighNumberIsAcceptedAndTheGapRequested() {
        startFixCluster();
        peer.nextNumber = 5;
        assertThat(logOn(primary, "108=30")).containsEntry(34, "1");
        peer.expect("2", "7=1|16=0");
        peer.send("4", 1, "43=Y|123=Y|36=6");
        expectIdleSession();
    }

    @Test
    void unauthenticatedConnectionIsClosedWithoutUsingANumber() {
        startFixCluster();
        String otherKey =
                cluster.deriveCredential(new Principal(Role.STRATEGY, 1, 1)).format();
        String observerKey = cluster.deriveCredential(new Principal(Role.OBSERVER, FIX_STRATEGY_ID, 1))
                .format();
        List<UnaryOperator<String>> changes = List.of(
                body -> body.replace("49=OMS", "49=OTHER"),
                body -> body.replace("56=RAKESTONE", "56=OTHER"),
                body -> body.replace("35=A", "35=0"),
                body -> body.replace("554=", "555="),
                body -> body.replace(peer.getPassword(), otherKey),
                body -> body.replace(peer.getPassword(), observerKey),
                body -> body.replace(peer.getPassword(), otherKey.replace("STRATEGY:1", "STRATEGY:3")),
                body -> body + "58=" + "x".repeat(5000) + "|");
        for (UnaryOperator<String> change : changes) {
            peer.connect(0);
            peer.sendText(
                    peer.frameBody(change.apply(peer.formatBody("A", 1, "98=0|108=30|554=" + peer.getPassword()))));
            peer.expectDisconnect();
        }
        for (String text : List.of("GET / HTTP/1.1\r\n\r\n", "8=FIX.4.4|9=5|35=A|10=000|", "8=FIX.4.4|9=")) {
            peer.connect(0);
            peer.sendText(text);
            peer.expectDisconnect();
        }

        assertThat(logOn(primary, "108=30")).containsEntry(34, "1");
    }

    @Test
    void invalidLogonGetsALogout() {
        startFixCluster();
        for (String fields : List.of("108=0", "108=x", "383=4096")) {
            sendLogon(primary, fields);
            assertThat(peer.expect("5", "").get(58)).contains("108");
        }
    }

    @Test
    void secondConnectionIsRefusedAndAnotherReplicasSupersedes() {
        startSession();
        FixPeer first = peer;
        peer = new FixPeer(cluster, FIX_STRATEGY_ID);
        peer.nextNumber = 2;
        sendLogon(primary, "108=30");
        peer.expectDisconnect();
        first.send("1", "112=A");
        first.expect("0", "34=2|112=A");

        assertThat(logOn(standbyA, "108=30")).containsEntry(34, "3");
        first.expectDisconnect();
    }

    @Test
    void highNumberIsRequestedAndTradesOnce() {
        startSession();
        peer.send("D", 3, "11=B|" + RESTING);
        peer.expect("2", "7=2|16=0");
        peer.send("0", 4, "");
        peer.send("4", 2, "43=Y|123=Y|36=3");
        peer.expect("2", "7=3|16=0");
        peer.send("D", 3, "43=Y|122=" + peer.formatTime(0) + "|11=B|" + RESTING);
        peer.send("D", 3, "43=Y|122=" + peer.formatTime(0) + "|11=B|" + RESTING);
        peer.send("4", 4, "43=Y|123=Y|36=5");
        peer.expect("8", "150=A|11=B");
        peer.expect("8", "150=0|11=B");
        peer.nextNumber = 5;
        expectIdleSession();
    }

    @Test
    void lowNumberEndsTheSessionAndTheNextLogon() {
        startSession();
        placeOrder("A", RESTING);
        peer.send("D", 2, "11=B|" + RESTING);
        peer.expect("5", "58=MsgSeqNum too low, expecting 3 but received 2");
        peer.expectDisconnect();
        peer.nextNumber = 2;
        sendLogon(standbyA, "108=30");
        peer.expect("5", "34=5|58=MsgSeqNum too low, expecting 3 but received 2");
        assertThat(venue.listRows(LedgerRowType.NEW)).hasSize(1);
    }

    @Test
    void garbledMessagesAreIgnored() {
        startSession();
        String valid = peer.frameBody(peer.formatBody("D", 2, "11=A|" + RESTING));
        peer.sendText(valid.replace("38=10", "38=20"));
        peer.sendText(valid.replaceFirst("9=\\d+", "9=20"));
        peer.sendText(valid.replaceFirst("9=\\d+", "9=150"));
        peer.sendText("noise");
        peer.sendText(peer.frameBody("34=2|" + peer.formatBody("0", 2, "")));
        peer.sendText(peer.frameBody(peer.formatBody("0", 2, "x=1")));
        peer.sendText(peer.frameBody(peer.formatBody("0", 2, "0=1")));
        peer.sendText(peer.frameBody(""));
        expectIdleSession();

        peer.sendText(valid.replace("38=10", "38=20").repeat(100));
        assertThat(peer.expect("5", "").get(58)).contains("garbled");
        assertThat(venue.listRows(LedgerRowType.NEW)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            49=OMS;       49=OTHER;                           371=49|373=9
            56=RAKESTONE; 56=OTHER;                           371=56|373=9
            52=2030;      52=2029;                            371=52|373=10
            49=OMS;       49=OMS|43=Y|122=20310101-00:00:00;  371=122|373=10
            """)
    void headerProblemGetsARejectAndALogout(String field, String replacement, String expectedFields) {
        startSession();
        peer.sendText(peer.frameBody(peer.formatBody("D", 2, "11=A|" + RESTING).replace(field, replacement)));
        peer.expect("3", "45=2|372=D|" + expectedFields);
        peer.expect("5", "");
        peer.expectDisconnect();
    }

    @Test
    void wrongBeginStringMissingNumberOrHugeBodyGetsALogout() {
        startFixCluster();
        List<UnaryOperator<String>> changes = List.of(
                body -> peer.frameBody(body).replace("FIX.4.4", "FIX.4.2"),
                body -> peer.frameBody(body.replaceFirst("34=\\d+\\|", "")),
                body -> peer.frameBody(body + "58=" + "x".repeat(200_000) + "|"));
        for (UnaryOperator<String> change : changes) {
            logOn(primary, "108=30");
            peer.sendText(change.apply(peer.formatBody("0", peer.nextNumber, "")));
            assertThat(peer.expect("5", "").get(58)).containsPattern("BeginString|MsgSeqNum|BodyLength");
            peer.expectDisconnect();
        }
    }

    @Test
    void invalidMessageIsRejectedAndConsumesItsNumber() {
        startSession();
        List<List<String>> cases = List.of(
                List.of("D", RESTING, "371=11|373=1"),
                List.of("D", "11=A|55=AAA|54=1|38=10|44=1", "371=40|373=1"),
                List.of("0", "999=x", "371=999|373=0"),
                List.of("0", "55=AAA", "371=55|373=2"),
                List.of("D", "11=A|97=N|" + RESTING, "371=97|373=14"),
                List.of("D", "11=A|354=1|355=||21=1|21=1|" + RESTING, "371=21|373=13"),
                List.of("D", "11=A|453=1|447=D|448=X|" + RESTING, "371=447|373=15"),
                List.of("D", "11=A|453=2|448=X|" + RESTING, "371=453|373=16"),
                List.of("D", "11=A|" + RESTING + "|453=1|448=X|802=2|523=Y", "371=802|373=16"),
                List.of("D", "11=A|58=|" + RESTING, "371=58|373=4"),
                List.of("D", "11=A|" + RESTING.replace("54=1", "54=Z"), "371=54|373=5"),
                List.of("D", "11=" + "A".repeat(65) + "|" + RESTING, "371=11|373=5"),
                List.of("D", "11=A|" + RESTING.replace("38=10", "38=ten"), "371=38|373=6"),
                List.of("D", "11=A|38=1000|" + RESTING, "371=38|373=13"),
                List.of("D", "43=Y|11=A|" + RESTING, "371=122|373=1"),
                List.of("1", "", "371=112|373=1"),
                List.of("2", "7=5|16=2", "371=7|373=5"),
                List.of("*", "", "373=11"));
        for (List<String> rejected : cases) {
            peer.send(rejected.get(0), rejected.get(1));
            peer.expect("3", "45=" + (peer.nextNumber - 1) + "|" + rejected.get(2));
        }
        peer.send("AF", "584=A|585=7");
        peer.expect("j", "372=AF|380=3");
        peer.send("D", "11=A|55=AAA|54=1|38=10|40=2");
        peer.expect("j", "372=D|379=A|380=5");
        peer.send("3", "45=1");
        placeOrder("A", "9999=unknown|354=3|355=a|b|453=2|448=X|802=1|523=Y|9998=z|448=Z|452=3|" + RESTING);
    }

    @Test
    void undefinedTagsAreIgnoredIfConfigured() {
        fixSettings.add("ignore_undefined_tags=true");
        startSession();
        placeOrder("A", "1028=Y|453=1|448=X|2376=1|452=3|150=0|" + RESTING);
    }

    @Test
    void bothEndsRequestAResendAtOnce() {
        startSession();
        placeOrder("A", RESTING);
        peer.send("0", 4, "");
        peer.expect("2", "7=3|16=0");

        peer.send("2", 5, "7=2|16=0");

        peer.expect("8", "34=2|43=Y");
        peer.expect("8", "34=3|43=Y");
        peer.expect("4", "34=4|36=5");
        peer.send("4", 3, "43=Y|123=Y|36=6");
        peer.nextNumber = 6;
        expectIdleSession();
    }

    @Test
    void silenceBringsAHeartbeatATestRequestAndALogout() {
        startFixCluster();
        logOn(primary, "108=1");
        long startTimeNs = cluster.getTimeNs();
        peer.expect("0", "112=");
        assertThat(Duration.ofNanos(cluster.getTimeNs() - startTimeNs).toMillis())
                .isBetween(950L, 1050L);
        peer.send("0", "112=" + peer.expect("1", "").get(112));
        peer.expect("0", "");
        peer.expect("1", "");
        peer.expect("0", "");
        assertThat(peer.expect("5", "").get(58)).contains("TestRequest");
        peer.expectDisconnect();
    }

    @Test
    void resendRepeatsReportsAndRejectsAndFillsTheOtherNumbers() {
        startSession();
        expectIdleSession();
        peer.send("D", "11=A|" + RESTING);
        Map<Integer, String> ack = peer.expect("8", "34=3");
        peer.expect("8", "34=4");
        peer.send("1", "");
        peer.expect("3", "34=5");
        expectIdleSession();
        cluster.runFor(Duration.ofSeconds(1));

        peer.send("2", peer.nextNumber + 1, "7=1|16=0");

        peer.expect("4", "34=1|43=Y|123=Y|36=3");
        assertThat(peer.expect("8", "34=3|43=Y|17=" + ack.get(17)).get(122)).isLessThanOrEqualTo(ack.get(52));
        peer.expect("8", "34=4|43=Y");
        peer.expect("3", "34=5|43=Y");
        peer.expect("4", "34=6|36=7");
        peer.expect("2", "34=7|7=" + peer.nextNumber);
    }

    @Test
    void sequenceResetOnlyRaisesTheNumber() {
        startSession();
        peer.send("4", 2, "123=Y|36=2");
        peer.expect("3", "371=36|373=5");
        peer.send("4", 9, "123=Y|36=20");
        peer.expect("2", "7=3");
        peer.send("4", 1, "43=Y|123=Y|36=30");
        peer.send("4", 0, "36=10");
        peer.send("4", 50, "36=10");
        peer.send("4", 10, "36=9");
        peer.expect("3", "45=10|371=36|373=5");
        peer.nextNumber = 10;
        expectIdleSession();
        peer.send("4", 1, "123=Y|36=30");
        assertThat(peer.expect("5", "").get(58)).contains("too low");
    }

    @Test
    void logoutIsAnsweredAfterTheOutcomesAndKeepsTheNumbers() {
        startSession();
        peer.send("D", "11=A|" + RESTING.replace("AAA", "UNKNOWN"));
        peer.send("5", "");
        peer.expect("8", "34=2");
        peer.expect("5", "34=3|58=");
        peer.expectDisconnect();

        assertThat(logOn(standbyB, "108=30")).containsEntry(34, "4");
        expectIdleSession();
    }

    @ParameterizedTest
    @CsvSource({"false, 5", "true, A"})
    void resetAfterAnOrderNeedsItsSetting(boolean isAllowed, String expectedType) {
        fixSettings.add("allow_sequence_reset=" + isAllowed);
        startSession();
        placeOrder("A", RESTING);
        peer.nextNumber = 1;
        sendLogon(standbyA, "108=30|141=Y");
        peer.expect(expectedType, isAllowed ? "34=1|141=Y" : "34=4");
        if (isAllowed) {
            peer.send("D", "11=A|" + RESTING);
            peer.expect("8", "34=2|103=6");
        }
    }
}
