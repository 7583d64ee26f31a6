package com.rakestone.audit.reconcile;

import com.rakestone.audit.reconcile.VenueExecution.OrderKey;
import com.rakestone.audit.reconcile.VenueOrder.State;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds each order's terms and state in the messages of a FIX log. */
final class FixLogOrders {
    private static final int ACCOUNT = 1;
    private static final int CL_ORD_ID = 11;
    private static final int ORDER_ID = 37;
    private static final int ORDER_QTY = 38;
    private static final int ORD_STATUS = 39;
    private static final int ORD_TYPE = 40;
    private static final int PRICE = 44;
    private static final int SIDE = 54;
    private static final int SYMBOL = 55;
    private static final int TIME_IN_FORCE = 59;
    private static final int CXL_REJ_REASON = 102;
    private static final int LEAVES_QTY = 151;
    private static final Set<String> CLOSE_ORDER_TYPES = Set.of("5", "B");

    /** The report of a cancel may name its order only by OrderID. */
    private final Map<String, OrderKey> ordersByVenueId = new HashMap<>();

    private final ExecutionStatement statement;

    FixLogOrders(ExecutionStatement statement) {
        this.statement = statement;
    }

    void readAcceptance(FixLogMessage message, OrderKey key) {
        statement.addOrder(key).addAcceptance(0, message.getText(ORDER_ID), readTerms(message));
        if (!message.getText(ORDER_ID).isEmpty()) {
            ordersByVenueId.put(message.getText(ORDER_ID), key);
        }
    }

    void readReplace(FixLogMessage message, @Nullable OrderKey namedKey) {
        OrderKey key = resolveOrder(message, namedKey);
        OrderKey request = statement.parseClOrdId(message.getText(CL_ORD_ID));
        if (key != null
                && request != null
                && !request.isGatewayCancel()
                && !request.equals(key)
                && statement.addReplace(key, request.clientOrderId(), readTerms(message))) {
            reopenOrder(message, statement.addOrder(key));
        }
    }

    /** {@code message} is a bust or correction that the log has not had before. */
    void readBust(FixLogMessage message, @Nullable OrderKey namedKey) {
        OrderKey key = resolveOrder(message, namedKey);
        if (key != null) {
            statement.addOrder(key).hasBust = true;
            reopenOrder(message, statement.addOrder(key));
        }
    }

    void readStatus(FixLogMessage report, @Nullable OrderKey namedKey) {
        raiseState(report, namedKey, readState(report));
    }

    /** Some venues put an order's OrdStatus wrongly in a cancel reject, so it proves no end. */
    void readCancelReject(FixLogMessage reject, @Nullable OrderKey namedKey) {
        String reason = reject.getText(CXL_REJ_REASON);
        if (reason.equals("0") || reason.equals("1") || readState(reject).compareTo(State.WORKING) > 0) {
            raiseState(reject, namedKey, State.UNCERTAIN);
        }
    }

    private void raiseState(FixLogMessage message, @Nullable OrderKey namedKey, State state) {
        OrderKey key = resolveOrder(message, namedKey);
        VenueOrder order = key == null ? null : statement.orders.get(key);
        if (order != null) {
            order.raiseState(state);
        }
    }

    private @Nullable OrderKey resolveOrder(FixLogMessage message, @Nullable OrderKey namedKey) {
        VenueOrder order = namedKey == null ? null : statement.orders.get(namedKey);
        if (order != null && order.acceptanceCount > 0) {
            return namedKey;
        }
        OrderKey key = ordersByVenueId.get(message.getText(ORDER_ID));
        return key != null && (namedKey == null || namedKey.tradingDay() == key.tradingDay()) ? key : namedKey;
    }

    private static void reopenOrder(FixLogMessage message, VenueOrder order) {
        if (readState(message) == State.WORKING && !message.getText(LEAVES_QTY).isEmpty()) {
            order.state = State.WORKING;
        }
    }

    /** Rejected can also be the answer to a repeated order or to a status request. */
    private static State readState(FixLogMessage message) {
        return switch (message.getText(ORD_STATUS)) {
            case "" -> State.NOT_REPORTED;
            case "2", "3", "4", "C" -> State.ENDED;
            case "8" -> State.UNCERTAIN;
            default -> message.hasNumber(LEAVES_QTY, BigDecimal.ZERO) ? State.UNCERTAIN : State.WORKING;
        };
    }

    private static VenueTerms readTerms(FixLogMessage message) {
        String side = message.getText(SIDE);
        String timeInForce = switch (message.getText(TIME_IN_FORCE)) {
            // FIX 4.2 expresses the close as an OrdType.
            case "0" -> CLOSE_ORDER_TYPES.contains(message.getText(ORD_TYPE)) ? "AT_THE_CLOSE" : "DAY";
            case "2" -> "AT_THE_OPEN";
            case "7" -> "AT_THE_CLOSE";
            case "3" -> "IOC";
            case "4" -> "FOK";
            default -> message.getText(TIME_IN_FORCE);
        };
        return new VenueTerms(
                message.describeLocation(),
                message.getText(ACCOUNT),
                message.getText(SYMBOL),
                side.isEmpty() ? "" : VenueExecution.formatSide(side.equals("1")),
                timeInForce,
                new VenueAmounts(
                        hasAmount(message, ORDER_QTY) ? message.getQuantity(ORDER_QTY) : BigDecimal.ZERO,
                        hasAmount(message, PRICE) ? message.getPrice(PRICE) : BigDecimal.ZERO,
                        false));
    }

    private static boolean hasAmount(FixLogMessage message, int tag) {
        return !message.getText(tag).isEmpty() && !message.hasNumber(tag, BigDecimal.ZERO);
    }
}
