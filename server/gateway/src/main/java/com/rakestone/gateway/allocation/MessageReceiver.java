package com.rakestone.gateway.allocation;

import com.rakestone.engine.api.AllocationOutbox;
import com.rakestone.gateway.pipeline.ChunkQueue;
import com.rakestone.protocol.sbe.AllocationConfirmationEntryDecoder;
import com.rakestone.protocol.sbe.AllocationEntryDecoder;
import com.rakestone.protocol.sbe.PeerGenerationEntryDecoder;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Dialer;
import com.rakestone.transport.FrameHandler;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Journals what one replica of another group sends. The state machine discards duplicates. */
final class MessageReceiver implements AutoCloseable {
    private final int peerGroupId;
    private final Dialer dialer;
    private final AllocationOutbox outbox;
    private final ChunkQueue entries;
    private final TransferExchange transfers;
    private final FrameHandler frameHandler = this::onFrame;

    /** Every frame starts with a number and the sender, as a confirmation does. */
    private final AllocationConfirmationEntryDecoder header = new AllocationConfirmationEntryDecoder();

    private @Nullable Connection connection;
    private boolean isPeer;
    private boolean followsMessage;
    private int silentTickCount;
    private int entryCount;

    MessageReceiver(
            int peerGroupId, Dialer dialer, AllocationOutbox outbox, ChunkQueue entries, TransferExchange transfers) {
        this.transfers = transfers;
        this.peerGroupId = peerGroupId;
        this.dialer = dialer;
        this.outbox = outbox;
        this.entries = entries;
    }

    /** A silent connection is replaced, rather than left to TCP's retransmission backoff. */
    void onTick() {
        if (connection == null) {
            silentTickCount = 0;
        } else if (++silentTickCount > AllocationLinks.TICKS_PER_TIMEOUT) {
            connection.close("group " + peerGroupId + " sends no heartbeat");
            silentTickCount = 0;
        } else {
            transfers.sendOffers(connection);
        }
    }

    /** Returns the number of entries journaled. */
    int poll(long nowNs) {
        entryCount = 0;
        boolean isNeeded = outbox.isPeer(peerGroupId) || transfers.needsLink();
        if (isPeer != outbox.isPeer(peerGroupId) || (!isNeeded && !dialer.isIdle())) {
            // A connection that served only the transfers has dropped the peer's other frames.
            dialer.reset();
            isPeer = outbox.isPeer(peerGroupId);
        }
        connection = isNeeded ? dialer.poll(nowNs) : null;
        if (connection != null) {
            connection.flush();
            connection.poll(frameHandler);
        }
        return entryCount;
    }

    /** The next {@link #poll} reconnects, which makes the peer resend every unconfirmed message. */
    @Override
    public void close() {
        dialer.close();
    }

    private boolean onFrame(int type, DirectBuffer buffer, int offset, int length) {
        silentTickCount = 0;
        if (transfers.isTransferFrame(type, buffer, offset, length)) {
            transfers.receiveFrame(Objects.requireNonNull(connection));
            return true;
        }
        if (!isPeer) {
            return true;
        }
        boolean isMessage = type == AllocationEntryDecoder.TEMPLATE_ID && length == AllocationEntryDecoder.BLOCK_LENGTH;
        boolean isConfirmation = type == header.sbeTemplateId() && length == header.sbeBlockLength();
        boolean isGeneration =
                type == PeerGenerationEntryDecoder.TEMPLATE_ID && length == PeerGenerationEntryDecoder.BLOCK_LENGTH;
        if (!(isMessage || isConfirmation || isGeneration)
                || header.wrap(buffer, offset, length, 0).groupId() != peerGroupId) {
            Objects.requireNonNull(connection).refuseFrame(type, length);
            return false;
        }
        if (!entries.hasCapacity()) {
            return false;
        }
        if (!isConfirmation
                || followsMessage
                || header.number() > outbox.getNumberBase(peerGroupId) + outbox.getConfirmedNumber(peerGroupId)) {
            entries.getBuffer().putBytes(entries.claimFrame(type, length), buffer, offset, length);
            entryCount++;
        }
        followsMessage = isMessage;
        return true;
    }
}
