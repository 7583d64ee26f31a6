package com.rakestone.checker.csv;

import com.rakestone.checker.history.VenueRow;
import com.rakestone.checker.history.VenueRowType;
import com.rakestone.config.csv.CsvReader;
import com.rakestone.config.csv.CsvWriter;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.SymbolScales;
import com.rakestone.protocol.sbe.Side;
import java.util.List;

/** The format of venue.csv. */
public final class VenueCsv extends CsvFormat<VenueRow> {
    private static final List<VenueRowType> TYPES = List.of(VenueRowType.values());

    private final SymbolScales scales;

    public VenueCsv() {
        this(SymbolScales.DEFAULT);
    }

    /** A row without a symbol has the default scale. */
    public VenueCsv(SymbolScales scales) {
        super("time_ns,venue,session,epoch,type,strategy,client_order_id,orig_client_order_id,account,symbol,side,"
                + "quantity,price,execution_id");
        this.scales = scales;
    }

    @Override
    VenueRow createRow() {
        return new VenueRow();
    }

    @Override
    void parseRow(CsvReader reader, VenueRow row) {
        row.timeNs = reader.getLong("time_ns");
        row.venue = reader.getName("venue");
        row.sessionId = (int) reader.getLong("session", 0, Cells.MAX_ID);
        row.type = reader.getEnum("type", TYPES);
        row.epoch = row.type.isReport() ? Cells.readOptionalLong(reader, "epoch") : reader.getLong("epoch");
        boolean needsStrategy = row.type.isArrival() || row.type.isReport();
        row.strategyId = needsStrategy || !reader.isEmpty("strategy") ? Cells.readStrategyId(reader) : 0;
        row.clientOrderId = Cells.readOptionalLong(reader, "client_order_id");
        row.origClientOrderId = Cells.readOptionalLong(reader, "orig_client_order_id");
        row.account = reader.getText("account");
        row.symbol = reader.getText("symbol");
        row.side = Cells.readOptionalSide(reader);
        Scale scale = scales.getScale(row.symbol);
        row.quantity = Cells.readOptionalQuantity(reader, scale);
        row.price = Cells.readOptionalPrice(reader, scale);
        row.executionId = Cells.readOptionalLong(reader, "execution_id");
    }

    @Override
    void formatRow(VenueRow row, CsvWriter writer) {
        writer.addLong(row.timeNs).addText(row.venue).addLong(row.sessionId);
        writer.addLong(row.epoch).addText(row.type.name());
        Cells.writeOptionalLong(writer, row.strategyId);
        Cells.writeOptionalLong(writer, row.clientOrderId);
        Cells.writeOptionalLong(writer, row.origClientOrderId);
        writer.addText(row.account).addText(row.symbol);
        Cells.writeOptionalEnum(writer, row.side, Side.NULL_VAL);
        Cells.writeAmounts(writer, row.quantity, row.price, scales.getScale(row.symbol), false);
        Cells.writeOptionalLong(writer, row.executionId);
    }
}
