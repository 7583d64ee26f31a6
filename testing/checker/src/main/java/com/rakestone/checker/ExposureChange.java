package com.rakestone.checker;

import java.util.List;
import java.util.function.ObjIntConsumer;

/** The effect of one {@link Admission} or one report on an account. */
final class ExposureChange {
    static final int COLUMN_COUNT = 16;
    static final int ORDERING_KEY_COLUMN = 0;
    static final int LATEST_TIME_COLUMN = 3;

    /** The journal index in a stream of events; the time in a stream of ledger rows. */
    long orderingKey;

    Admission admission = Admission.ofReport(0);
    int symbolId;
    long workingNotional;
    long filledNotional;
    long position;
    long workingBuys;
    long workingSells;

    /** The rest is 0 unless some account prevents self-trades. Prices of sells are negated. */
    int venueId;

    /** The most aggressive price at which the order can rest, before and after the change; 0 for none. */
    long oldRestingPrice;

    long newRestingPrice;

    /** Of an admission that is not a mere reduction. */
    long requestedPrice;

    /** Passes the changes in {@code streams}, each with its strategy ID, in the order of {@code keyColumn}. */
    static void mergeChanges(List<StrategyStream> streams, int keyColumn, ObjIntConsumer<ExposureChange> consumer) {
        ExposureChange change = new ExposureChange();
        StrategyStream.mergeRows(streams, keyColumn, (cursor, strategyId) -> {
            change.readFrom(cursor);
            consumer.accept(change, strategyId);
        });
    }

    boolean isAdmission() {
        return admission.clientOrderId() != 0;
    }

    void writeTo(PackedRows rows) {
        rows.addRow(
                orderingKey,
                admission.clientOrderId(),
                admission.earliestTimeNs(),
                admission.latestTimeNs(),
                admission.journalIndex(),
                admission.journalTimeNs(),
                symbolId,
                workingNotional,
                filledNotional,
                position,
                workingBuys,
                workingSells,
                venueId,
                oldRestingPrice,
                newRestingPrice,
                requestedPrice);
    }

    private void readFrom(PackedRows.Cursor cursor) {
        orderingKey = cursor.readLong();
        admission = new Admission(
                cursor.readLong(), cursor.readLong(), cursor.readLong(), cursor.readLong(), cursor.readLong());
        symbolId = cursor.readInt();
        workingNotional = cursor.readLong();
        filledNotional = cursor.readLong();
        position = cursor.readLong();
        workingBuys = cursor.readLong();
        workingSells = cursor.readLong();
        venueId = cursor.readInt();
        oldRestingPrice = cursor.readLong();
        newRestingPrice = cursor.readLong();
        requestedPrice = cursor.readLong();
    }
}
