package com.rakestone.config.csv;

import com.rakestone.protocol.sbe.Side;

/**
 * A fill or a bust in a venue's statement.
 *
 * @param executionId the fill's, also in its bust
 * @param clOrdId empty if the file omits it, as is {@code account}
 * @param symbol the venue's name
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
        long quantity,
        long price,
        long venueTimeNs) {}
