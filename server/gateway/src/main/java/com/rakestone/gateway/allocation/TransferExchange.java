package com.rakestone.gateway.allocation;

import com.rakestone.engine.admin.TransferView;
import com.rakestone.engine.table.SlotTable;
import com.rakestone.gateway.pipeline.ChunkQueue;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.MovedExecutionEntryDecoder;
import com.rakestone.protocol.sbe.MovedExecutionEntryEncoder;
import com.rakestone.transport.Connection;
import org.agrona.DirectBuffer;

/**
 * Offers the executions of moved accounts on one connection to another group, and books those that it offers. Both ends
 * of a connection do so, because only the younger of two groups may know the other's addresses.
 */
final class TransferExchange {
    private static final int MIN_PROTOCOL_VERSION = 3;
    private static final int MAX_OFFERS_PER_TICK = 16;
    private static final int FRAME_LENGTH = Frame.HEADER_LENGTH + MovedExecutionEntryEncoder.BLOCK_LENGTH;

    private final int ownGroupId;
    private final int peerGroupId;
    private final TransferView view;
    private final ChunkQueue entries;
    private final MovedExecutionEntryDecoder decoder = new MovedExecutionEntryDecoder();
    private final MovedExecutionEntryEncoder encoder = new MovedExecutionEntryEncoder();
    private int lastOfferedRow;

    TransferExchange(int ownGroupId, int peerGroupId, TransferView view, ChunkQueue entries) {
        this.ownGroupId = ownGroupId;
        this.peerGroupId = peerGroupId;
        this.view = view;
        this.entries = entries;
    }

    boolean needsLink() {
        return view.needsLinks();
    }

    /** An offer is repeated until its holder returns it, so any frame may be lost. Only the primary calls it. */
    void sendOffers(Connection connection) {
        if (!connection.isOpen() || connection.getProtocolVersion() < MIN_PROTOCOL_VERSION) {
            return;
        }
        for (int count = 0; count < MAX_OFFERS_PER_TICK && connection.getSendSpace() >= FRAME_LENGTH; count++) {
            lastOfferedRow = view.findNextOffer(lastOfferedRow);
            if (lastOfferedRow == SlotTable.NO_ROW) {
                return;
            }
            view.encodeOffer(
                    lastOfferedRow,
                    connection.claimMessage(encoder).groupId(ownGroupId).isBooked((short) 0));
        }
    }

    boolean isTransferFrame(int type, DirectBuffer buffer, int offset, int length) {
        return type == decoder.sbeTemplateId()
                && length == decoder.sbeBlockLength()
                && decoder.wrap(buffer, offset, length, 0).groupId() == peerGroupId;
    }

    /** Handles the frame that {@link #isTransferFrame} has just accepted. Only the primary calls it. */
    void receiveFrame(Connection connection) {
        boolean isOffer = decoder.isBooked() == 0;
        if (isOffer && !view.canBookExecution(decoder)) {
            return;
        }
        if (isOffer && view.isTransferBooked(decoder.transferId())) {
            returnOffer(connection);
        } else if (entries.hasCapacity()) {
            int length = decoder.sbeBlockLength();
            int entryOffset = entries.claimFrame(decoder.sbeTemplateId(), length);
            entries.getBuffer().putBytes(entryOffset, decoder.buffer(), decoder.offset(), length);
        }
    }

    private void returnOffer(Connection connection) {
        if (connection.getSendSpace() >= FRAME_LENGTH) {
            connection.claimMessage(encoder);
            encoder.buffer().putBytes(encoder.offset(), decoder.buffer(), decoder.offset(), decoder.sbeBlockLength());
            encoder.groupId(ownGroupId).isBooked((short) 1);
        }
    }
}
