package com.rakestone.fixvenue;

import com.rakestone.config.Address;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.sbe.Side;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.FixVersions;
import quickfix.Initiator;
import quickfix.Message;
import quickfix.MessageStoreFactory;
import quickfix.SLF4JLogFactory;
import quickfix.Session;
import quickfix.SessionFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;
import quickfix.SystemTime;
import quickfix.field.Account;
import quickfix.field.BeginSeqNo;
import quickfix.field.ClOrdID;
import quickfix.field.EndSeqNo;
import quickfix.field.HandlInst;
import quickfix.field.MsgType;
import quickfix.field.OrdType;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.Price;
import quickfix.field.Symbol;
import quickfix.field.TransactTime;

/** A QuickFIX/J initiator that trades one symbol, for a venue's warm-up and tests. */
final class FixInitiator implements AutoCloseable {
    static final int TRADING_DAY = 20_300_107;
    static final int STRATEGY_ID = 1;

    private static final int TIMEOUT_SECONDS = 30;

    private final BlockingQueue<Message> received = new LinkedBlockingQueue<>();
    private final SessionID sessionId;
    private final String symbol;
    private final Initiator initiator;

    /** Returns after the logon. {@code venueSessionId} is the session as the venue sees it. */
    FixInitiator(SessionID venueSessionId, Address address, String symbol, MessageStoreFactory stores)
            throws ConfigError, InterruptedException {
        this.symbol = symbol;
        sessionId = new SessionID(
                venueSessionId.getBeginString(), venueSessionId.getTargetCompID(), venueSessionId.getSenderCompID());
        SessionSettings settings = new SessionSettings();
        settings.setString(sessionId, SessionFactory.SETTING_CONNECTION_TYPE, SessionFactory.INITIATOR_CONNECTION_TYPE);
        settings.setBool(Session.SETTING_NON_STOP_SESSION, true);
        settings.setString(Session.SETTING_DEFAULT_APPL_VER_ID, FixVersions.FIX50SP2);
        settings.setLong(Session.SETTING_HEARTBTINT, TIMEOUT_SECONDS);
        settings.setString(Initiator.SETTING_SOCKET_CONNECT_HOST, address.host());
        settings.setLong(Initiator.SETTING_SOCKET_CONNECT_PORT, address.port());
        initiator = new SocketInitiator(
                new Receiver(), stores, settings, new SLF4JLogFactory(settings), new DefaultMessageFactory());
        initiator.start();
        try {
            receiveMessage();
        } catch (RuntimeException timeout) {
            close();
            throw timeout;
        }
    }

    static String formatId(long clientOrderId) {
        return FixOrderId.format(TRADING_DAY, STRATEGY_ID, clientOrderId);
    }

    Message createOrder(long clientOrderId, Side side, long quantity, long price) {
        Message order = createRequest(MsgType.ORDER_SINGLE, clientOrderId, side, quantity);
        order.setChar(HandlInst.FIELD, HandlInst.AUTOMATED_EXECUTION_ORDER_PRIVATE_NO_BROKER_INTERVENTION);
        order.setChar(OrdType.FIELD, OrdType.LIMIT);
        order.setString(Price.FIELD, Prices.format(price));
        return order;
    }

    Message createReplace(long clientOrderId, long targetId, Side side, long quantity, long price) {
        Message replace = createOrder(clientOrderId, side, quantity, price);
        replace.getHeader().setString(MsgType.FIELD, MsgType.ORDER_CANCEL_REPLACE_REQUEST);
        replace.setString(OrigClOrdID.FIELD, formatId(targetId));
        return replace;
    }

    Message createCancel(long clientOrderId, long targetId, Side side) {
        Message cancel = createRequest(MsgType.ORDER_CANCEL_REQUEST, clientOrderId, side, 1);
        cancel.setString(OrigClOrdID.FIELD, formatId(targetId));
        return cancel;
    }

    void sendMessage(Message message) {
        Objects.requireNonNull(Session.lookupSession(sessionId)).send(message);
    }

    /** Requests the latest {@code messageCount} messages again. QuickFIX/J discards them as duplicates. */
    void requestResend(int messageCount) {
        Session session = Objects.requireNonNull(Session.lookupSession(sessionId));
        Message request = new Message();
        request.getHeader().setString(MsgType.FIELD, MsgType.RESEND_REQUEST);
        request.setInt(BeginSeqNo.FIELD, Math.max(1, session.getExpectedTargetNum() - messageCount));
        request.setInt(EndSeqNo.FIELD, 0);
        session.send(request);
    }

    /** Returns the next application message or session Reject. */
    Message receiveMessage() throws InterruptedException {
        Message message = received.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        if (message == null) {
            throw new IllegalStateException(sessionId + " received nothing for " + TIMEOUT_SECONDS + " s");
        }
        return message;
    }

    @Override
    public void close() {
        initiator.stop(true);
    }

    private Message createRequest(String type, long clientOrderId, Side side, long quantity) {
        Message request = new Message();
        request.getHeader().setString(MsgType.FIELD, type);
        request.setString(ClOrdID.FIELD, formatId(clientOrderId));
        request.setString(Account.FIELD, "ACCOUNT1");
        request.setString(Symbol.FIELD, symbol);
        request.setChar(FixCodes.SIDES.tag(), FixCodes.SIDES.getCode(side));
        request.setString(OrderQty.FIELD, Long.toString(quantity));
        request.setUtcTimeStamp(TransactTime.FIELD, SystemTime.getLocalDateTime(), true);
        return request;
    }

    private final class Receiver extends ApplicationAdapter {
        @Override
        public void onLogon(SessionID ignored) {
            received.add(new Message());
        }

        @Override
        public void fromAdmin(Message message, SessionID ignored) {
            if (message.getHeader().getOptionalString(MsgType.FIELD).orElse("").equals(MsgType.REJECT)) {
                received.add(message);
            }
        }

        @Override
        public void fromApp(Message message, SessionID ignored) {
            received.add(message);
        }
    }
}
