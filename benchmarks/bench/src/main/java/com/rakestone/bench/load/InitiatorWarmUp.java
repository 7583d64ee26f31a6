package com.rakestone.bench.load;

import com.rakestone.bench.support.Waits;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.sbe.Side;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import quickfix.ApplicationAdapter;
import quickfix.CompositeLogFactory;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.FieldNotFound;
import quickfix.LogFactory;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketAcceptor;
import quickfix.SocketInitiator;

/** Compiles QuickFIX/J before time 0, with a private session on loopback. */
final class InitiatorWarmUp extends ApplicationAdapter {
    private static final SessionID CLIENT = new SessionID("FIX.4.4", "WARM_UP_CLIENT", "WARM_UP_SERVER");
    private static final SessionID SERVER = new SessionID("FIX.4.4", "WARM_UP_SERVER", "WARM_UP_CLIENT");
    private static final Duration MAX_DURATION = Duration.ofSeconds(5);
    private static final int MAX_PENDING_COUNT = 64;

    private final AtomicInteger answerCount = new AtomicInteger();

    void exchangeOrders(long orderCount) {
        LogFactory logs = new CompositeLogFactory(new LogFactory[0]);
        try {
            SessionSettings serverSettings = createSettings(
                    SERVER,
                    Map.of("ConnectionType", "acceptor", "SocketAcceptAddress", "127.0.0.1", "SocketAcceptPort", "0"));
            SocketAcceptor server = new SocketAcceptor(
                    this, new MemoryStoreFactory(), serverSettings, logs, new DefaultMessageFactory());
            server.start();
            int port =
                    ((InetSocketAddress) server.getEndpoints().iterator().next().getLocalAddress()).getPort();
            SessionSettings clientSettings = createSettings(
                    CLIENT,
                    Map.of(
                            "ConnectionType",
                            "initiator",
                            "SocketConnectHost",
                            "127.0.0.1",
                            "SocketConnectPort",
                            Integer.toString(port)));
            SocketInitiator client = new SocketInitiator(
                    this, new MemoryStoreFactory(), clientSettings, logs, new DefaultMessageFactory());
            client.start();
            if (Waits.waitUntil(client::isLoggedOn, MAX_DURATION)) {
                sendOrders(orderCount);
            }
            client.stop(true);
            server.stop(true);
        } catch (ConfigError cause) {
            throw new IllegalStateException(cause);
        }
    }

    @Override
    public void fromApp(Message message, SessionID sessionId) throws FieldNotFound {
        if (sessionId.equals(CLIENT)) {
            FixReport.decode(message, System.nanoTime(), answerCount.incrementAndGet());
            return;
        }
        message.getHeader().setString(35, "8");
        message.removeField(100);
        Map.of(37, "1", 17, "1", 150, "A", 39, "A", 151, "1", 14, "0", 6, "0").forEach(message::setString);
        Session.lookupSession(SERVER).send(message);
    }

    private void sendOrders(long orderCount) {
        TraceRow order = new TraceRow();
        order.account = "ACCOUNT";
        order.venue = "VENUE";
        order.symbol = "SYMBOL";
        order.side = Side.BUY;
        long deadlineNs = System.nanoTime() + MAX_DURATION.toNanos();
        while (order.clientOrderId < orderCount && System.nanoTime() - deadlineNs < 0) {
            if (order.clientOrderId - answerCount.get() < MAX_PENDING_COUNT) {
                order.quantity = ++order.clientOrderId;
                order.price = order.clientOrderId;
                Session.lookupSession(CLIENT).send(QuickFixInitiator.createMessage(order));
            } else {
                LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(50));
            }
        }
    }

    private static SessionSettings createSettings(SessionID sessionId, Map<String, String> values) {
        SessionSettings settings = new SessionSettings();
        values.forEach((key, value) -> settings.setString(sessionId, key, value));
        settings.setString(sessionId, "NonStopSession", "Y");
        settings.setLong(sessionId, "HeartBtInt", 30);
        return settings;
    }
}
