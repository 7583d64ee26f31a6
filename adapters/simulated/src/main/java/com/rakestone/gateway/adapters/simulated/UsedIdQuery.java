package com.rakestone.gateway.adapters.simulated;

import com.rakestone.gateway.session.SessionJournal;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.sbe.UsedIdEntryEncoder;
import com.rakestone.protocol.sbe.VenueUsedIdQueryEncoder;
import com.rakestone.protocol.sbe.VenueUsedIdReplyDecoder;
import com.rakestone.transport.Connection;

/** Asks the venue for each strategy's highest client order ID. Its reports lack the IDs of cancels and replaces. */
final class UsedIdQuery {
    private final Connection connection;
    private final SessionJournal journal;

    private int previousStrategyId;
    private boolean isAwaitingReply;
    private boolean isComplete;

    UsedIdQuery(Connection connection, SessionJournal journal) {
        this.connection = connection;
        this.journal = journal;
    }

    /** Returns whether every ID is journaled. Only a restored group needs them. */
    boolean sendQuery() {
        if (isComplete
                || journal.getReferenceData().journalGeneration() == 0
                || connection.getProtocolVersion() < Versions.V3) {
            return true;
        }
        if (!isAwaitingReply
                && connection.getSendSpace() >= Frame.HEADER_LENGTH + VenueUsedIdQueryEncoder.BLOCK_LENGTH) {
            connection.claimMessage(new VenueUsedIdQueryEncoder()).previousStrategyId(previousStrategyId);
            isAwaitingReply = true;
        }
        return false;
    }

    boolean isAwaitingReply() {
        return isAwaitingReply;
    }

    void onReply(VenueUsedIdReplyDecoder reply) {
        isAwaitingReply = false;
        isComplete = reply.strategyId() <= previousStrategyId;
        previousStrategyId = reply.strategyId();
        if (!isComplete) {
            journal.claimEntry(new UsedIdEntryEncoder())
                    .clientOrderId(reply.clientOrderId())
                    .tradingDay(reply.tradingDay())
                    .strategyId(reply.strategyId())
                    .sessionId(journal.getSessionId());
        }
    }
}
