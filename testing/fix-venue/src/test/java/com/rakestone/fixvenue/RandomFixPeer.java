package com.rakestone.fixvenue;

import com.rakestone.protocol.FixOrderId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One session's peer, which sends random valid and invalid messages, and follows the venue's numbers only roughly. */
final class RandomFixPeer {
    private static final Pattern EXPECTED_SEQUENCE = Pattern.compile("(?:\\|7=|expecting )(\\d+)");
    private static final List<String> ODD_VALUES = List.of(
            "",
            "0",
            "-1",
            "+1",
            "1.",
            ".5",
            "1.2.3",
            "007",
            "1e3",
            "99.00001",
            "100.00000",
            "99999999999999999999",
            "999999999999999",
            "X",
            "Y",
            "N",
            "9",
            "6 G",
            "a b",
            "\u00e9",
            "\u007f",
            "A_SYMBOL_OF_25_CHARACTERS",
            "ZZZZZZZZZZZZZZZZZZZ",
            "20300101-00:00:00",
            "20300101-00:00:00.123456",
            "20300101-00:00:00.123456789",
            "20300230-00:00:00.000",
            "20300101-24:00:00.000",
            "20300101-00:00:00,000");
    private static final List<String> ODD_FIELDS = List.of(
            "18=6",
            "18=6 G",
            "7001=TAG",
            "7001=A_TAG_THAT_IS_LONGER_THAN_ITS_LIMIT",
            "7002=X",
            "7002=X|7002=Y",
            "4999=X",
            "150=0",
            "369=1",
            "97=Y",
            "43=N",
            "58=a=b",
            "354=3|355=a|b",
            "355=a",
            "100=XNYS",
            "15=USD",
            "78=1|79=A|80=1",
            "78=2|79=A",
            "110=1",
            "x=1",
            "=1",
            "0=1",
            "55=ACME.N",
            "34=1",
            "10=000");

    private final AcceptorPair venues;
    private final Random random;
    private final int sessionId;
    private int nextSequence = 1;
    private long nextOrderId = 1;

    RandomFixPeer(AcceptorPair venues, Random random, int sessionId) {
        this.venues = venues;
        this.random = random;
        this.sessionId = sessionId;
    }

    void runStep() throws Exception {
        int choice = random.nextInt(100);
        if (!venues.isConnected(sessionId)) {
            sendFields(choice < 95 ? createLogon() : createRequest());
        } else if (choice < 1) {
            venues.closeConnection(sessionId);
        } else if (choice < 2) {
            venues.sendText(0, venues.frameMessage(venues.formatHeader(sessionId, "A", 1) + "98=0|108=1|141=Y|"));
        } else if (choice < 10) {
            venues.advanceTime(pickValue(1, 11, 11, 500, 1000, 1000));
        } else if (choice < 14) {
            sendBurst();
        } else {
            sendFields(choice < 78 ? createRequest() : createOtherMessage());
        }
    }

    /** The lean acceptor processes the valid requests of one read in batches. */
    private void sendBurst() throws Exception {
        StringBuilder text = new StringBuilder();
        for (int count = random.nextInt(2 * RequestBatch.CAPACITY); count >= 0; count--) {
            String fields = random.nextInt(20) == 0 ? createOtherMessage() : createRequest();
            text.append(venues.frameMessage(fields));
        }
        followAnswer(venues.sendText(sessionId, text.toString()));
    }

    private String createLogon() {
        boolean resets = random.nextInt(4) == 0;
        nextSequence = resets ? 1 : nextSequence;
        return createHeader("A") + "98=0|108=" + pickValue(1, 1, 2, 30, 0) + "|" + (resets ? "141=Y|" : "");
    }

    private String createRequest() {
        String type = pickValue("D", "D", "D", "F", "G", "G");
        String targetId = formatId(1, nextOrderId - 1 - random.nextInt(4) + random.nextInt(2));
        String id = formatId(type.equals("F") ? pickValue(0, 1) : 1, nextOrderId);
        nextOrderId += random.nextInt(30) == 0 ? 0 : 1;
        String fields = "11=%s|1=ACCOUNT%d|55=%s|54=%s|38=%d|60=%s|"
                .formatted(
                        id,
                        random.nextInt(2),
                        pickValue("ACME.N", "ACME.N", "A_SYMBOL_OF_24_CHARACTER", "UNLISTED"),
                        pickValue("1", "1", "2", "5"),
                        1 + random.nextInt(200),
                        venues.formatTime(0));
        String terms = "21=1|40=2|44=%s|%s"
                .formatted(
                        pickValue("100", "99.99", "100.01", "99.5", "99.5", "99.5", "100.50", "99.9975", "200"),
                        pickValue("", "59=0|", "59=0|", "59=3|", "59=4|"));
        return createHeader(type)
                + fields
                + (type.equals("D") ? "" : "41=" + targetId + "|")
                + (type.equals("F") ? "" : terms);
    }

