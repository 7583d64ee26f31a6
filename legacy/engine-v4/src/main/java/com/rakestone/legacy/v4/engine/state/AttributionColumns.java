package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.api.Attribution;
import com.rakestone.legacy.v4.engine.table.BytesColumn;
import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.RowLayout;
import com.rakestone.legacy.v4.engine.table.RowTable;

/** The columns that store an {@link Attribution}. */
public record AttributionColumns(
        Column journalIndex, Column wallClockNs, BytesColumn author, BytesColumn reason, BytesColumn key) {
    static AttributionColumns addTo(RowLayout layout) {
        return new AttributionColumns(
                layout.addLong("journal_index"),
                layout.addLong("wall_clock_ns"),
                layout.addBytes("author", Attribution.MAX_AUTHOR_BYTES),
                layout.addBytes("reason", Attribution.MAX_REASON_BYTES),
                layout.addBytes("admin_key", Attribution.MAX_KEY_BYTES));
    }

    public Attribution readAttribution(RowTable table, int row) {
        return new Attribution(
                table.get(row, journalIndex),
                table.get(row, wallClockNs),
                table.getText(row, author),
                table.getText(row, reason),
                table.getText(row, key));
    }

    public void writeAttribution(RowTable table, int row, Attribution attribution) {
        table.set(row, journalIndex, attribution.journalIndex());
        table.set(row, wallClockNs, attribution.wallClockNs());
        table.setText(row, author, attribution.author());
        table.setText(row, reason, attribution.reason());
        table.setText(row, key, attribution.key());
    }
}
