package com.rakestone.simulation.invariant;

import com.rakestone.config.Durability;
import com.rakestone.fixvenue.FixFrames;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.CancelAllEntryDecoder;
import com.rakestone.protocol.sbe.CancelEntryDecoder;
import com.rakestone.protocol.sbe.DeadlineOrderEntryDecoder;
import com.rakestone.protocol.sbe.DenialEventDecoder;
import com.rakestone.protocol.sbe.EventFieldsDecoder;
import com.rakestone.protocol.sbe.ExecutionEventDecoder;
import com.rakestone.protocol.sbe.ExpiredOrderEntryDecoder;
import com.rakestone.protocol.sbe.ExpiredReplaceEntryDecoder;
import com.rakestone.protocol.sbe.NewOrderEntryDecoder;
import com.rakestone.protocol.sbe.OrderEventDecoder;
import com.rakestone.protocol.sbe.ReplaceEntryDecoder;
import com.rakestone.protocol.sbe.ReplaceEventDecoder;
import com.rakestone.protocol.sbe.ShedRunEntryDecoder;
import com.rakestone.protocol.sbe.StreamBatchDecoder;
import com.rakestone.protocol.sbe.UnknownNameOrderEntryDecoder;
import com.rakestone.protocol.sbe.VenueCancelOrderDecoder;
import com.rakestone.protocol.sbe.VenueNewOrderDecoder;
import com.rakestone.protocol.sbe.VenueReplaceOrderDecoder;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.WireFrame;
import com.rakestone.storage.LogPosition;
import com.rakestone.storage.journal.Batch;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongHashSet;
import quickfix.field.ClOrdID;

/**
 * Promise 1: when an event or a venue request is written to a socket, a majority of the voters have held its
 * journal entry, and so they have when a learner receives it. A copy
 * counts when a disk has synced it or, with memory durability, when a socket has delivered it. No replica's own record of
 * its copies is used.
 */
final class TwoCopies implements Invariant {
    /** Each of these entries starts with its client order ID. */
    private static final Set<Integer> REQUEST_ENTRY_TYPES = Set.of(
            NewOrderEntryDecoder.TEMPLATE_ID,
            DeadlineOrderEntryDecoder.TEMPLATE_ID,
            UnknownNameOrderEntryDecoder.TEMPLATE_ID,
            ExpiredOrderEntryDecoder.TEMPLATE_ID,
            ExpiredReplaceEntryDecoder.TEMPLATE_ID,
            ShedRunEntryDecoder.TEMPLATE_ID,
            CancelEntryDecoder.TEMPLATE_ID,
            ReplaceEntryDecoder.TEMPLATE_ID,
            CancelAllEntryDecoder.TEMPLATE_ID);
    /** Each of these frames has its client order ID at the same offset. */
    private static final Set<Integer> VENUE_REQUEST_TYPES = Set.of(
            VenueNewOrderDecoder.TEMPLATE_ID,
            VenueCancelOrderDecoder.TEMPLATE_ID,
            VenueReplaceOrderDecoder.TEMPLATE_ID);

    private static final Set<Integer> EVENT_TYPES = Set.of(
            OrderEventDecoder.TEMPLATE_ID,
            ExecutionEventDecoder.TEMPLATE_ID,
            DenialEventDecoder.TEMPLATE_ID,
            ReplaceEventDecoder.TEMPLATE_ID);

    /** One batch, and the replicas that have held it. */
    private static final class Copies {
        final long epoch;
        final long firstIndex;
        final long lastIndex;
        final LongArrayList clientOrderIds = new LongArrayList();
        final BitSet holderIds = new BitSet();

        Copies(Batch batch) {
            epoch = batch.getEpoch();
            firstIndex = batch.getFirstIndex();
            lastIndex = batch.getLastIndex();
            DirectBuffer buffer = batch.getBuffer();
            for (int offset = batch.getEntriesOffset();
                    offset < batch.getEndOffset();
                    offset += Frame.getFrameLength(buffer, offset)) {
                if (REQUEST_ENTRY_TYPES.contains(Frame.getType(buffer, offset))) {
                    clientOrderIds.addLong(buffer.getLong(offset + Frame.HEADER_LENGTH));
                }
            }
        }
    }

    private final ReplicaGroup group;
    private final Durability durability;
    private final boolean changesVoters;
    private final Map<LogPosition, Copies> copiesByPosition = new HashMap<>();
    private final Set<Copies> minorityCopies = new HashSet<>();
    private final BitSet copiedIndexes = new BitSet();
    private final LongHashSet copiedClientOrderIds = new LongHashSet();
    private final EventFieldsDecoder event = new EventFieldsDecoder();
    private final Batch receivedBatch = new Batch();
    private final Map<Long, Long> initialCommitIndexesByEpoch = new HashMap<>();
    private long highestCopiedEpoch;

    /** If the run changes the voters, the counts of the current primaries. */
    private Set<Integer> voterCounts;

    TwoCopies(ReplicaGroup group, Durability durability, boolean changesVoters) {
        this.changesVoters = changesVoters;
        this.group = group;
        this.durability = durability;
        voterCounts = Set.of(group.listVoters().size());
    }

