package com.rakestone.engine.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.fix.FixLayer;
import com.rakestone.engine.ouch.OuchLayer;
import com.rakestone.engine.state.CarriedExposureTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.engine.table.RowTable;
import com.rakestone.legacy.v4.engine.state.DoubtfulPositionTable;
import com.rakestone.legacy.v4.engine.table.TableSet;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StateConversionTest {
    /** A value that only a user's data has would otherwise stop every replica at the activation. */
    @Test
    void everyColumnOfVersion4IsConsumedOrFitsLiveColumn() {
        var frozenState =
                new com.rakestone.legacy.v4.engine.state.State(com.rakestone.legacy.v4.engine.api.Capacities.MINIMAL);

        assertThat(new StateConversion(frozenState.tables.exportTables())
                        .listUnconvertibleColumns(
                                OuchLayer.addTables(FixLayer.addTables(new State(Capacities.MINIMAL)))))
                .as("columns that need a ConversionStep")
                .isEmpty();
    }

    @Test
    void columnIsCopiedByNameUnlessConsumed() {
        RowLayout layout = new RowLayout();
        Column quantity = layout.addLong("quantity");
        Column price = layout.addBits("price", 9);
        RowTable orders = new RowTable(layout, 1);
        OldTables oldTables = createOldOrders();

        assertThat(oldTables.consumeColumn("orders", "quantity").applyAsLong(2)).isEqualTo(7);
        oldTables.copyColumns(Map.of("orders", orders));

        assertThat(orders.get(2, price)).isEqualTo(300);
        assertThat(orders.get(2, quantity)).isZero();
    }

    @Test
    void valueWithoutLiveTableIsError() {
        assertThatThrownBy(() -> createOldOrders().copyColumns(Map.of()))
                .hasMessageContaining("the value 300 of column orders.price in row 2");
    }

    @Test
    void valueWithoutLiveColumnOrInTooNarrowOneIsError() {
        RowLayout layout = new RowLayout();
        layout.addBits("price", 8);
        Map<String, RowTable> liveTables = Map.of("orders", new RowTable(layout, 1));
        OldTables oldTables = createOldOrders();

        assertThat(oldTables.listUnconvertibleColumns(liveTables))
                .containsExactly("orders.price", "orders.quantity", "orders.unused");
        assertThatThrownBy(() -> oldTables.copyColumns(liveTables)).hasMessageContaining("orders.price");
        oldTables.consumeColumn("orders", "price");
        assertThatThrownBy(() -> oldTables.copyColumns(liveTables)).hasMessageContaining("orders.quantity");
    }

    @Test
    void misspeltNameIsError() {
        assertThatThrownBy(() -> createOldOrders().getColumn("orders", "prize")).hasMessageContaining("prize");
        assertThatThrownBy(() -> createOldOrders().getRowLimit("order")).hasMessageContaining("no table order ");
    }

    private static OldTables createOldOrders() {
        var layout = new com.rakestone.legacy.v4.engine.table.RowLayout();
        var price = layout.addLong("price");
        var quantity = layout.addBits("quantity", 8);
        layout.addFlag("unused");
        var orders = new com.rakestone.legacy.v4.engine.table.RowTable(layout, 1);
        orders.ensureRow(2);
        orders.set(2, price, 300);
        orders.set(2, quantity, 7);
        return new OldTables(new TableSet().addTable("orders", orders).exportTables());
    }

    @Test
    void quantityInDoubtStaysReservedUntilClearBreaks() {
        var frozenState =
                new com.rakestone.legacy.v4.engine.state.State(com.rakestone.legacy.v4.engine.api.Capacities.MINIMAL);
        int doubt = frozenState.doubtfulPositions.insertRow(0, 5);
        frozenState.doubtfulPositions.set(doubt, DoubtfulPositionTable.RESERVED_SELLS, 4);
        State state = new State(Capacities.MINIMAL);

        new DoubtfulPositionStep(new OldTables(frozenState.tables.exportTables())).fillTables(state);

        CarriedExposureTable rows = state.carriedExposure;
        assertThat(rows.streamSessionRows(CarriedExposureTable.UNRECONCILED).boxed())
                .extracting(rows::getPosition, rows::isSell, row -> rows.get(row, CarriedExposureTable.QUANTITY))
                .containsExactly(tuple(5, true, 4L));
    }
}
