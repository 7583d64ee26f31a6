package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OrderListTest {
    @Test
    void pagesListEachOrderOfTheScopeOnce() {
        EngineFixture fixture = new EngineFixture();
        for (int id = 1; id <= 5000; id++) {
            fixture.submitOrder(buy(id, 1, 20).withStrategy(1 + id % 2));
        }
        Command query = new Command.QueryOrders(HaltTarget.ofStrategy(2));

        List<ResultData.OrderRow> rows = new ArrayList<>();
        ResultData data = fixture.applyCommand(query).data();
        assertThat(data).isInstanceOf(ResultData.Page.class);
        while (data instanceof ResultData.Page page) {
            rows.addAll(((ResultData.OrderRows) page.rows()).rows());
            data = fixture.applyCommand(new Command.QueryPage(query, page.nextCursor()))
                    .data();
        }
        rows.addAll(((ResultData.OrderRows) data).rows());

        assertThat(rows).hasSize(2500).doesNotHaveDuplicates().allMatch(row -> row.strategyId() == 2);
    }
}
