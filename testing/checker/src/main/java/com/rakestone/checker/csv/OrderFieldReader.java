package com.rakestone.checker.csv;

import com.rakestone.checker.history.RowReader;
import com.rakestone.checker.history.RowSource;
import com.rakestone.checker.history.VenueRow;
import com.rakestone.protocol.sbe.Side;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Adds the account, symbol and side to the ledger rows of a cancel or replace that arrived after its order had ended.
 * The request does not carry them, and the venue keeps no ended orders. The ledger is read twice, so that memory
 * follows the number of such requests and not the number of orders.
 */
final class OrderFieldReader implements RowReader<VenueRow> {
    private record RequestId(int sessionId, int strategyId, long clientOrderId) {}

    private record OrderFields(String account, String symbol, Side side) {}

    private static final OrderFields UNKNOWN = new OrderFields("", "", Side.NULL_VAL);

    private final Map<RequestId, OrderFields> fieldsByTarget = new HashMap<>();
    private final RowReader<VenueRow> reader;

    OrderFieldReader(RowSource<VenueRow> ledger) {
        ledger.forEachRow(row -> {
            if (lacksOrderFields(row)) {
                fieldsByTarget.put(getTargetId(row), UNKNOWN);
            }
        });
        reader = ledger.openReader();
    }

    @Override
    public @Nullable VenueRow readRow() {
        VenueRow row = reader.readRow();
        if (row == null) {
            return null;
        }
        if (lacksOrderFields(row)) {
            OrderFields fields = fieldsByTarget.getOrDefault(getTargetId(row), UNKNOWN);
            row.account = fields.account();
            row.symbol = fields.symbol();
            row.side = fields.side();
        }
        fieldsByTarget.replace(
                new RequestId(row.sessionId, row.strategyId, row.clientOrderId),
                new OrderFields(row.account, row.symbol, row.side));
        return row;
    }

    @Override
    public void close() {
        reader.close();
    }

    private static boolean lacksOrderFields(VenueRow row) {
        return row.origClientOrderId != 0 && row.account.isEmpty();
    }

    private static RequestId getTargetId(VenueRow row) {
        return new RequestId(row.sessionId, row.strategyId, row.origClientOrderId);
    }
}