    @Override
    public void onBatchSynced(GatewayNode gateway, Batch batch) {
        if (gateway.getGroupId() == group.id()) {
            recordCopy(gateway, batch);
        }
    }

    @Override
    public void onFrameReceived(WireFrame frame) {
        if (durability == Durability.MEMORY
                && frame.hasType(WireFrame.Schema.REPLICATION, StreamBatchDecoder.TEMPLATE_ID)
                && group.allGateways().contains(frame.source())) {
            receivedBatch.wrap(frame.buffer(), frame.offset() + StreamBatchDecoder.BLOCK_LENGTH);
            recordCopy((GatewayNode) frame.source(), receivedBatch);
            recordCopy((GatewayNode) frame.destination(), receivedBatch);
        }
    }

    @Override
    public void onFrameSent(WireFrame frame) {
        if (!group.allGateways().contains(frame.source())) {
            return;
        }
        updateVoterCounts();
        if (frame.schema() == WireFrame.Schema.STRATEGY && EVENT_TYPES.contains(frame.type())) {
            event.wrap(frame.buffer(), frame.offset());
            if (!copiedIndexes.get((int) event.journalIndex())
                    || (Event.isOutcome(event.type()) && !copiedClientOrderIds.contains(event.clientOrderId()))) {
                throw createViolation(frame, event.type() + " of index " + event.journalIndex());
            }
        } else if (frame.schema() == WireFrame.Schema.VENUE && VENUE_REQUEST_TYPES.contains(frame.type())) {
            long clientOrderId =
                    frame.buffer().getLong(frame.offset() + VenueNewOrderDecoder.clientOrderIdEncodingOffset());
            if (clientOrderId != 0 && !copiedClientOrderIds.contains(clientOrderId)) {
                throw createViolation(frame, "client order ID " + clientOrderId);
            }
        } else if (frame.schema() == WireFrame.Schema.FIX && FixFrames.isRequest(frame.buffer(), frame.offset())) {
            FixOrderId id = frame.getFixOrderId(ClOrdID.FIELD);
            if (id.getStrategyId() != FixOrderId.GATEWAY_STRATEGY_ID
                    && !copiedClientOrderIds.contains(id.getClientOrderId())) {
                throw createViolation(frame, "client order ID " + id.getClientOrderId());
            }
        } else {
            frame.findOuchOrder()
                    .filter(order -> !copiedClientOrderIds.contains(order.clientOrderId()))
                    .ifPresent(order -> {
                        throw createViolation(frame, "client order ID " + order.clientOrderId());
                    });
        }
    }

    /** Until an epoch's first entry is on a majority, another election could still replace the entries before it. */
    @Override
    public void onStep() {
        updateVoterCounts();
        for (GatewayNode replica : group.allGateways()) {
            long epoch = replica.getPrimaryEpoch();
            if (epoch > highestCopiedEpoch) {
                long commitIndex = replica.getReplica().getStatus().commitIndex();
                if (commitIndex > initialCommitIndexesByEpoch.computeIfAbsent(epoch, key -> commitIndex)) {
                    throw new AssertionError(
                            "EARLY_COMMIT: %s committed index %d before a majority held an entry of epoch %d"
                                    .formatted(replica, commitIndex, epoch));
                }
            }
        }
    }

    private void recordCopy(GatewayNode holder, Batch batch) {
        if (holder.isLearner()) {
            if (!copiedIndexes.get((int) batch.getLastIndex())) {
                throw new AssertionError("UNCOMMITTED_AT_LEARNER: %s has index %d, which no majority has held"
                        .formatted(holder, batch.getLastIndex()));
            }
            return;
        }
        updateVoterCounts();
        Copies copies = copiesByPosition.computeIfAbsent(
                new LogPosition(batch.getEpoch(), batch.getFirstIndex()), position -> new Copies(batch));
        if (copies.holderIds.isEmpty()) {
            minorityCopies.add(copies);
        }
        copies.holderIds.set(holder.getIdentity().replicaId());
        recordIfMajority(copies);
    }

    /** A change of the voters can turn the holders of a batch into a majority. */
    private void updateVoterCounts() {
        if (!changesVoters) {
            return;
        }
        Set<Integer> counts = group.allGateways().stream()
                .filter(replica -> replica.getPrimaryEpoch() != 0)
                .map(primary -> primary.getReplica().getStatus().voterCount())
                .collect(Collectors.toSet());
        if (!counts.equals(voterCounts)) {
            voterCounts = counts;
            List.copyOf(minorityCopies).forEach(this::recordIfMajority);
        }
    }

    /** The voters are the replicas with the lowest IDs. */
    private void recordIfMajority(Copies copies) {
        if (voterCounts.stream()
                        .anyMatch(count -> copies.holderIds.get(0, count).cardinality() > count / 2)
                && minorityCopies.remove(copies)) {
            copiedIndexes.set((int) copies.firstIndex, (int) copies.lastIndex + 1);
            highestCopiedEpoch = Math.max(highestCopiedEpoch, copies.epoch);
            copiedClientOrderIds.addAll(copies.clientOrderIds);
        }
    }

    private AssertionError createViolation(WireFrame frame, String subject) {
        return new AssertionError("TWO_COPIES: %s sent %s to %s before a majority held it with %s durability"
                .formatted(frame.source(), subject, frame.destination(), durability));
    }
}
