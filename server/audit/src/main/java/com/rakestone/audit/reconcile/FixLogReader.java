package com.rakestone.audit.reconcile;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.rakestone.audit.reconcile.VenueExecution.OrderKey;
import com.rakestone.config.InvalidInputException;
import com.rakestone.protocol.InboundMessage;
import java.io.BufferedReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the orders, fills, trade cancels and trade corrections in the message logs of FIX sessions. */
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
    private static final int TRANSACT_TIME = 60;
    private static final int EXEC_TYPE = 150;
    private static final int CUM_QTY = 14;
    private static final int ORDER_ID = 37;
    private static final int ORIG_CL_ORD_ID = 41;
    private static final int POSS_RESEND = 97;
    private static final int MULTI_LEG_REPORTING_TYPE = 442;

    private enum Kind {
        ACCEPTANCE,
        REPLACE,
        FILL,
        TRADE_CANCEL,
        TRADE_CORRECTION,
        OTHER
    }

    /** ExecIDs may restart daily, and the two sides of a trade may share one. */
    private record Key(String session, int tradingDay, boolean isBuy, long executionId) {}

    /** {@code orderId} is the order's first ClOrdID or its OrderID, since ExecIDs may be unique only within an order. */
    private record Identity(Key key, String orderId, VenueAmounts amounts) {}

    private final Set<Identity> seenFills = new HashSet<>();
    private final Set<Identity> seenBusts = new HashSet<>();

    /** The next version of each execution, by its order's first ClOrdID, which is empty if the correction named none. */
    private final Map<Key, Map<String, Key>> corrections = new HashMap<>();

    /** By the ClOrdID of each cancel and replace. */
    private final Map<String, String> firstClOrdIds = new HashMap<>();

    /** By the first ClOrdID. */
    private final Map<String, BigDecimal> filledQuantities = new HashMap<>();

    private final ExecutionStatement statement;
    private final FixLogOrders orders;

    FixLogReader(ExecutionStatement statement) {
        this.statement = statement;
        orders = new FixLogOrders(statement);
    }

    void readLog(Path file) {
        FixLogParser parser = new FixLogParser(file, this::readMessage);
        try (BufferedReader reader = Files.newBufferedReader(file, ISO_8859_1)) {
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                parser.parseLine(line);
            }
        } catch (IOException cause) {
            throw new InvalidInputException(file, cause);
        }
        parser.finishFile();
    }

    private void readMessage(FixLogMessage message) {
        // The gateway books a spread's own reports, and ignores those of its legs.
        boolean isLegReport = message.getText(MULTI_LEG_REPORTING_TYPE).equals("2");
        if (isLegReport || statement.otherGroupCompIds.contains(message.getText(TARGET_COMP_ID))) {
            return;
        }
        String originalId = message.getText(ORIG_CL_ORD_ID);
        OrderKey original = statement.parseClOrdId(originalId);
        if (original != null
                && !original.isGatewayCancel()
                && !message.getText(CL_ORD_ID).isEmpty()) {
            firstClOrdIds.putIfAbsent(message.getText(CL_ORD_ID), firstClOrdIds.getOrDefault(originalId, originalId));
        }
        if (message.getText(MSG_TYPE).equals("AE") && message.getText(EXEC_TYPE).equals("H")) {
            readBust(message);
        }
        if (message.getText(MSG_TYPE).equals("9")) {
            orders.readCancelReject(message, findOrder(message));
        }
        if (!message.getText(MSG_TYPE).equals("8")) {
            return;
        }
        OrderKey order = findOrder(message);
        if (order != null) {
            statement.addOrder(order);
        }
        switch (classifyReport(message)) {
            case ACCEPTANCE -> readAcceptance(message, order);
            case REPLACE -> orders.readReplace(message, order);
            case FILL -> readFill(message);
            case TRADE_CANCEL -> readBust(message);
            case TRADE_CORRECTION -> readCorrection(message);
            case OTHER -> {}
        }
        orders.readStatus(message, order);
    }

    private void readAcceptance(FixLogMessage message, @Nullable OrderKey order) {
        if (order == null) {
            statement.foreignOrderIds.add(message.getText(CL_ORD_ID));
        } else if (getFirstClOrdId(message).equals(message.getText(CL_ORD_ID))) {
            orders.readAcceptance(message, order);
        }
    }

    /** An unflagged fill that advances its order's CumQty is new, even if the venue has reused its ExecID. */
    private void readFill(FixLogMessage message) {
        BigDecimal earlierQuantity = filledQuantities.getOrDefault(getFirstClOrdId(message), BigDecimal.ZERO);
        BigDecimal filledQuantity = earlierQuantity.add(message.getQuantity(LAST_QTY));
        boolean advancesOrder = earlierQuantity.signum() > 0
                && !message.getText(POSS_RESEND).equals("Y")
                && message.hasNumber(CUM_QTY, filledQuantity);
        if (recordFill(message) || advancesOrder) {
            filledQuantities.put(getFirstClOrdId(message), filledQuantity);
            addFill(message);
        }
    }

    /** As in the journal, a correction is a bust of the execution's latest version and, unless it is to 0, a fill. */
    private void readCorrection(FixLogMessage message) {
        if (message.hasNumber(LAST_QTY, BigDecimal.ZERO)) {
            readBust(message);
        } else if (recordFill(message)) {
            Key key = readKey(message, EXEC_ID);
            Key reference = findLatestVersion(message);
            if (!key.equals(reference) && findNextVersion(key, message) == null) {
                corrections
                        .computeIfAbsent(reference, unused -> new LinkedHashMap<>())
                        .put(getOrderName(message), key);
            }
            addBust(message, reference);
            addFill(message);
        }
    }

    private void readBust(FixLogMessage message) {
        Key reference = findLatestVersion(message);
        if (recordIdentity(seenBusts, message, reference, VenueAmounts.NONE)) {
            addBust(message, reference);
        }
    }

    /** A TradeCaptureReport may name the execution that it busts in its own ExecID. */
    private Key findLatestVersion(FixLogMessage message) {
        boolean hasOwnId = message.getText(MSG_TYPE).equals("AE")
                && message.getText(EXEC_REF_ID).isEmpty();
        Key reference = readKey(message, hasOwnId ? EXEC_ID : EXEC_REF_ID);
        Set<Key> versions = new HashSet<>();
        for (Key next = reference; next != null && versions.add(next); next = findNextVersion(next, message)) {
            reference = next;
        }
        return reference;
    }

    private @Nullable Key findNextVersion(Key key, FixLogMessage message) {
        Map<String, Key> versionsByOrder = corrections.getOrDefault(key, Map.of());
        String order = getOrderName(message);
        return order.isEmpty()
                ? versionsByOrder.values().stream().findFirst().orElse(null)
                : versionsByOrder.getOrDefault(order, versionsByOrder.get(""));
    }

    private String getOrderName(FixLogMessage message) {
        OrderKey order = findOrder(message);
        return order == null || order.isGatewayCancel() ? "" : getFirstClOrdId(message);
    }

    private boolean recordFill(FixLogMessage message) {
        return recordIdentity(seenFills, message, readKey(message, EXEC_ID), readAmounts(message));
    }

    /** Returns false for a repetition, which may have any of its order's ClOrdIDs. */
    private boolean recordIdentity(Set<Identity> identities, FixLogMessage message, Key key, VenueAmounts amounts) {
        String venueOrderId = message.getText(ORDER_ID);
        boolean isNewByClOrdId = identities.add(new Identity(key, getFirstClOrdId(message), amounts));
        boolean isNewByOrderId = venueOrderId.isEmpty()
                || venueOrderId.equals("NONE")
                || identities.add(new Identity(key, venueOrderId, amounts));
        return isNewByClOrdId && (isNewByOrderId || venueOrderId.equals(getFirstClOrdId(message)));
    }

    private void addBust(FixLogMessage message, Key reference) {
        statement.addExecution(createExecution(message, true, reference, VenueAmounts.NONE));
        orders.readBust(message, findOrder(message));
    }

    private void addFill(FixLogMessage message) {
        statement.addExecution(createExecution(message, false, readKey(message, EXEC_ID), readAmounts(message)));
    }

    private static Kind classifyReport(FixLogMessage message) {
        return switch (message.getText(EXEC_TRANS_TYPE)) {
            case "1" -> Kind.TRADE_CANCEL;
            case "2" -> Kind.TRADE_CORRECTION;
            case "3" -> Kind.OTHER;
            default ->
                switch (message.getRequiredText(EXEC_TYPE)) {
                    case "0" -> Kind.ACCEPTANCE;
                    case "5" -> Kind.REPLACE;
                    case "1", "2", "F" -> Kind.FILL;
                    case "H" -> Kind.TRADE_CANCEL;
                    case "G" -> Kind.TRADE_CORRECTION;
                    default -> Kind.OTHER;
                };
        };
    }

    private String getFirstClOrdId(FixLogMessage message) {
        return firstClOrdIds.getOrDefault(message.getText(CL_ORD_ID), message.getText(CL_ORD_ID));
    }

    private @Nullable OrderKey findOrder(FixLogMessage message) {
        return statement.parseClOrdId(getFirstClOrdId(message));
    }

    private Key readKey(FixLogMessage message, int executionIdTag) {
        OrderKey order = findOrder(message);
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

    private VenueExecution createExecution(FixLogMessage message, boolean isBust, Key key, VenueAmounts amounts) {
        return new VenueExecution(
                message.describeLocation(),
                isBust,
                key.executionId(),
                0,
                findOrder(message),
                message.getText(ACCOUNT),
                message.getText(SYMBOL),
                key.isBuy(),
                amounts,
                isBust ? "" : VenueExecution.selectIdText(message.getText(EXEC_ID)),
                message.findTimeNs(TRANSACT_TIME));
    }

    private static VenueAmounts readAmounts(FixLogMessage message) {
        return new VenueAmounts(message.getQuantity(LAST_QTY), message.getPrice(LAST_PX), false);
    }
}
