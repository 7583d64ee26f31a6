package com.rakestone.gateway.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.table.RowLayout;
import com.rakestone.engine.table.RowTable;
import com.rakestone.engine.table.TableSet;
import com.rakestone.storage.LogPosition;
import com.rakestone.storage.ReplicaIdentity;
import com.rakestone.storage.Storage;
import com.rakestone.storage.StorageContext;
import com.rakestone.storage.StorageOptions;
import com.rakestone.storage.memory.MemoryDisk;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SnapshotCaptureTest {
    private static final int ROW_COUNT = 100_000;
    private static final int LONG_CYCLE_ENTRY_COUNT = 2000;

    @Test
    void scanAdvancesInProportionToTheEntriesOfADutyCycle() {
        RowLayout layout = new RowLayout();
        layout.addLong("value");
        RowTable table = new RowTable(layout, ROW_COUNT);
        table.ensureRow(ROW_COUNT - 1);
        try (Storage storage = Storage.open(
                        StorageContext.of(new MemoryDisk(), () -> 0),
                        new ReplicaIdentity(1, 1, 0),
                        StorageOptions.small());
                SnapshotCapture capture = new SnapshotCapture(
                        storage.getSnapshots().beginSnapshot(new LogPosition(1, 1), 0),
                        new TableSet().addTable("table", table).startSnapshot(),
                        new CompletableFuture<>(),
                        () -> true,
                        Runnable::run)) {
            assertThat(capture.poll(0)).isBetween(1, LONG_CYCLE_ENTRY_COUNT);
            assertThat(capture.poll(LONG_CYCLE_ENTRY_COUNT)).isBetween(4 * LONG_CYCLE_ENTRY_COUNT, ROW_COUNT / 2);
        }
    }
}
