package com.rakestone.audit.reconcile;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.rakestone.audit.reconcile.VenueExecution.OrderKey;
import com.rakestone.config.InvalidInputException;
import com.rakestone.protocol.InboundMessage;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Finds the fills, trade cancels and trade corrections in the message logs of FIX 4.2 and 4.4 sessions. */
final class FixLogReader {
    private static final int CL_ORD_ID = 11;
    private static final int EXEC_ID = 17;
    private static final int EXEC_REF_ID = 19;
    private static final int EXEC_TRANS_TYPE = 20;
    private static final int LAST_PX = 31;
    private static final int LAST_QTY = 32;
    private static final int MSG_TYPE = 35;
    private static final int ACCOUNT = 1;
    private static final int SIDE = 54;
    private static final int SYMBOL = 55;
    private static final int TARGET_COMP_ID = 56;
    private static final int EXEC_TYPE = 150;

    private enum Kind {
        FILL,
        TRADE_CANCEL,
        TRADE_CORRECTION,
        OTHER
    }

    /** ExecIDs may restart daily, and the two sides of a trade may share one. */
    private record Key(String session, int tradingDay, boolean isBuy, long executionId) {}

    private final Set<List<Object>> seenMessages = new HashSet<>();
    private final Map<Key, Key> corrections = new HashMap<>();
    private final Consumer<VenueExecution> consumer;

    FixLogReader(Consumer<VenueExecution> consumer) {
        this.consumer = consumer;
    }

    void readLog(Path file) {
        long messageCount = 0;
        try (BufferedReader reader = Files.newBufferedReader(file, ISO_8859_1)) {
            long lineNumber = 0;
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                for (FixLogMessage message : FixLogMessage.parseLine(file, ++lineNumber, line)) {
                    messageCount++;
                    readMessage(message);
                }
            }
        } catch (IOException cause) {
            throw new InvalidInputException(file, cause);
        }
        if (messageCount == 0) {
            throw new InvalidInputException(
                    file, 1, "no FIX message; expected lines with 8=FIX.4.2 or 8=FIX.4.4, separated by SOH, | or ^A");
        }
    }

    /** As in the journal, a correction is a bust of the execution's latest version, and a fill. */
    private void readMessage(FixLogMessage message) {
        Kind kind = classifyMessage(message);
        if (kind == Kind.OTHER) {
            return;
        }
        Key key = readKey(message, EXEC_ID);
        if (!seenMessages.add(
                List.of(key, kind, message.getText(CL_ORD_ID), message.getText(LAST_QTY), message.getText(LAST_PX)))) {
            return;
        }
        if (kind != Kind.FILL) {
            Key reference = readKey(message, EXEC_REF_ID);
            while (corrections.containsKey(reference)) {
                reference = corrections.get(reference);
            }
            if (kind == Kind.TRADE_CORRECTION && !key.equals(reference) && !corrections.containsKey(key)) {
                corrections.put(reference, key);
            }
            consumer.accept(createExecution(message, true, reference, 0, 0));
        }
        if (kind != Kind.TRADE_CANCEL) {
            consumer.accept(
                    createExecution(message, false, key, message.getQuantity(LAST_QTY), message.getPrice(LAST_PX)));
        }
    }

    private static Kind classifyMessage(FixLogMessage message) {
        if (!message.getText(MSG_TYPE).equals("8")) {
            return Kind.OTHER;
        }
        return switch (message.getText(EXEC_TRANS_TYPE)) {
            case "1" -> Kind.TRADE_CANCEL;
            case "2" -> Kind.TRADE_CORRECTION;
            case "3" -> Kind.OTHER;
            default ->
                switch (message.getRequiredText(EXEC_TYPE)) {
                    case "1", "2", "F" -> Kind.FILL;
                    case "H" -> Kind.TRADE_CANCEL;
                    case "G" -> Kind.TRADE_CORRECTION;
                    default -> Kind.OTHER;
                };
        };
    }

    private static Key readKey(FixLogMessage message, int executionIdTag) {
        OrderKey order = OrderKey.parseClOrdId(message.getText(CL_ORD_ID));
        boolean isBuy = switch (message.getRequiredText(SIDE)) {
            case "1" -> true;
            case "2", "5", "6" -> false;
            default -> throw message.createError(SIDE, "is not one of 1, 2, 5 and 6");
        };
        return new Key(
                message.getText(TARGET_COMP_ID),
                order == null ? 0 : order.tradingDay(),
                isBuy,
                InboundMessage.toExecutionId(message.getRequiredText(executionIdTag)));
    }

    private static VenueExecution createExecution(
            FixLogMessage message, boolean isBust, Key key, long quantity, long price) {
        return new VenueExecution(
                message.describeLocation(),
                isBust,
                key.executionId(),
                0,
                OrderKey.parseClOrdId(message.getText(CL_ORD_ID)),
                message.getText(ACCOUNT),
                message.getText(SYMBOL),
                key.isBuy(),
                quantity,
                price);
    }
}
