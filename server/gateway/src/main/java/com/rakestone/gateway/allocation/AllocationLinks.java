package com.rakestone.gateway.allocation;

import com.rakestone.engine.Engine;
import com.rakestone.gateway.pipeline.EngineChannel;
import com.rakestone.gateway.pipeline.SequencerChannel;
import com.rakestone.replication.Quorum;
import com.rakestone.transport.BufferSizes;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Credential;
import com.rakestone.transport.Dialer;
import com.rakestone.transport.IntervalTimer;
import com.rakestone.transport.Principal;
import com.rakestone.transport.TransportContext;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;
import org.agrona.concurrent.Agent;

/** The connections to and from other groups. It runs on the engine stage's thread, since it reads the state machine. */
public final class AllocationLinks implements Agent, AutoCloseable {
    static final int TICKS_PER_TIMEOUT = 10;

    private static final long TICK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final BufferSizes RECEIVER_BUFFERS = new BufferSizes(16 * 1024, 4 * 1024);

    /** One for each replica of a group. A further connection replaces the oldest, which its opener has abandoned. */
    private static final int MAX_SENDERS_PER_GROUP = Quorum.MAX_VOTER_COUNT;

    private final TransportContext transport;
    private final SequencerChannel sequencerChannel;
    private final EngineChannel engineChannel;
    private final Engine engine;
    private final int ownGroupId;
    private final IntervalTimer timer;
    private final List<MessageReceiver> receivers = new ArrayList<>();
    private final List<MessageSender> senders = new ArrayList<>();
    private long servingEpoch;

    /** {@code credential} is this group's key with {@code Role.GROUP}. */
    public AllocationLinks(
            TransportContext transport,
            Credential credential,
            List<PeerGroup> peers,
            SequencerChannel sequencerChannel,
            EngineChannel engineChannel,
            Engine engine) {
        this.transport = transport;
        this.sequencerChannel = sequencerChannel;
        this.engineChannel = engineChannel;
        this.engine = engine;
        ownGroupId = credential.getPrincipal().id();
        timer = new IntervalTimer(TICK_INTERVAL_NS, transport.clock().nanoTime());
        for (PeerGroup peer : peers) {
            for (InetSocketAddress address : peer.addresses()) {
                Dialer dialer = new Dialer(transport, address, credential, RECEIVER_BUFFERS, TICK_INTERVAL_NS);
                receivers.add(new MessageReceiver(
                        peer.groupId(),
                        dialer,
                        engine.getAllocationOutbox(),
                        sequencerChannel.engineEntries,
                        createExchange(peer.groupId())));
            }
        }
    }

    /** Takes over an authenticated connection from another group. It is called on the thread that accepted it. */
    public void acceptConnection(Principal principal, Connection connection) {
        connection.detach();
        engineChannel.tasks.execute(() -> addSender(principal.id(), connection));
    }

    /** The old process of a moved replica may still send heartbeats, so its connection would never time out. */
    public void onReplicaMoved() {
        engineChannel.tasks.execute(() -> receivers.forEach(MessageReceiver::close));
    }

    @Override
    public int doWork() {
        // A group without a trading day accepts no message yet.
        long epoch = engine.getTradingDay() == 0 ? 0 : engineChannel.servingEpoch;
        if (epoch != servingEpoch) {
            // Entries of the previous epoch may have been lost, and a new connection has them sent again.
            receivers.forEach(MessageReceiver::close);
            servingEpoch = epoch;
        }
        long nowNs = transport.clock().nanoTime();
        if (timer.pollTick(nowNs)) {
            senders.removeIf(sender -> !sender.isOpen());
            senders.forEach(sender -> sender.onTick(epoch != 0));
            receivers.forEach(MessageReceiver::onTick);
        }
        int workCount = 0;
        for (int index = 0; index < senders.size(); index++) {
            workCount += senders.get(index).poll(epoch != 0);
        }
        for (int index = 0; epoch != 0 && index < receivers.size(); index++) {
            workCount += receivers.get(index).poll(nowNs);
        }
        sequencerChannel.engineEntries.publish();
        return workCount;
    }

    @Override
    public String roleName() {
        return "allocation-links";
    }

    @Override
    public void close() {
        CloseHelper.closeAll(receivers);
        CloseHelper.closeAll(senders);
    }

    private void addSender(int peerGroupId, Connection connection) {
        List<MessageSender> earlierSenders = senders.stream()
                .filter(sender -> sender.isOpen() && sender.getPeerGroupId() == peerGroupId)
                .toList();
        if (earlierSenders.size() >= MAX_SENDERS_PER_GROUP) {
            earlierSenders.get(0).close();
        }
        connection.attach(transport.poller());
        senders.add(new MessageSender(
                ownGroupId, peerGroupId, connection, engine.getAllocationOutbox(), createExchange(peerGroupId)));
    }

    private TransferExchange createExchange(int peerGroupId) {
        return new TransferExchange(ownGroupId, peerGroupId, engine.getTransferView(), sequencerChannel.engineEntries);
    }
}
