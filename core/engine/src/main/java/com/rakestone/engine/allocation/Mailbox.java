package com.rakestone.engine.allocation;

import static com.rakestone.engine.state.PeerTable.CONFIRMED_NUMBER;
import static com.rakestone.engine.state.PeerTable.LAST_NUMBER;
import static com.rakestone.engine.state.PeerTable.RECEIVED_NUMBER;

import com.rakestone.engine.api.AllocationOutbox;
import com.rakestone.engine.api.AllocationSummary;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.AllocationState;
import com.rakestone.engine.state.AllocationTable;
import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.OutboxTable;
import com.rakestone.engine.state.PeerTable;
import com.rakestone.engine.state.ReviewTable;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.protocol.sbe.AllocationEntryDecoder;
import com.rakestone.protocol.sbe.AllocationEntryEncoder;
import com.rakestone.protocol.sbe.AllocationKind;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Numbers the messages to each peer, keeps them until they are confirmed, and accepts each received one once. */
final class Mailbox implements AllocationOutbox {

    /** Exceeds the number of messages to one peer for each second between two restores. */
    private static final int MESSAGE_NUMBER_BITS = 30;

    private final AccountTable accounts;
    private final SymbolTable symbols;
    private final GroupTable group;
    private final ReviewTable review;
    private final EntryContext context;
    private final PeerTable peers;
    private final OutboxTable outbox;
    private final AllocationTable allocations;
    private final UnsafeBuffer body = new UnsafeBuffer(new byte[OutboxTable.BODY.getLength()]);
    private final AllocationEntryEncoder encoder = new AllocationEntryEncoder().wrap(body, 0);
    private final AllocationEntryDecoder decoder =
            new AllocationEntryDecoder().wrap(body, 0, AllocationEntryDecoder.BLOCK_LENGTH, 0);

    Mailbox(
            AllocationState shared,
            AccountTable accounts,
            SymbolTable symbols,
            GroupTable group,
            ReviewTable review,
            EntryContext context) {

        this.accounts = accounts;
        this.symbols = symbols;
        this.group = group;
        this.review = review;
        this.context = context;
        peers = shared.peers;
        outbox = shared.outbox;
        allocations = shared.allocations;
    }

    @Override
    public boolean isPeer(int groupId) {
        return peers.isConfigured(groupId);
    }

    @Override
    public long getLastNumber(int groupId) {
        return peers.get(groupId, LAST_NUMBER);
    }

    @Override
    public long getConfirmedNumber(int groupId) {
        return peers.get(groupId, CONFIRMED_NUMBER);
    }

    @Override
    public long getReceivedNumber(int groupId) {
        return peers.get(groupId, RECEIVED_NUMBER);
    }

    @Override
    public long getNumberBase(int groupId) {
        return (getOwnGeneration() + (isPeer(groupId) ? peers.get(groupId, PeerTable.JOURNAL_GENERATION) : 0))
                << MESSAGE_NUMBER_BITS;
    }

    @Override
    public long getOwnGeneration() {
        return group.get(GroupTable.JOURNAL_GENERATION);
    }

    @Override
    public boolean isSuspended() {
        return group.isSet(GroupTable.IS_RESTORING);
    }

    /** Discards the unconfirmed messages to the peer, and numbers those of both directions from 1 again. */
    void restartNumbering(int groupId) {
        confirmMessages(groupId, getLastNumber(groupId));
        Stream.of(LAST_NUMBER, CONFIRMED_NUMBER, RECEIVED_NUMBER, PeerTable.LAST_CUT_NUMBER)
                .forEach(column -> peers.set(groupId, column, 0));
    }

    void sendBalancesEnd(int groupId) {
        clearMessage(AllocationKind.BALANCES_END);
        sendPreparedMessage(groupId);
    }

    @Override
    public DirectBuffer getMessage(int groupId, long number) {
        outbox.getBytes(outbox.findRow(groupId, number), OutboxTable.BODY, body.byteArray(), 0);
        // The peer would never accept a message that was queued under a mistyped date.
        encoder.tradingDay(Math.min(decoder.tradingDay(), getLatestDay())).number(getNumberBase(groupId) + number);
        return body;
    }

