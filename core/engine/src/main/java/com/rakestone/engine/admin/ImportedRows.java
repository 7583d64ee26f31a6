package com.rakestone.engine.admin;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.state.StagingTable;
import com.rakestone.protocol.InboundMessageCodec;
import com.rakestone.protocol.sbe.StagedExecutionDecoder;
import com.rakestone.protocol.sbe.StagedOrderDecoder;

/** Validates the rows of an import, which the ledger then looks up and books. */
final class ImportedRows implements RowHandler {
    private final StagedExecutionDecoder decoder = new StagedExecutionDecoder();
    private final StagingTable rows;

    ImportedRows(StagingTable rows) {
        this.rows = rows;
    }

    @Override
    public void validateRow(int row) {
        if (rows.get(row, StagingTable.ENTRY_TYPE) == StagedOrderDecoder.TEMPLATE_ID) {
            Validation.requireRange("row of an order", row, 2, 2L * Command.ImportExecutions.MAX_ROW_COUNT);
            return;
        }
        StagedExecutionDecoder execution = rows.decodeRow(row, decoder);
        Validation.requireRange("row", row, 1, 2L * Command.ImportExecutions.MAX_ROW_COUNT);
        Validation.requireRange("tradingDay", execution.tradingDay(), 1, Integer.MAX_VALUE);
        Validation.requireRange("strategyId", execution.strategyId(), 1, Validation.MAX_ID);
        Validation.requireRange("clientOrderId", execution.clientOrderId(), 1, Long.MAX_VALUE);
        Validation.requireRange("quantity", execution.quantity(), 1, Long.MAX_VALUE);
        Validation.requireRange("price", execution.price(), -Long.MAX_VALUE, Long.MAX_VALUE);
        if (!InboundMessageCodec.isValidId(execution.executionId())) {
            throw new CommandRefusal("executionId of row " + row + " is not printable ASCII");
        }
    }

    @Override
    public void prepareRow(int row) {}

    void requireRowCount() {
        int count = rows.decodeRows(decoder, StagedExecutionDecoder::quantity).size();
        Validation.requireRange("rowCount", count, 0, Command.ImportExecutions.MAX_ROW_COUNT);
    }
}
