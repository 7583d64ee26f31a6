package com.rakestone.config.csv;

import com.rakestone.protocol.Scale;
import com.rakestone.protocol.ShortOrderIds;
import com.rakestone.protocol.sbe.Side;
import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * A fill or a bust in a venue's statement.
 *
 * @param executionId the fill's, also in its bust
 * @param clOrdId empty if the file omits it, as is {@code account}
 * @param symbol the venue's name
 *
 * @param venueTimeNs the Unix time of this fill or bust; 0 if the file omits it
 */
public record StatementRow(
        long lineNumber,
        boolean isBust,
        String executionId,
        String clOrdId,
        String account,
        String symbol,
        Side side,
        BigDecimal quantity,
        BigDecimal price,
        long venueTimeNs) {
    /** For a venue with {@code short_client_order_ids}. */
    public StatementRow expandClOrdId() {
        return withClOrdId(ShortOrderIds.expandId(clOrdId));
    }

    public StatementRow withClOrdId(String newId) {
        return new StatementRow(
                lineNumber, isBust, executionId, newId, account, symbol, side, quantity, price, venueTimeNs);
    }

    /** Returns the row with exactly the decimal places of {@code scale}. Throws {@link ArithmeticException} unless the quantity has them. */
    public StatementRow roundTo(Scale scale) {
        return new StatementRow(
                lineNumber,
                isBust,
                executionId,
                clOrdId,
                account,
                symbol,
                side,
                quantity.setScale(scale.quantityDecimals(), RoundingMode.UNNECESSARY),
                price.setScale(scale.priceDecimals(), RoundingMode.HALF_UP),
                venueTimeNs);
    }
}
