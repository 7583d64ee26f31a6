package com.rakestone.fixvenue;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.transport.IntervalTimer;
import com.rakestone.transport.Listener;
import com.rakestone.transport.Socket;
import com.rakestone.venue.VenueSizes;
import com.rakestone.venue.ledger.Ledger;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.NanoClock;
import org.apache.mina.core.buffer.IoBuffer;
import org.apache.mina.filter.codec.ProtocolCodecException;
import org.apache.mina.filter.codec.ProtocolCodecSession;
import quickfix.DefaultMessageFactory;
import quickfix.DefaultSessionFactory;
import quickfix.FieldException;
import quickfix.InvalidMessage;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.MessageUtils;
import quickfix.Responder;
import quickfix.Session;
import quickfix.SessionFactory;
import quickfix.SessionID;
import quickfix.field.HeartBtInt;
import quickfix.mina.message.FIXMessageDecoder;

/**
 * QuickFIX/J's own decoder, parser and sessions, without threads. Only the binding of a connection to a session is repeated
 * here, because QuickFIX/J's AcceptorIoHandler is not public.
 */
final class SteppedQuickFixAcceptor {
    private final Map<SessionID, Session> sessions = new LinkedHashMap<>();
    private final List<Connection> connections = new ArrayList<>();
    private final Listener listener;
    private final NanoClock clock;
    private final IntervalTimer timer;
    private final FixMarket market;

    SteppedQuickFixAcceptor(
            FixVenueOptions options,
            Ledger ledger,
            List<SymbolDefinition> symbols,
            Listener listener,
            NanoClock clock,
            RandomGenerator random)
            throws Exception {
        this.listener = listener;
        this.clock = clock;
        timer = new IntervalTimer(TimeUnit.SECONDS.toNanos(1), clock.nanoTime());
        market = new FixMarket(options, ledger, VenueSizes.MINIMAL, clock, random, sessions::get);
        market.setSymbols(symbols);
        SessionFactory factory =
                new DefaultSessionFactory(market, new MemoryStoreFactory(), null, new DefaultMessageFactory());
        for (SessionID id : options.sessions().values()) {
            sessions.put(id, factory.create(id, options.createSessionSettings()));
            // With a memory store and no log, this only removes it from the static registry.
            sessions.get(id).close();
        }
    }

    int runStep() throws Exception {
        for (Socket socket = listener.accept(); socket != null; socket = listener.accept()) {
            connections.add(new Connection(socket));
        }
        int workCount = 0;
        for (Connection connection : connections) {
            workCount += connection.receiveMessages();
        }
        if (timer.pollTick(clock.nanoTime())) {
            for (Session session : sessions.values()) {
                session.next();
            }
        }
        market.advanceTime();
        connections.removeIf(connection -> connection.isClosed);
        return workCount;
    }

    private final class Connection implements Responder {
        private final FIXMessageDecoder decoder = new FIXMessageDecoder();
        private final ProtocolCodecSession codecSession = new ProtocolCodecSession();
        private final IoBuffer input = IoBuffer.allocate(1 << 16);
        private final Socket socket;
        private Session session;
        private boolean isClosed;

        Connection(Socket socket) throws IOException {
            this.socket = socket;
        }

        @Override
        public boolean send(String message) {
            try {
                return socket.write(ByteBuffer.wrap(message.getBytes(ISO_8859_1))) > 0;
            } catch (IOException cause) {
                throw new UncheckedIOException(cause);
            }
        }

        @Override
        public void disconnect() {
            isClosed = true;
            socket.close();
        }

        @Override
        public String getRemoteAddress() {
            return socket.getRemoteHost();
        }

        int receiveMessages() throws Exception {
            int byteCount = isClosed || !socket.isReadable() ? 0 : socket.read(input.buf());
            boolean isEnded = byteCount < 0;
            try {
                if (byteCount > 0) {
                    decoder.decode(codecSession, input.flip(), codecSession.getDecoderOutput());
                    input.compact();
                }
            } catch (ProtocolCodecException garbledLogon) {
                isEnded = true;
            }
            while (!isClosed && !codecSession.getDecoderOutputQueue().isEmpty()) {
                processMessage((String) codecSession.getDecoderOutputQueue().remove());
            }
            if (isEnded) {
                close();
            }
            return Math.abs(byteCount);
        }

        private void processMessage(String text) throws Exception {
            Session receiver = session == null ? sessions.get(MessageUtils.getReverseSessionID(text)) : session;
            if (receiver == null) {
                close();
                return;
            }
            try {
                Message message = MessageUtils.parse(receiver, text);
                if (session == null && (!MessageUtils.isLogon(text) || receiver.hasResponder())) {
                    close();
                    return;
                } else if (session == null) {
                    receiver.setHeartBeatInterval(
                            message.isSetField(HeartBtInt.FIELD) ? message.getInt(HeartBtInt.FIELD) : 0);
                    receiver.setResponder(this);
                    session = receiver;
                }
                receiver.next(message);
            } catch (InvalidMessage garbled) {
                if (MessageUtils.isLogon(text)) {
                    close();
                }
            } catch (FieldException unanswerable) {
                // QuickFIX/J's thread logs this and continues.
            }
        }

        private void close() throws IOException {
            if (session != null && !isClosed) {
                session.disconnect("closed", false);
            }
            disconnect();
        }
    }
}
