package com.rakestone.warmup;

import com.rakestone.config.SessionConfiguration;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.transport.Listener;
import com.rakestone.transport.Socket;
import com.rakestone.transport.TransportContext;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * The least FIX acceptor that lets the warm-up trade through takeovers, since QuickFIX/J is not on a gateway's class
 * path. It has one session and no book, and trusts its input.
 */
final class WarmUpFixVenue implements AutoCloseable {
    private static final String SEPARATOR = "\u0001";
    private static final String TRAILER_START = SEPARATOR + "10=";
    private static final int TRAILER_LENGTH = "|10=000|".length();
    private static final int STORED_MESSAGE_COUNT = 16_384;
    private static final int ORDERS_PER_FILL = 10;

    private record Message(String type, String fields) {}

    /** What the current connection loses, so that the next primary has to resend it or request it. */
    private enum Loss {
        NONE,
        INPUT,
        OUTPUT
    }

    private final TransportContext transport;
    private final Listener listener;
    private final String compIds;
    private final Message[] sentMessages = new Message[STORED_MESSAGE_COUNT];
    private final Set<String> openOrderIds = new HashSet<>();
    private final Map<String, String> request = new HashMap<>();
    private final ByteBuffer receiveBuffer = ByteBuffer.allocate(64 * 1024);
    private final StringBuilder input = new StringBuilder();
    private final StringBuilder output = new StringBuilder();
    private @Nullable Socket socket;
    private Loss loss = Loss.NONE;
    private int stallCount;
    private int nextInboundNumber = 1;
    private int nextOutboundNumber = 1;

    WarmUpFixVenue(VenueConfiguration venue, SessionConfiguration session, TransportContext transport) {
        this.transport = transport;
        listener = transport.network().listen(venue.address().toSocketAddress(), transport.poller());
        compIds = "49=" + venue.getFix().targetCompId() + "|56="
                + session.getFix().senderCompId() + "|";
    }

    void runDutyCycle() {
        Socket accepted = listener.accept();
        if (accepted != null) {
            disconnect();
            accepted.attach(transport.poller());
            socket = accepted;
        }
        try {
            if (socket != null) {
                exchangeMessages(socket);
            }
        } catch (IOException closed) {
            disconnect();
        }
    }

    /** Until the next connection, discards the requests or the reports, in turn. */
    void stallConnection() {
        loss = stallCount++ % 2 == 0 ? Loss.INPUT : Loss.OUTPUT;
    }

    @Override
    public void close() {
        CloseHelper.closeAll(socket, listener);
    }

    private void exchangeMessages(Socket current) throws IOException {
        if (current.isReadable()) {
            if (current.read(receiveBuffer.clear()) < 0) {
                throw new EOFException();
            }
            input.append(StandardCharsets.US_ASCII.decode(receiveBuffer.flip()));
        }
        if (loss == Loss.INPUT) {
            input.setLength(0);
        }
        int startIndex = 0;
        for (int index = input.indexOf(TRAILER_START);
                index >= 0 && index + TRAILER_LENGTH <= input.length();
                index = input.indexOf(TRAILER_START, startIndex)) {
            parseRequest(input.substring(startIndex, index));
            checkNumber();
            startIndex = index + TRAILER_LENGTH;
        }
        input.delete(0, startIndex);
        if (loss == Loss.OUTPUT) {
            output.setLength(0);
        } else if (!output.isEmpty()) {
            output.delete(0, current.write(StandardCharsets.US_ASCII.encode(output.toString())));
        }
    }

    private void parseRequest(String text) {
        request.clear();
        for (String field : text.split(SEPARATOR, -1)) {
            request.put(field.substring(0, field.indexOf('=')), field.substring(field.indexOf('=') + 1));
        }
    }

    private void checkNumber() {
        int number = Integer.parseInt(getValue("34"));
        if (getValue("35").equals("A")) {
            sendMessage("A", "98=0|108=1|");
            if (number > nextInboundNumber) {
                sendMessage("2", "7=" + nextInboundNumber + "|16=0|");
            }
        } else if (getValue("35").equals("2")) {
            resendMessages(Integer.parseInt(getValue("7")));
        }
        if (number == nextInboundNumber) {
            nextInboundNumber++;
            answerRequest();
        }
    }

    private void answerRequest() {
        String type = getValue("35");
        if (type.equals("1")) {
            sendMessage("0", "112=" + getValue("112") + "|");
        } else if (type.equals("D")) {
            sendReport("0", formatOpenState());
            if (nextInboundNumber % ORDERS_PER_FILL == 0) {
                sendReport(
                        "F",
                        formatOrderState('2', getValue("38"), "0") + "32=" + getValue("38") + "|31=" + getValue("44")
                                + "|");
            } else {
                openOrderIds.add(getValue("11"));
            }
        } else if (type.equals("F") || type.equals("G")) {
            amendOrder(type.equals("G"));
        }
    }

    private void amendOrder(boolean isReplace) {
        String previousId = "41=" + getValue("41") + "|";
        if (!openOrderIds.remove(getValue("41"))) {
            sendMessage("9", "11=" + getValue("11") + "|" + previousId + "434=" + (isReplace ? 2 : 1) + "|102=1|");
        } else if (isReplace) {
            openOrderIds.add(getValue("11"));
            sendReport("5", previousId + formatOpenState());
        } else {
            sendReport("4", previousId + formatOrderState('4', "0", "0") + "58=CANCELED|");
        }
    }

    private String formatOpenState() {
        return formatOrderState('0', "0", getValue("38")) + "38=" + getValue("38") + "|44=" + getValue("44") + "|";
    }

    /** A report without these fields takes the state machine's general path, so the JIT compiler would treat the usual one as cold. */
    private static String formatOrderState(char orderStatus, String cumulativeQuantity, String leavesQuantity) {
        return "39=" + orderStatus + "|14=" + cumulativeQuantity + "|151=" + leavesQuantity + "|6=0|";
    }

    private void sendReport(String executionType, String fields) {
        StringBuilder report =
                new StringBuilder("150=" + executionType + "|37=1|17=" + nextOutboundNumber + "|" + fields);
        for (String tag : List.of("11", "1", "55", "54", "60")) {
            report.append(tag).append('=').append(getValue(tag)).append('|');
        }
        sendMessage("8", report.toString());
    }

    private void sendMessage(String type, String fields) {
        sentMessages[nextOutboundNumber % STORED_MESSAGE_COUNT] = new Message(type, fields);
        appendMessage(type, nextOutboundNumber++, fields);
    }

    private void resendMessages(int firstNumber) {
        for (int number = firstNumber; number < nextOutboundNumber; number++) {
            Message message = sentMessages[number % STORED_MESSAGE_COUNT];
            boolean isReport = message.type().equals("8") || message.type().equals("9");
            appendMessage(
                    isReport ? message.type() : "4",
                    number,
                    "43=Y|" + (isReport ? message.fields() : "123=Y|36=" + (number + 1) + "|"));
        }
    }

    private void appendMessage(String type, int number, String fields) {
        String body = "35=" + type + "|34=" + number + "|" + compIds + fields;
        String message = ("8=FIX.4.4|9=" + body.length() + "|" + body).replace("|", SEPARATOR);
        String paddedChecksum =
                Integer.toString(1000 + message.chars().sum() % 256).substring(1);
        output.append(message).append("10=").append(paddedChecksum).append(SEPARATOR);
    }

    private String getValue(String tag) {
        return request.getOrDefault(tag, "");
    }

    private void disconnect() {
        CloseHelper.close(socket);
        socket = null;
        loss = Loss.NONE;
        input.setLength(0);
        output.setLength(0);
    }
}
