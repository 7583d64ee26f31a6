package com.rakestone.ouchvenue;

import com.paritytrading.nassau.soupbintcp.SoupBinTCP;
import com.paritytrading.nassau.soupbintcp.SoupBinTCPServer;
import com.paritytrading.nassau.soupbintcp.SoupBinTCPServerStatusListener;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.agrona.CloseHelper;

/** An {@link OuchExchange} behind Nassau's SoupBinTCP server, on its own thread. No framing code of this module runs. */
public final class NassauServer implements AutoCloseable {
    private final List<Peer> peers = new ArrayList<>();
    private final Queue<Consumer<OuchExchange>> commands = new ConcurrentLinkedQueue<>();
    private final FutureTask<Void> task = new FutureTask<>(this::runServer);
    private final ServerSocketChannel listener;
    private final OuchExchange exchange;
    private volatile boolean isRunning = true;

    /** Takes over {@code exchange}, whose clock must be the system's, and listens on {@code address}. */
    public NassauServer(OuchExchange exchange, InetSocketAddress address) throws IOException {
        this.exchange = exchange;
        listener = ServerSocketChannel.open().bind(address);
        listener.configureBlocking(false);
        new Thread(task, "nassau-server").start();
    }

    public InetSocketAddress getAddress() throws IOException {
        return (InetSocketAddress) listener.getLocalAddress();
    }

    /** Runs {@code command} on the server's thread. */
    public void submitCommand(Consumer<OuchExchange> command) {
        commands.add(command);
    }

    /** Throws the error that stopped the server, if there was one. */
    @Override
    public void close() throws ExecutionException, InterruptedException {
        isRunning = false;
        task.get();
    }

    private Void runServer() throws IOException, InterruptedException {
        try (listener;
                exchange) {
            while (isRunning) {
                for (Consumer<OuchExchange> command = commands.poll(); command != null; command = commands.poll()) {
                    command.accept(exchange);
                }
                SocketChannel channel = listener.accept();
                if (channel != null) {
                    channel.configureBlocking(false);
                    peers.add(new Peer(channel));
                }
                peers.removeIf(peer -> !peer.pollConnection());
                exchange.doWork();
                Thread.sleep(1);
            }
        } finally {
            peers.forEach(peer -> CloseHelper.quietClose(peer.session));
        }
        return null;
    }

    private final class Peer implements SoupBinTCPServerStatusListener {
        private final SoupBinTCPServer session;
        private OuchLogin login;
        private boolean isOpen = true;

        Peer(SocketChannel channel) {
            session = new SoupBinTCPServer(channel, this::processMessage, this);
        }

        /** Returns false once the connection is closed. */
        boolean pollConnection() {
            try {
                if (session.receive() < 0 || (login != null && login.isClosed())) {
                    isOpen = false;
                } else if (login != null && isOpen) {
                    sendReports();
                }
            } catch (IOException failure) {
                isOpen = false;
            }
            if (!isOpen) {
                CloseHelper.quietCloseAll(login, session);
            }
            return isOpen;
        }

        @Override
        public void loginRequest(SoupBinTCPServer server, SoupBinTCP.LoginRequest request) throws IOException {
            try {
                login = exchange.logIn(
                        request.getUsername(),
                        request.getPassword(),
                        request.getRequestedSession(),
                        request.getRequestedSequenceNumber(),
                        () -> {});
                SoupBinTCP.LoginAccepted accepted = new SoupBinTCP.LoginAccepted();
                accepted.setSession(exchange.getSessionName());
                accepted.setSequenceNumber(login.getNextSequence());
                server.accept(accepted);
            } catch (LoginRejectedException rejection) {
                SoupBinTCP.LoginRejected rejected = new SoupBinTCP.LoginRejected();
                rejected.setRejectReasonCode(rejection.getRejectCode());
                server.reject(rejected);
                isOpen = false;
            }
        }

        @Override
        public void logoutRequest(SoupBinTCPServer server) {
            isOpen = false;
        }

        @Override
        public void heartbeatTimeout(SoupBinTCPServer server) {
            isOpen = false;
        }

        private void processMessage(ByteBuffer message) throws IOException {
            if (login == null) {
                throw new IOException("a message precedes the login");
            }
            login.processMessage(message, System.nanoTime());
        }

        private void sendReports() throws IOException {
            for (ByteBuffer report = login.readReport(); report != null; report = login.readReport()) {
                session.send(report);
            }
            if (login.isAtEndOfSession()) {
                session.endSession();
                isOpen = false;
            } else {
                session.keepAlive();
            }
        }
    }
}
