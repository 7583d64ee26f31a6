package com.rakestone.engine.state;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.table.BytesColumn;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;
import java.util.List;

/** The alarms that stay active until an operator clears them, in the order raised; at most one of each kind. */
public final class AlarmTable extends KeyedTable {
    private static final int MAX_DETAIL_BYTES = 192;
    private static final RowLayout LAYOUT = createKeyedLayout();
    private static final BytesColumn DETAIL = LAYOUT.addBytes("detail", MAX_DETAIL_BYTES);

    /** An alarm's owner is the index of its kind in this list. */
    private static final List<Alarm.Kind> KINDS =
            List.of(Alarm.Kind.VENUE_BREAK, Alarm.Kind.MALFORMED_ENTRY, Alarm.Kind.PREVIOUS_DAY_EXECUTION);

    AlarmTable() {
        super(LAYOUT, KINDS.size());
    }

    /** Returns false, and keeps the earlier detail, if an alarm of this kind is already active. */
    public boolean latchAlarm(Alarm alarm) {
        int kindIndex = KINDS.indexOf(alarm.kind());
        if (findRow(kindIndex, 0) != NO_ROW) {
            return false;
        }
        setText(insertRow(kindIndex, 0), DETAIL, alarm.detail());
        return true;
    }

    public List<Alarm> listAlarms() {
        return streamRows()
                .mapToObj(row -> new Alarm(KINDS.get(getInt(row, OWNER)), getText(row, DETAIL)))
                .toList();
    }
}
