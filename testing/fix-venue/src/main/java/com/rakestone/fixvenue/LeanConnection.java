package com.rakestone.fixvenue;

import com.rakestone.transport.ListeningPoller;
import com.rakestone.transport.Poller;
import com.rakestone.transport.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One socket of the lean acceptor. Its buffers grow on demand, so a connection without a logon costs no memory. */
final class LeanConnection implements MessageFramer.Handler {
    private static final Logger LOG = LoggerFactory.getLogger(LeanConnection.class);

    /** About 300 requests, which bounds how long one session delays the others. */
    private static final int MAX_READ_LENGTH = 64 * 1024;

    private static final int MIN_OUTPUT_CAPACITY = 64 * 1024;

    /** A peer that leaves more unread is disconnected. This exceeds the resend of a whole store. */
    private static final int MAX_OUTPUT_CAPACITY = 256 << 20;

    /** What all connections of an acceptor share. {@code sessionFinder} returns the session that a Logon names. */
    static final class Context {
        private final ByteBuffer readBuffer = ByteBuffer.allocateDirect(MAX_READ_LENGTH);
        private final byte[] input = new byte[MessageFramer.MAX_MESSAGE_LENGTH + MAX_READ_LENGTH + FieldIndex.PADDING];
        private final InboundMessage message;
        private final Function<InboundMessage, @Nullable LeanSession> sessionFinder;
        private final Consumer<LeanConnection> activationHandler;
        private final Runnable readHandler;

        /**
         * @param activationHandler gets a connection that was idle, once it has input or output
         * @param readHandler runs after each read, before its messages
         */
        Context(
                InboundMessage message,
                Function<InboundMessage, @Nullable LeanSession> sessionFinder,
                Consumer<LeanConnection> activationHandler,
                Runnable readHandler) {
            this.message = message;
            this.sessionFinder = sessionFinder;
            this.activationHandler = activationHandler;
            this.readHandler = readHandler;
        }
    }

    private final Socket socket;
    private final Context context;
    private byte[] incompleteMessage = new byte[0];
    private int incompleteLength;

    /** The bytes from {@link #sentLength} to the position are unsent. */
    private ByteBuffer output = ByteBuffer.allocate(0);

    private int sentLength;
    private @Nullable LeanSession session;
    private @Nullable String writeFailure;
    private boolean isActive;
    private boolean isClosing;

    LeanConnection(Socket socket, Poller poller, Context context) {
        this.socket = socket;
        this.context = context;
        socket.attach(new ListeningPoller(poller, this::activate));
        activate();
    }

    /** Reads once, and returns the number of bytes. */
    int receiveMessages() {
        if (writeFailure != null) {
            disconnect(writeFailure);
        }
        if (isClosing || !socket.isReadable()) {
            return 0;
        }
        int byteCount;
        try {
            byteCount = socket.read(context.readBuffer.clear());
        } catch (IOException failure) {
            disconnect(failure.toString());
            return 0;
        }
        context.readHandler.run();
        if (byteCount < 0) {
            disconnect("closed by the peer");
            return 0;
        }
        System.arraycopy(incompleteMessage, 0, context.input, 0, incompleteLength);
        context.readBuffer.get(0, context.input, incompleteLength, byteCount);
        int limit = incompleteLength + byteCount;
        int offset = MessageFramer.splitMessages(context.input, limit, this);
        incompleteLength = limit - offset;
        if (incompleteLength > incompleteMessage.length) {
            incompleteMessage = new byte[BitUtil.findNextPositivePowerOfTwo(incompleteLength)];
        }
        System.arraycopy(context.input, offset, incompleteMessage, 0, incompleteLength);
        return byteCount;
    }

    @Override
    public boolean onMessage(byte[] bytes, int startOffset, int endOffset) {
        InboundMessage message = context.message;
        if (!message.tryWrap(bytes, startOffset, endOffset)) {
            return onGarbledMessage(bytes, startOffset, endOffset);
        }
        if (session == null) {
            LeanSession named = message.getType() == MessageTypes.LOGON ? context.sessionFinder.apply(message) : null;
            if (named == null || named.isConnected()) {
                disconnect(named == null ? "no Logon of a known session" : named.fixId + " is already connected");
                return false;
            }
            session = named;
            named.connect(this, message);
        } else {
            session.receiveMessage(message);
        }
        return !isClosing;
    }

    @Override
    public boolean onGarbledMessage(byte[] bytes, int startOffset, int endOffset) {
        if (MessageFramer.isLogon(bytes, startOffset, endOffset)) {
            disconnect("the Logon is garbled");
        } else {
            LOG.warn("Ignoring a garbled message of {} bytes", endOffset - startOffset);
        }
        return !isClosing;
    }

    @Override
    public void onOversizedMessage() {
        disconnect("a message exceeds " + MessageFramer.MAX_MESSAGE_LENGTH + " bytes");
    }

    /** The bytes leave in {@link #flushOutput}. */
    void appendOutput(byte[] bytes, int offset, int length) {
        activate();
        if (writeFailure == null && (length <= output.remaining() || tryMakeSpace(length))) {
            output.put(bytes, offset, length);
        }
    }

    /** Input is no longer processed, and the output gets one more write. */
    void closeAfterFlush() {
        isClosing = true;
        activate();
    }

    /** Writes once. Returns whether the connection needs another visit, even if nothing else happens to it. */
    boolean flushOutput() {
        boolean hasPendingWork = true;
        try {
            if (socket.finishHandshake()) {
                writeOutput();
                hasPendingWork = hasUnsentBytes() || socket.isReadable();
            }
        } catch (IOException failure) {
            writeFailure = failure.toString();
        }
        if (isClosing) {
            socket.close();
            return false;
        }
        isActive = hasPendingWork || writeFailure != null;
        return isActive;
    }

    boolean isClosing() {
        return isClosing;
    }

    void close() {
        socket.close();
    }

    private void writeOutput() throws IOException {
        if (hasUnsentBytes()) {
            int length = output.position();
            try {
                sentLength += socket.write(output.flip().position(sentLength));
            } finally {
                output.clear().position(sentLength == length ? 0 : length);
                sentLength = sentLength == length ? 0 : sentLength;
            }
        }
    }

    private boolean hasUnsentBytes() {
        return output.position() > 0 || socket.getUnsentByteCount() > 0;
    }

    /** The market may be in the middle of a request, so the disconnect of a full connection waits for the next visit. */
    private boolean tryMakeSpace(int length) {
        int requiredLength = output.position() - sentLength + length;
        if (2 * requiredLength > MAX_OUTPUT_CAPACITY) {
            writeFailure = "the peer has not read " + requiredLength + " bytes";
            return false;
        }
        ByteBuffer unsent = output.flip().position(sentLength);
        int capacity = BitUtil.findNextPositivePowerOfTwo(Math.max(MIN_OUTPUT_CAPACITY, 2 * requiredLength));
        output = capacity <= output.capacity()
                ? unsent.compact()
                : ByteBuffer.allocateDirect(capacity).put(unsent);
        sentLength = 0;
        return true;
    }

    private void disconnect(String reason) {
        if (session != null && !isClosing) {
            session.disconnect(reason);
        } else if (!isClosing) {
            LOG.debug("Closing a connection without a logon: {}", reason);
            closeAfterFlush();
        }
    }

    private void activate() {
        if (!isActive) {
            isActive = true;
            context.activationHandler.accept(this);
        }
    }
}
