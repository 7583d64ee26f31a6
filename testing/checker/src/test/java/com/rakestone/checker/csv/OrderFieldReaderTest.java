package com.rakestone.checker.csv;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.HistoryRecorder;
import com.rakestone.checker.history.RowSource;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.checker.history.VenueRow;
import com.rakestone.protocol.sbe.Side;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OrderFieldReaderTest {
    @Test
    void requestsForAnEndedOrderGetItsFieldsThroughTheReplaceChain() {
        HistoryRecorder history = new HistoryRecorder();
        TraceRow order = history.sendNew(1);
        history.recordArrival(order);
        TraceRow replace = history.sendReplace(2, order, 200, order.price);
        TraceRow unknownOrder = history.sendNew(4);
        for (TraceRow request : List.of(replace, history.sendCancel(3, replace), history.sendCancel(5, unknownOrder))) {
            VenueRow row = history.recordArrival(request);
            row.account = "";
            row.symbol = "";
            row.side = Side.NULL_VAL;
        }

        List<String> fields = new ArrayList<>();
        RowSource<VenueRow> source = () -> new OrderFieldReader(RowSource.of(history.ledger));
        source.forEachRow(row -> fields.add(row.account + "," + row.symbol + "," + row.side));

        assertThat(fields).containsExactly("FUND,ACME,BUY", "FUND,ACME,BUY", "FUND,ACME,BUY", ",,NULL_VAL");
    }
}
