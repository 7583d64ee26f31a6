package com.rakestone.gateway.allocation;

import com.rakestone.engine.api.AllocationOutbox;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.AllocationConfirmationEntryEncoder;
import com.rakestone.protocol.sbe.AllocationEntryEncoder;
import com.rakestone.protocol.sbe.PeerGenerationEntryEncoder;
import com.rakestone.transport.Connection;
import com.rakestone.transport.FrameHandler;
import org.agrona.DirectBuffer;

/** Writes this group's messages and confirmations to a connection that another group's primary has opened. */
final class MessageSender implements AutoCloseable {
    private final int ownGroupId;
    private final int peerGroupId;
    private final Connection connection;
    private final AllocationOutbox outbox;
    private final TransferExchange transfers;
    private final FrameHandler frameHandler = this::onFrame;
    private final AllocationConfirmationEntryEncoder confirmation = new AllocationConfirmationEntryEncoder();
    private long numberBase;
    private long lastSentNumber;
    private long lastReportedNumber;
    private long confirmedNumberAtLastCheck;
    private boolean isConfirmationDue = true;
    private boolean isPrimary;
    private int tickCount;

    MessageSender(
            int ownGroupId,
            int peerGroupId,
            Connection connection,
            AllocationOutbox outbox,
            TransferExchange transfers) {
        this.transfers = transfers;
        this.ownGroupId = ownGroupId;
        this.peerGroupId = peerGroupId;
        this.connection = connection;
        this.outbox = outbox;
    }

    int getPeerGroupId() {
        return peerGroupId;
    }

    boolean isOpen() {
        return connection.isOpen();
    }

    /** A confirmation doubles as the heartbeat, so a standby sends it too. */
    void onTick(boolean isPrimary) {
        if (isPrimary) {
            transfers.sendOffers(connection);
        }
        isConfirmationDue = true;
        if (++tickCount % AllocationLinks.TICKS_PER_TIMEOUT == 0 && outbox.isPeer(peerGroupId)) {
            long confirmedNumber = outbox.getConfirmedNumber(peerGroupId);
            if (confirmedNumber == confirmedNumberAtLastCheck) {
                // The receiver's state machine has left messages for a resend.
                lastSentNumber = confirmedNumber;
            }
            confirmedNumberAtLastCheck = confirmedNumber;
        }
    }

    /** Returns the number of messages sent. */
    int poll(boolean isPrimary) {
        this.isPrimary = isPrimary;
        connection.poll(frameHandler);
        boolean isPeer = outbox.isPeer(peerGroupId) && !outbox.isSuspended() && tryAnnounceGeneration();
        long receivedNumber = isPeer ? numberBase + outbox.getReceivedNumber(peerGroupId) : 0;
        int messageCount = isPrimary && isPeer ? sendMessages() : 0;
        // The entry after the messages makes the receiver retry its waiting orders.
        isConfirmationDue |= messageCount > 0 || (isPrimary && receivedNumber != lastReportedNumber);
        if (isConfirmationDue) {
            sendConfirmation(receivedNumber);
        }
        connection.flush();
        return messageCount;
    }

    @Override
    public void close() {
        connection.close();
    }

    private boolean onFrame(int type, DirectBuffer buffer, int offset, int length) {
        if (!transfers.isTransferFrame(type, buffer, offset, length)) {
            connection.refuseFrame(type, length);
            return false;
        }
        if (isPrimary) {
            transfers.receiveFrame(connection);
        }
        return true;
    }

    /** The announcement precedes every number with a new base. Returns false while it does not fit. */
    private boolean tryAnnounceGeneration() {
        if (numberBase == outbox.getNumberBase(peerGroupId)) {
            return true;
        }
        if (connection.getSendSpace() < Frame.HEADER_LENGTH + PeerGenerationEntryEncoder.BLOCK_LENGTH) {
            return false;
        }
        connection
                .claimMessage(new PeerGenerationEntryEncoder())
                .journalGeneration(outbox.getOwnGeneration())
                .groupId(ownGroupId);
        numberBase = outbox.getNumberBase(peerGroupId);
        lastSentNumber = 0;
        return true;
    }

    private int sendMessages() {
        lastSentNumber = Math.max(lastSentNumber, outbox.getConfirmedNumber(peerGroupId));
        int messageCount = 0;
        while (lastSentNumber < outbox.getLastNumber(peerGroupId)
                && connection.offer(
                        AllocationEntryEncoder.TEMPLATE_ID,
                        outbox.getMessage(peerGroupId, lastSentNumber + 1),
                        0,
                        AllocationEntryEncoder.BLOCK_LENGTH)) {
            lastSentNumber++;
            messageCount++;
        }
        return messageCount;
    }

    private void sendConfirmation(long receivedNumber) {
        int offset = connection.claim(confirmation.sbeTemplateId(), confirmation.sbeBlockLength());
        if (offset != Connection.BACK_PRESSURED) {
            confirmation
                    .wrap(connection.getSendBuffer(), offset)
                    .number(receivedNumber)
                    .groupId(ownGroupId);
            lastReportedNumber = receivedNumber;
            isConfirmationDue = false;
        }
    }
}
