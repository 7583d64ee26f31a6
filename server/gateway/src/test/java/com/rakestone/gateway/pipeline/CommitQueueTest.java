package com.rakestone.gateway.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.TickEntryEncoder;
import com.rakestone.storage.LogPosition;
import com.rakestone.storage.journal.Batch;
import com.rakestone.storage.journal.BatchBuilder;
import com.rakestone.storage.snapshot.Snapshot;
import java.util.ArrayList;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.api.Test;

class CommitQueueTest {
    private final CommitQueue queue = new CommitQueue(4096, () -> {});

    @Test
    void messageOvertakesEarlierBatchesAndPrecedesLaterOnes() {
        offerBatch(1);
        queue.sendMessage(new ReplicaMessage.SteppedDown());
        offerBatch(2);

        assertThat(pollIndexes()).isEmpty();
        assertThat(queue.pollMessage()).isEqualTo(new ReplicaMessage.SteppedDown());
        assertThat(pollIndexes()).containsExactly(1L, 2L);
    }

    @Test
    void snapshotDiscardsOnlyTheBatchesBeforeItEvenIfItIsOlder() {
        offerBatch(7);
        assertThat(pollIndexes()).containsExactly(7L);
        offerBatch(8);
        offerBatch(9);
        queue.sendMessage(new ReplicaMessage.SnapshotInstalled(
                new Snapshot(1, 1, new LogPosition(1, 5), 0, 0, 0, List.of(), false)));
        offerBatch(6);

        assertThat(queue.pollMessage()).isInstanceOf(ReplicaMessage.SnapshotInstalled.class);
        assertThat(pollIndexes()).containsExactly(6L);
    }

    private void offerBatch(long index) {
        BatchBuilder builder = new BatchBuilder(Batch.MAX_LENGTH);
        builder.append(TickEntryEncoder.TEMPLATE_ID, new ExpandableArrayBuffer(), 0, TickEntryEncoder.BLOCK_LENGTH);
        assertThat(queue.offerBatch(builder.seal(1, index, 0, 0))).isTrue();
    }

    private List<Long> pollIndexes() {
        List<Long> indexes = new ArrayList<>();
        queue.pollBatches((type, buffer, offset, length) ->
                indexes.add(new Batch().wrap(buffer, offset).getFirstIndex()));
        return indexes;
    }
}
