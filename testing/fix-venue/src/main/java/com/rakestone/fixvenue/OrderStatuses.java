package com.rakestone.fixvenue;

import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.Scale;
import com.rakestone.venue.book.OrderTable;
import com.rakestone.venue.ledger.LedgerField;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.HashMap;
import java.util.Map;
import quickfix.FieldNotFound;
import quickfix.FixVersions;
import quickfix.IncorrectTagValue;
import quickfix.Message;
import quickfix.UnsupportedMessageType;
import quickfix.field.AvgPx;
import quickfix.field.BeginString;
import quickfix.field.ClOrdID;
import quickfix.field.CumQty;
import quickfix.field.ExecID;
import quickfix.field.ExecTransType;
import quickfix.field.ExecType;
import quickfix.field.LeavesQty;
import quickfix.field.MsgType;
import quickfix.field.OrdRejReason;
import quickfix.field.OrdStatus;
import quickfix.field.OrderID;
import quickfix.field.Side;
import quickfix.field.Symbol;

/** Answers OrderStatusRequests. The book forgets an order at its end, so this class keeps the filled quantities. */
final class OrderStatuses {
    /** Bounds the memory of a load test. Beyond it, the venue supports no status request. */
    private static final int MAX_ORDER_COUNT = 1 << 16;

    private record OrderId(long owner, long orderId) {
        OrderId(LedgerRow row) {
            this(OrderTable.packOwner(row.getTradingDay(), row.getStrategyId(), row.getSessionId()), row.getOrderId());
        }
    }

    private final Map<OrderId, Long> filledQuantities = new HashMap<>();
    private final OrderDirectory directory;
    private long answerCount;

    OrderStatuses(OrderDirectory directory) {
        this.directory = directory;
    }

    void applyRow(LedgerRow row) {
        if (row.getType() == LedgerRowType.FILLED && filledQuantities.size() < MAX_ORDER_COUNT) {
            filledQuantities.merge(new OrderId(row), row.getQuantity(), Long::sum);
        }
    }

    Message createAnswer(Message request, int sessionId, OrderTable orders, ListedScales scales)
            throws FieldNotFound, IncorrectTagValue, UnsupportedMessageType {
        if (filledQuantities.size() == MAX_ORDER_COUNT) {
            throw new UnsupportedMessageType();
        }
        FixOrderId id = new FixOrderId();
        RequestParser.parseOrderId(request, ClOrdID.FIELD, id);
        LedgerRow row = new LedgerRow()
                .setField(LedgerField.SESSION_ID, sessionId)
                .setField(LedgerField.TRADING_DAY, id.getTradingDay())
                .setField(LedgerField.STRATEGY_ID, id.getStrategyId());
        row.setField(LedgerField.ORDER_ID, directory.resolveOrderId(row, id.getClientOrderId()));
        int order = orders.findOrder(row);

        Scale scale = scales.getScale(request.getString(Symbol.FIELD));
        Message answer = new Message();
        answer.getHeader().setString(MsgType.FIELD, MsgType.EXECUTION_REPORT);
        for (int tag : new int[] {ClOrdID.FIELD, Symbol.FIELD, Side.FIELD}) {
            answer.setString(tag, request.getString(tag));
        }
        answer.setString(OrderID.FIELD, row.getStrategyId() + "-" + row.getOrderId());
        answer.setString(ExecID.FIELD, "S" + ++answerCount);
        answer.setString(CumQty.FIELD, scale.formatQuantity(filledQuantities.getOrDefault(new OrderId(row), 0L)));
        answer.setString(
                LeavesQty.FIELD,
                scale.formatQuantity(order == OrderTable.NO_ORDER ? 0 : orders.getOpenQuantity(order)));
        answer.setInt(AvgPx.FIELD, 0);
        char status = order == OrderTable.NO_ORDER ? OrdStatus.DONE_FOR_DAY : OrdStatus.NEW;
        if (!directory.hasOrderArrived(row)) {
            status = OrdStatus.REJECTED;
            answer.setInt(OrdRejReason.FIELD, OrdRejReason.UNKNOWN_ORDER);
        }
        answer.setChar(OrdStatus.FIELD, status);
        if (request.getHeader().getString(BeginString.FIELD).equals(FixVersions.BEGINSTRING_FIX42)) {
            answer.setChar(ExecTransType.FIELD, ExecTransType.STATUS);
            answer.setChar(ExecType.FIELD, status);
        } else {
            answer.setChar(ExecType.FIELD, ExecType.ORDER_STATUS);
        }
        return answer;
    }
}
