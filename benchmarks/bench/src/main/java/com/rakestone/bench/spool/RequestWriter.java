package com.rakestone.bench.spool;

import com.rakestone.checker.history.TraceRow;
import java.io.OutputStream;
import java.util.function.ToLongFunction;

/** Encodes one strategy's requests in about 16 bytes each. {@link RequestReader} reads the fields in the same order. */
final class RequestWriter implements AutoCloseable {
    private final RecordWriter records;
    private final ToLongFunction<String> nameIndexer;
    private long previousTimeUs;
    private long previousId;

    RequestWriter(OutputStream output, ToLongFunction<String> nameIndexer) {
        records = new RecordWriter(output);
        this.nameIndexer = nameIndexer;
    }

    @SuppressWarnings("EnumOrdinal") // A spool never outlives the build that wrote it.
    void writeRow(TraceRow row) {
        records.putLong(row.timeUs - previousTimeUs);
        records.putLong(row.action.ordinal());
        records.putLong(row.clientOrderId - previousId);
        records.putLong(row.origClientOrderId);
        records.putLong(nameIndexer.applyAsLong(row.venue));
        records.putLong(nameIndexer.applyAsLong(row.account));
        records.putLong(nameIndexer.applyAsLong(row.symbol));
        records.putLong(row.side.value());
        records.putLong(row.quantity);
        records.putLong(row.price);
        records.putLong(row.scale.getCode());
        records.putLong(row.timeInForce.value());
        records.endRecord();
        previousTimeUs = row.timeUs;
        previousId = row.clientOrderId;
    }

    @Override
    public void close() {
        records.close();
    }
}