    void sendMessage(int groupId, int row, AllocationKind kind, long amount) {
        prepareMessage(row, kind, amount);
        sendPreparedMessage(groupId);
        if (kind == AllocationKind.FREEZE || kind == AllocationKind.OVERDRAFT) {
            peers.set(groupId, PeerTable.LAST_CUT_NUMBER, getLastNumber(groupId));
        }
    }

    /** Starts a message about the allocation {@code row}, for {@link #sendPreparedMessage}. */
    AllocationEntryEncoder prepareMessage(int row, AllocationKind kind, long amount) {
        clearMessage(kind);
        accounts.putName(
                allocations.getAccountId(row), body.byteArray(), AllocationEntryEncoder.accountEncodingOffset());
        if (allocations.getSymbolId(row) != AllocationTable.NO_SYMBOL) {
            symbols.putName(
                    allocations.getSymbolId(row), body.byteArray(), AllocationEntryEncoder.symbolEncodingOffset());
        }
        return encoder.amount(amount).limitType((short) allocations.getType(row).getIndex());
    }

    private void clearMessage(AllocationKind kind) {
        body.setMemory(0, body.capacity(), (byte) 0);
        encoder.kind(kind).groupId(group.getInt(GroupTable.GROUP_ID)).tradingDay(getLatestDay());
    }

    void sendPreparedMessage(int groupId) {
        long number = peers.add(groupId, LAST_NUMBER, 1);
        if (number == getConfirmedNumber(groupId) + 1) {
            peers.set(groupId, PeerTable.UNCONFIRMED_SINCE_NS, context.journalTimeNs);
        }
        encoder.number(number);
        outbox.setBytes(outbox.insertRow(groupId, number), OutboxTable.BODY, body, 0);
    }

    /**
     * Returns whether {@code message} is the next one from its sender, and counts it as received if so. A message from a
     * later trading day is left for a resend while this group's day is open: the new day has reset the sender's filled
     * notional, and that allocation must not be used a second time in the old day.
     */
    boolean acceptMessage(AllocationEntryDecoder message) {
        int groupId = message.groupId();
        boolean isEarly = group.getTradingDay() == 0
                || (message.tradingDay() > group.getTradingDay() && group.isSet(GroupTable.IS_DAY_OPEN));
        long number = message.number() - getNumberBase(groupId);
        if (isEarly || number != (isPeer(groupId) ? getReceivedNumber(groupId) : 0) + 1) {
            return false;
        }
        peers.addId(groupId);
        peers.set(groupId, RECEIVED_NUMBER, number);
        group.set(GroupTable.LATEST_PEER_DAY, Math.max(getLatestDay(), message.tradingDay()));
        return true;
    }

    void confirmMessages(int groupId, long number) {
        while (isPeer(groupId) && getConfirmedNumber(groupId) < Math.min(number, getLastNumber(groupId))) {
            outbox.deleteRow(outbox.findRow(groupId, peers.add(groupId, CONFIRMED_NUMBER, 1)));
            peers.set(groupId, PeerTable.UNCONFIRMED_SINCE_NS, context.journalTimeNs);
        }
    }

    /** Returns whether the group has confirmed nothing for as long as an order may wait. */
    boolean isUnresponsive(int groupId) {
        return isPeer(groupId)
                && getConfirmedNumber(groupId) < getLastNumber(groupId)
                && context.journalTimeNs - peers.get(groupId, PeerTable.UNCONFIRMED_SINCE_NS)
                        >= group.getMaxAllocationWaitNs();
    }

    List<AllocationSummary.Peer> listPeers() {
        return peers.streamIds()
                .mapToObj(groupId -> new AllocationSummary.Peer(
                        groupId,
                        getLastNumber(groupId),
                        getLastNumber(groupId) - getConfirmedNumber(groupId),
                        getReceivedNumber(groupId),
                        review.isSet(ReviewTable.IS_PENDING)
                                || isSuspended()
                                || peers.isSet(groupId, PeerTable.IS_AWAITING_BALANCES)
                                || peers.isSet(groupId, PeerTable.UNREPORTED_OVERDRAFT_COUNT)
                                || getConfirmedNumber(groupId) < peers.get(groupId, PeerTable.LAST_CUT_NUMBER)))
                .toList();
    }

    private int getLatestDay() {
        return Math.max(group.getTradingDay(), group.getInt(GroupTable.LATEST_PEER_DAY));
    }
}
