package com.rakestone.simulation.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.rakestone.fixvenue.FixFrames;
import com.rakestone.transport.Socket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.FieldNotFound;
import quickfix.IncorrectDataFormat;
import quickfix.IncorrectTagValue;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.MessageUtils;
import quickfix.RejectLogon;
import quickfix.Responder;
import quickfix.RuntimeError;
import quickfix.Session;
import quickfix.UnsupportedMessageType;
import quickfix.field.HeartBtInt;
import quickfix.mina.EventHandlingStrategy;

/**
 * Does on a simulated socket what QuickFIX/J's AcceptorIoHandler does on a real one, quirks included. A disconnected
 * socket is still read until its output is flushed, and its close then ends whichever logon the session has.
 */
final class FixConnection implements Responder {
    private static final Logger LOG = LoggerFactory.getLogger(FixConnection.class);
    private static final int INPUT_CAPACITY = 8192;

    private final Socket socket;
    private final Function<String, @Nullable Session> sessionFinder;
    private final Consumer<Session> arrivalListener;
    private final ByteBuffer input = ByteBuffer.allocate(INPUT_CAPACITY);
    private final Queue<ByteBuffer> output = new ArrayDeque<>();
    private @Nullable Session session;
    private boolean isClosing;
    private boolean isClosed;

    /** {@code sessionFinder} returns the session that a Logon names, or null if the venue refuses the Logon. */
    FixConnection(Socket socket, Function<String, @Nullable Session> sessionFinder, Consumer<Session> arrivalListener) {
        this.arrivalListener = arrivalListener;
        this.socket = socket;
        this.sessionFinder = sessionFinder;
    }

    @Override
    public boolean send(String message) {
        LOG.debug("FIX to {}: {}", socket.getRemoteHost(), message);
        return output.add(ByteBuffer.wrap(message.getBytes(ISO_8859_1)));
    }

    @Override
    public void disconnect() {
        isClosing = true;
    }

    @Override
    public String getRemoteAddress() {
        return socket.getRemoteHost();
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Returns the number of bytes read. */
    int receiveMessages() {
        int byteCount;
        try {
            byteCount = socket.isReadable() ? socket.read(input) : 0;
        } catch (IOException reset) {
            byteCount = -1;
        }
        if (byteCount < 0) {
            close();
        } else if (byteCount > 0) {
            processInput();
        }
        return Math.abs(byteCount);
    }

    /** Returns the number of bytes written. */
    int flushOutput() {
        int byteCount = 0;
        try {
            while (!isClosed && !output.isEmpty()) {
                byteCount += socket.write(output.element());
                if (output.element().hasRemaining()) {
                    return byteCount;
                }
                output.remove();
            }
        } catch (IOException reset) {
            close();
        }
        if (isClosing && isPeerReachable()) {
            close();
        }
        return byteCount;
    }

    /** A real socket's buffers may be full, so here no flush completes while a link is cut. */
    private boolean isPeerReachable() {
        try {
            return socket.finishConnect();
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }

    private void processInput() {
        UnsafeBuffer view = new UnsafeBuffer(input.array());
        int offset = 0;
        for (int length = FixFrames.getMessageLength(view, offset, input.position());
                length != FixFrames.INCOMPLETE && !isClosed;
                length = FixFrames.getMessageLength(view, offset, input.position())) {
            processMessage(new String(input.array(), offset, length, ISO_8859_1));
            offset += length;
        }
        input.flip().position(offset).compact();
    }

    private void processMessage(String text) {
        LOG.debug("FIX from {}: {}", socket.getRemoteHost(), text);
        if (session == null) {
            Session requested = MessageUtils.isLogon(text) ? sessionFinder.apply(text) : null;
            if (requested == null || requested.hasResponder()) {
                close();
                return;
            }
            session = requested;
            session.setHeartBeatInterval(Integer.parseInt(MessageUtils.getStringField(text, HeartBtInt.FIELD)));
            session.setResponder(this);
        } else if (isClosing && MessageUtils.isLogon(text) && sessionFinder.apply(text) == null) {
            // A day's first reset uses the open connection, so a delayed one can also come from a timed-out socket.
            close();
            return;
        }
        arrivalListener.accept(session);
        try {
            deliverMessage(session, MessageUtils.parse(session, text));
        } catch (InvalidMessage cause) {
            throw new AssertionError("GARBLED_MESSAGE: " + socket.getRemoteHost() + " sent " + text, cause);
        }
    }

    private void close() {
        if (!isClosed) {
            isClosed = true;
            socket.close();
            if (session != null) {
                deliverMessage(session, EventHandlingStrategy.END_OF_STREAM);
            }
        }
    }

    private static void deliverMessage(Session receiver, Message message) {
        try {
            receiver.next(message);
        } catch (RuntimeError wrapper) {
            throw wrapper.getCause() instanceof RuntimeException cause ? cause : wrapper;
        } catch (FieldNotFound
                | RejectLogon
                | IncorrectDataFormat
                | IncorrectTagValue
                | UnsupportedMessageType
                | IOException
                | InvalidMessage cause) {
            throw new IllegalStateException("QuickFIX/J cannot process " + message, cause);
        }
    }
}
