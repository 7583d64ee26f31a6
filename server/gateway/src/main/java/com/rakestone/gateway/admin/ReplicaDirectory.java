package com.rakestone.gateway.admin;

import com.rakestone.admin.AdminReply;
import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.Outcome;
import com.rakestone.config.Address;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.toml.InvalidSettingException;
import com.rakestone.transport.Listener;
import com.rakestone.transport.Network;
import com.rakestone.transport.Poller;
import com.rakestone.transport.Socket;
import com.rakestone.transport.TransportContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The addresses that {@code move-replica} has given to replicas since this process read its file. Thread-safe. */
public final class ReplicaDirectory {
    private final ClusterConfiguration configured;
    private final Map<InetSocketAddress, Address> movedByConfiguredAddress = new ConcurrentHashMap<>();
    private volatile ClusterConfiguration current;
    private volatile Runnable moveListener = () -> {};

    public ReplicaDirectory(ClusterConfiguration configured) {
        this.configured = configured;
        current = configured;
    }

    /** Returns the configuration with the moved replicas' new addresses. */
    public ClusterConfiguration getConfiguration() {
        return current;
    }

    /** {@code listener} runs on the admin thread after each move. */
    public void setMoveListener(Runnable listener) {
        moveListener = listener;
    }

    /** Returns a context in which each attempt to connect to a replica's configured address goes to its current one. */
    public TransportContext redirectConnections(TransportContext context) {
        return context.withNetwork(new RedirectingNetwork(context.network()));
    }

    /** Only the admin thread calls it. */
    AdminReply recordMove(AdminRequest.AnnounceMove move) {
        List<Address> addresses = configured.groups().stream()
                .filter(group -> group.id() == move.groupId()
                        && move.replicaId() >= 0
                        && move.replicaId() < group.countMembers())
                .flatMap(group -> group.getReplica(move.replicaId()).getAddresses().stream())
                .toList();
        if (addresses.size() != move.addresses().size()) {
            return AdminReply.ofRefusal(
                    "replica %d of group %d has %d addresses in this gateway's file, but the request has %d"
                            .formatted(
                                    move.replicaId(),
                                    move.groupId(),
                                    addresses.size(),
                                    move.addresses().size()));
        }
        Map<InetSocketAddress, Address> moved = new HashMap<>(movedByConfiguredAddress);
        for (int index = 0; index < addresses.size(); index++) {
            moved.put(addresses.get(index).toSocketAddress(), move.addresses().get(index));
        }
        try {
            current = configured.mapAddresses(address -> moved.getOrDefault(address.toSocketAddress(), address));
        } catch (InvalidSettingException conflict) {
            return AdminReply.ofRefusal(String.valueOf(conflict.getMessage()));
        }
        movedByConfiguredAddress.putAll(moved);
        moveListener.run();
        return AdminReply.ofMessage(Outcome.DONE, "");
    }

    private InetSocketAddress resolveAddress(InetSocketAddress configuredAddress) {
        Address moved = movedByConfiguredAddress.get(configuredAddress);
        return moved == null ? configuredAddress : moved.toSocketAddress();
    }

    private final class RedirectingNetwork implements Network {
        private final Network delegate;

        RedirectingNetwork(Network delegate) {
            this.delegate = delegate;
        }

        @Override
        public Poller createPoller() {
            return delegate.createPoller();
        }

        @Override
        public Listener listen(InetSocketAddress address, Poller poller) {
            return delegate.listen(address, poller);
        }

        @Override
        public Socket connect(InetSocketAddress address) throws IOException {
            return delegate.connect(resolveAddress(address));
        }

        @Override
        public Socket connect(InetSocketAddress address, int firstAddressIndex) throws IOException {
            return delegate.connect(resolveAddress(address), firstAddressIndex);
        }

        @Override
        public ByteBuffer allocateBuffer(int capacity) {
            return delegate.allocateBuffer(capacity);
        }

        @Override
        public Network getPlaintextNetwork() {
            return new RedirectingNetwork(delegate.getPlaintextNetwork());
        }
    }
}
