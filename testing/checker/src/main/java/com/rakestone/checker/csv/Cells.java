package com.rakestone.checker.csv;

import com.rakestone.config.csv.CsvReader;
import com.rakestone.config.csv.CsvWriter;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.sbe.Side;
import java.util.List;

/** Reads and writes the cells that the history files share. An empty optional cell is 0 or {@code NULL_VAL}. */
final class Cells {

    static final int MAX_ID = 0xFFFF;

    private Cells() {}

    static long readOptionalLong(CsvReader reader, String column) {
        return reader.isEmpty(column) ? 0 : reader.getLong(column);
    }

    static long readOptionalQuantity(CsvReader reader, Scale scale) {
        return reader.isEmpty("quantity") ? 0 : reader.getQuantity("quantity", scale);
    }

    static long readOptionalPrice(CsvReader reader, Scale scale) {
        return reader.isEmpty("price") ? 0 : reader.getPrice("price", scale);
    }

    /** Returns the coarsest scale, from the default up, that expresses the quantity and price cells. */
    static Scale inferScale(CsvReader reader) {
        int priceDecimals =
                reader.isEmpty("price") ? 0 : reader.getExactPrice("price").scale();
        int quantityDecimals = reader.isEmpty("quantity")
                ? 0
                : reader.getExactQuantity("quantity").scale();
        return new Scale(
                Math.min(Scale.MAX_PRICE_DECIMALS, Math.max(Prices.DECIMAL_PLACES, priceDecimals)),
                Math.min(Scale.MAX_QUANTITY_DECIMALS, Math.max(0, quantityDecimals)));
    }

    static Side readOptionalSide(CsvReader reader) {
        return reader.isEmpty("side") ? Side.NULL_VAL : reader.getEnum("side", OrderTerms.SIDES);
    }

    static int readStrategyId(CsvReader reader) {
        return (int) reader.getLong("strategy", 1, MAX_ID);
    }

    static void requireCells(CsvReader reader, List<String> columns, Enum<?> rowType) {
        for (String column : columns) {
            if (reader.isEmpty(column)) {
                throw reader.createError(column, "is empty; a " + rowType + " row requires it");
            }
        }
    }

    static void writeOptionalLong(CsvWriter writer, long value) {
        if (value == 0) {
            writer.addEmpty();
        } else {
            writer.addLong(value);
        }
    }

    static void writeOptionalEnum(CsvWriter writer, Enum<?> value, Enum<?> emptyValue) {
        writer.addText(value.equals(emptyValue) ? "" : value.name());
    }

    /** Writes the quantity and price cells, which are empty if both are zero and not required. */
    static void writeAmounts(CsvWriter writer, long quantity, long price, Scale scale, boolean isRequired) {
        if (isRequired || quantity != 0 || price != 0) {
            writer.addQuantity(quantity, scale).addPrice(price, scale);
        } else {
            writer.addEmpty().addEmpty();
        }
    }
}
