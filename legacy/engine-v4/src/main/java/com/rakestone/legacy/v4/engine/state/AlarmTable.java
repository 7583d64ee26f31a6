package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.api.Alarm;
import com.rakestone.legacy.v4.engine.table.BytesColumn;
import com.rakestone.legacy.v4.engine.table.KeyedTable;
import com.rakestone.legacy.v4.engine.table.RowLayout;
import java.util.List;
import java.util.Optional;

/** The alarms that stay active until an operator acts, keyed by (kind, session ID). Only a break has a session ID. */
public final class AlarmTable extends KeyedTable {
    private static final int MAX_DETAIL_BYTES = 192;
    private static final RowLayout LAYOUT = createKeyedLayout();
    private static final BytesColumn DETAIL = LAYOUT.addBytes("detail", MAX_DETAIL_BYTES);

    /** An alarm's owner is the index of its kind in this list. */
    static final List<Alarm.Kind> KINDS = List.of(
            Alarm.Kind.VENUE_BREAK,
            Alarm.Kind.MALFORMED_ENTRY,
            Alarm.Kind.PREVIOUS_DAY_EXECUTION,
            Alarm.Kind.MOVED_ACCOUNT_EXECUTION,
            Alarm.Kind.RECONCILIATION_NEEDED);

    AlarmTable() {
        super(LAYOUT, KINDS.size());
    }

    /** Returns false, and keeps the earlier detail, if this alarm is already active. */
    public boolean latchAlarm(Alarm alarm, int sessionId) {
        int kindIndex = KINDS.indexOf(alarm.kind());
        if (findRow(kindIndex, sessionId) != NO_ROW) {
            return false;
        }
        setText(insertRow(kindIndex, sessionId), DETAIL, alarm.detail());
        return true;
    }

    /** Returns the detail of the removed alarm, or nothing if it was not active. */
    Optional<String> removeAlarm(Alarm.Kind kind, int sessionId) {
        int row = findRow(KINDS.indexOf(kind), sessionId);
        if (row == NO_ROW) {
            return Optional.empty();
        }
        String detail = getText(row, DETAIL);
        deleteRow(row);
        return Optional.of(detail);
    }

    public List<Alarm> listAlarms() {
        return streamRows()
                .mapToObj(row -> new Alarm(KINDS.get(getInt(row, OWNER)), getText(row, DETAIL)))
                .toList();
    }
}
