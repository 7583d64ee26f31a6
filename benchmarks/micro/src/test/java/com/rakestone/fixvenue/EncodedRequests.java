package com.rakestone.fixvenue;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.sbe.Side;
import java.nio.ByteBuffer;

/** One session's outbound stream, which is encoded before the measurement. */
final class EncodedRequests {
    private final FieldWriter body = new FieldWriter(1024);
    private final FieldWriter frame = new FieldWriter(1024);
    private final String senderCompId;
    private ByteBuffer stream = ByteBuffer.allocateDirect(1 << 16);
    private int nextSequence = 1;

    EncodedRequests(String senderCompId) {
        this.senderCompId = senderCompId;
    }

    /** The position is the length of the stream. */
    ByteBuffer getStream() {
        return stream;
    }

    void appendLogon() {
        beginMessage(MessageTypes.LOGON).putLong(98, 0).putLong(108, 300);
        endMessage();
    }

    void appendTestRequest(String id) {
        beginMessage(MessageTypes.TEST_REQUEST).putString(112, id);
        endMessage();
    }

    void appendRequest(TraceRow row) {
        boolean isNew = row.action == Action.NEW;
        boolean isCancel = row.action == Action.CANCEL;
        beginMessage(
                        isNew
                                ? MessageTypes.NEW_ORDER
                                : isCancel ? MessageTypes.CANCEL_REQUEST : MessageTypes.REPLACE_REQUEST)
                .putOrderId(11, FixInitiator.TRADING_DAY, row.strategyId, row.clientOrderId)
                .putString(1, row.account)
                .putString(55, row.symbol)
                .putChar(54, row.side == Side.BUY ? '1' : '2')
                .putLong(38, row.quantity)
                .putTimestamp(60, System.currentTimeMillis());
        if (!isNew) {
            body.putOrderId(41, FixInitiator.TRADING_DAY, row.strategyId, row.origClientOrderId);
        }
        if (!isCancel) {
            body.putChar(21, '1').putChar(40, '2').putPrice(44, row.price);
            body.putChar(59, FixCodes.TIMES_IN_FORCE.getCode(row.timeInForce));
        }
        endMessage();
    }

    private FieldWriter beginMessage(char type) {
        return body.clear()
                .putChar(35, type)
                .putLong(34, nextSequence++)
                .putString(49, senderCompId)
                .putTimestamp(52, System.currentTimeMillis())
                .putString(56, "ALPHA");
    }

    private void endMessage() {
        frame.clear().putString(8, "FIX.4.4").putLong(9, body.length).appendBytes(body.bytes, 0, body.length);
        frame.putChecksum(0);
        if (stream.remaining() < frame.length) {
            stream = ByteBuffer.allocateDirect(2 * stream.capacity()).put(stream.flip());
        }
        stream.put(frame.bytes, 0, frame.length);
    }
}
