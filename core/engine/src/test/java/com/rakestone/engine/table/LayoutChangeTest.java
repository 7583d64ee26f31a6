package com.rakestone.engine.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.rakestone.engine.Snapshots;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The next build reorders, widens and adds columns, and adds a table. */
class LayoutChangeTest {
    private final Build current = new Build(" price:0:64 quantity:64:16 name:128:[1]", "orders");
    private final Build next = new Build(" is_hidden:0:1 quantity:1:32 name:64:[2] price:192:64", "baskets", "orders");

    @Test
    void buildsHaveEqualDigestsAndReadEachOthersSnapshotsWhileNewColumnsAreZero() throws IOException {
        current.appendOrder(500, 20);
        next.appendOrder(500, 20);
        assertThat(next.tables.getDigest()).isEqualTo(current.tables.getDigest());

        next.appendOrder(7, -1);
        current.loadSnapshotOf(next);
        current.appendOrder(8, 9);
        next.loadSnapshotOf(current);

        for (Build build : List.of(current, next)) {
            assertThat(build.orders.size()).isEqualTo(3);
            assertThat(build.orders.get(1, build.getColumn("quantity"))).isEqualTo(500);
            assertThat(build.orders.get(2, build.getColumn("price"))).isEqualTo(-1);
            assertThat(build.orders.get(3, build.getColumn("name.0"))).isEqualTo('X');
            build.orders.clearRow(2);
        }
        assertThat(next.tables.getDigest()).isEqualTo(current.tables.getDigest());
    }

    @Test
    void valueInUnknownColumnIsRefused() {
        next.orders.set(next.appendOrder(1, 1), next.getColumn("is_hidden"), 1);
        assertRefused("value 1 of column orders.is_hidden");
    }

    @Test
    void valueThatIsTooWideIsRefused() {
        next.appendOrder(70_000, 1);
        assertRefused("value 70000 of column orders.quantity");
    }

    @Test
    void rowOfUnknownTableIsRefused() {
        ((ListTable) next.tables.getTablesByName().get("baskets")).appendRow();
        assertRefused("column baskets.header.size");
    }

    private void assertRefused(String expectedDetail) {
        assertThatIOException().isThrownBy(() -> current.loadSnapshotOf(next)).withMessageContaining(expectedDetail);
        assertThat(current.tables.getDigest()).isZero();
    }

    private static final class Build {
        final TableSet tables = new TableSet();
        final ListTable orders;
        private final RowLayout layout;

        Build(String description, String... tableNames) {
            layout = RowLayout.parseDescription(description);
            for (String name : tableNames) {
                tables.addTable(name, new ListTable(layout, 1));
            }
            orders = (ListTable) tables.getTablesByName().get("orders");
        }

        Column getColumn(String name) {
            return layout.getColumnsByName().get(name);
        }

        int appendOrder(long quantity, long price) {
            int row = orders.appendRow();
            orders.set(row, getColumn("quantity"), quantity);
            orders.set(row, getColumn("price"), price);
            orders.set(row, getColumn("name.0"), 'X');
            return row;
        }

        void loadSnapshotOf(Build source) throws IOException {
            tables.loadSnapshot(
                    new ByteArrayInputStream(Snapshots.readSnapshot(source.tables.startSnapshot(), () -> {})));
        }
    }
}