    private String createOtherMessage() {
        return switch (random.nextInt(20)) {
            case 0, 1 -> createHeader("0");
            case 2, 3 -> createHeader("1") + "112=T" + nextSequence + "|";
            case 4, 5, 6 ->
                createHeader("2") + "7=" + random.nextInt(60) + "|16=" + pickValue(0, 0, random.nextInt(60)) + "|";
            case 7 -> createHeader("3") + "45=1|";
            case 8, 9, 10, 11, 12 -> {
                String header = createHeader("4");
                int newSequence = Math.max(1, nextSequence + pickValue(0, 0, 0, 2, -3));
                nextSequence = Math.max(nextSequence, newSequence);
                yield header + "36=" + newSequence + "|" + pickValue("123=Y|", "123=Y|", "123=N|", "");
            }
            case 13 -> createHeader("5");
            case 14 -> createLogon();
            case 15 -> createHeader(pickValue("V", "ZZ", "B")) + "148=News|";
            case 16 -> createHeader("j") + "372=8|380=0|";
            default -> createHeader("H") + "11=" + formatId(1, nextOrderId - random.nextInt(9)) + "|55=ACME.N|54=1|";
        };
    }

    private String createHeader(String type) {
        String origTime = "43=Y|122=" + venues.formatTime(pickValue(0, 0, -5, -5, -5, 1)) + "|";
        int variant = random.nextInt(60);
        // The README lists a Logon with PossDupFlag as a difference.
        return switch (!type.equals("A") || variant < 3 ? variant : -1) {
            case 0, 1 -> {
                nextSequence += 1 + random.nextInt(2);
                yield venues.formatHeader(sessionId, type, nextSequence++);
            }
            case 2 -> venues.formatHeader(sessionId, type, Math.max(1, nextSequence - 1));
            case 3, 4 -> venues.formatHeader(sessionId, type, Math.max(1, nextSequence - 2)) + origTime;
            case 5, 6 -> venues.formatHeader(sessionId, type, nextSequence++) + origTime;
            default -> venues.formatHeader(sessionId, type, nextSequence++);
        };
    }

    private void sendFields(String validFields) throws Exception {
        boolean isConnected = venues.isConnected(sessionId);
        String text =
                venues.frameMessage(random.nextInt(5) == 0 ? corruptFields(validFields, isConnected) : validFields);
        if (isConnected && random.nextInt(50) == 0) {
            text = text.replaceFirst("49=F", "49=G");
        }
        int splitIndex = random.nextInt(4) == 0 ? 1 + random.nextInt(text.length() - 1) : 0;
        if (splitIndex > 0) {
            venues.sendText(sessionId, text.substring(0, splitIndex));
        }
        followAnswer(venues.sendText(sessionId, text.substring(splitIndex)));
    }

    private void followAnswer(String answer) {
        Matcher expected = EXPECTED_SEQUENCE.matcher(answer);
        if (expected.find()) {
            nextSequence = Integer.parseInt(expected.group(1));
        }
    }

    /** Leaves out the cases that the README lists as differences. */
    private String corruptFields(String validFields, boolean isConnected) {
        List<String> fields = new ArrayList<>(List.of(validFields.split("\\|")));
        int index = 1 + random.nextInt(fields.size() - 1);
        String tag = fields.get(index).substring(0, fields.get(index).indexOf('='));
        if (tag.equals("34") || tag.equals("7") || (!isConnected && tag.equals("108"))) {
            return validFields;
        }
        switch (random.nextInt(8)) {
            case 0, 1 -> fields.remove(index);
            case 2, 3, 4 -> fields.set(index, tag + "=" + ODD_VALUES.get(random.nextInt(ODD_VALUES.size())));
            case 5 -> Collections.swap(fields, index, isConnected ? random.nextInt(fields.size()) : index);
            default ->
                fields.add(
                        isConnected ? pickValue(index, fields.size()) : fields.size(),
                        ODD_FIELDS.get(random.nextInt(isConnected ? ODD_FIELDS.size() : 8)));
        }
        return String.join("|", fields) + "|";
    }

    private static String formatId(int strategyId, long clientOrderId) {
        return FixOrderId.format(FixInitiator.TRADING_DAY, strategyId, clientOrderId);
    }

    @SafeVarargs
    private <T> T pickValue(T... values) {
        return values[random.nextInt(values.length)];
    }
}
