package com.rakestone.acceptor;

import com.rakestone.fix.SocketBuffers;

/** A connection's cursor in the stored messages. A client that does not read costs no memory. */
final class MessageSender {
    /** Bounds the work of one step. */
    private static final int MAX_GAP_FILL_COUNT = 4096;

    private final SessionState state;
    private final MessageEncoder encoder;
    private final Message message = new Message();
    private long nextNumber;
    private long lastNumber = Long.MAX_VALUE;
    private long nextResentNumber = 1;
    private long lastResentNumber;

    /** The client requests the messages before {@code firstNumber} that it lacks. */
    MessageSender(SessionState state, MessageEncoder encoder, long firstNumber) {
        this.state = state;
        this.encoder = encoder;
        nextNumber = firstNumber;
    }

    /** {@code endNumber} is 0 for no end. The messages that this connection has yet to send follow anyway. */
    void requestResend(long beginNumber, long endNumber) {
        long newLastNumber = endNumber == 0 ? nextNumber - 1 : Math.min(endNumber, nextNumber - 1);
        if (beginNumber <= newLastNumber) {
            boolean isResending = nextResentNumber <= lastResentNumber;
            nextResentNumber = isResending ? Math.min(nextResentNumber, beginNumber) : beginNumber;
            lastResentNumber = isResending ? Math.max(lastResentNumber, newLastNumber) : newLastNumber;
        }
    }

    /** The later messages wait for the next connection. */
    void endAt(long logoutNumber) {
        lastNumber = logoutNumber;
    }

    boolean isFinished() {
        return nextNumber > lastNumber && nextResentNumber > lastResentNumber;
    }

    long getUnsentCount() {
        return Math.min(lastNumber, state.messages.getLastNumber())
                + 1
                - nextNumber
                + Math.max(0, lastResentNumber + 1 - nextResentNumber);
    }

    /** Fills the output, which must be flushed, and returns the number of messages. */
    int encodeMessages(SocketBuffers buffers, long wallClockNs) {
        encoder.setSendingTime(wallClockNs);
        int messageCount = 0;
        for (; buffers.hasOutputSpace() && getUnsentCount() > 0; messageCount++) {
            if (nextResentNumber > lastResentNumber) {
                encoder.encodeMessage(loadMessage(nextNumber), nextNumber++, false, state, buffers.getOutput());
            } else if (loadMessage(nextResentNumber).isResent()) {
                encoder.encodeMessage(message, nextResentNumber++, true, state, buffers.getOutput());
            } else if (encodeGapFill(buffers) == MAX_GAP_FILL_COUNT) {
                return messageCount + 1;
            }
        }
        return messageCount;
    }

    /** Returns the number of messages that it stands for. */
    private long encodeGapFill(SocketBuffers buffers) {
        long firstNumber = nextResentNumber;
        long timeNs = message.timeNs;
        long endNumber = Math.min(lastResentNumber + 1, firstNumber + MAX_GAP_FILL_COUNT);
        do {
            nextResentNumber++;
        } while (nextResentNumber < endNumber && !loadMessage(nextResentNumber).isResent());
        encoder.encodeGapFill(firstNumber, nextResentNumber, timeNs, buffers.getOutput());
        return nextResentNumber - firstNumber;
    }

    private Message loadMessage(long number) {
        return state.messages.loadMessage(state.messages.getAddress(number), message);
    }
}
