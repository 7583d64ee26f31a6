package com.rakestone.peer.orders;

import com.rakestone.checker.history.Action;
import com.rakestone.peer.harness.LoadSettings;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** A reusable, decoded message. An answer or a report repeats the fields of its request. */
@SuppressWarnings("EnumOrdinal") // An encoded message does not outlive its run.
final class Message {
    static final int LENGTH = LoadSettings.MESSAGE_LENGTH;
    static final int ORDER_ID_BIT_COUNT = 48;
    private static final Action[] ACTIONS = Action.values();
    private static final Status[] STATUSES = Status.values();

    Status status = Status.REQUEST;
    Action action = Action.NEW;
    boolean isBuy;
    boolean isImmediateOrCancel;

    // Strategies and venues are the participants, and share one range of indexes.
    int strategyIndex;
    int venueIndex;

    int accountIndex;
    int symbolIndex;
    int quantity;
    int price;
    long orderId;
    long targetOrderId;

    /** Relative to the end of the warm-up, so it is negative during the warm-up. */
    int intendedTimeUs;

    /** The number of earlier messages in this direction of the session. */
    int sequence;

    /** The number of messages that the sender has received in the other direction. */
    int receivedCount;

    /** The number of requests and reports that the service applied before this one. */
    int logIndex;

    /** The cluster's time when the service applied it. */
    int logTimeSeconds;

    /** Set by the participant that received it. */
    long receiveTimeNs;

    long getOrderKey() {
        return ((long) strategyIndex << ORDER_ID_BIT_COUNT) | orderId;
    }

    long getTargetKey() {
        return ((long) strategyIndex << ORDER_ID_BIT_COUNT) | targetOrderId;
    }

    long getNotional() {
        return (long) quantity * price;
    }

    boolean hasSameRequest(Message other) {
        return action == other.action
                && isBuy == other.isBuy
                && isImmediateOrCancel == other.isImmediateOrCancel
                && getOrderKey() == other.getOrderKey()
                && targetOrderId == other.targetOrderId
                && venueIndex == other.venueIndex
                && accountIndex == other.accountIndex
                && symbolIndex == other.symbolIndex
                && quantity == other.quantity
                && price == other.price
                && intendedTimeUs == other.intendedTimeUs;
    }

    void encodeTo(MutableDirectBuffer buffer, int offset) {
        buffer.putByte(offset, (byte) status.ordinal());
        buffer.putByte(offset + 1, (byte) action.ordinal());
        buffer.putByte(offset + 2, (byte) (isBuy ? 1 : 0));
        buffer.putByte(offset + 3, (byte) (isImmediateOrCancel ? 1 : 0));
        buffer.putShort(offset + 4, (short) strategyIndex);
        buffer.putShort(offset + 6, (short) venueIndex);
        buffer.putShort(offset + 8, (short) accountIndex);
        buffer.putShort(offset + 10, (short) symbolIndex);
        buffer.putInt(offset + 12, quantity);
        buffer.putInt(offset + 16, price);
        buffer.putInt(offset + 20, intendedTimeUs);
        buffer.putLong(offset + 24, orderId);
        buffer.putLong(offset + 32, targetOrderId);
        buffer.putInt(offset + 40, sequence);
        buffer.putInt(offset + 44, receivedCount);
        buffer.putInt(offset + 48, logIndex);
        buffer.putInt(offset + 52, logTimeSeconds);
        buffer.putLong(offset + 56, receiveTimeNs);
    }

    Message decodeFrom(DirectBuffer buffer, int offset) {
        status = STATUSES[buffer.getByte(offset)];
        action = ACTIONS[buffer.getByte(offset + 1)];
        isBuy = buffer.getByte(offset + 2) != 0;
        isImmediateOrCancel = buffer.getByte(offset + 3) != 0;
        strategyIndex = buffer.getShort(offset + 4);
        venueIndex = buffer.getShort(offset + 6);
        accountIndex = buffer.getShort(offset + 8);
        symbolIndex = buffer.getShort(offset + 10);
        quantity = buffer.getInt(offset + 12);
        price = buffer.getInt(offset + 16);
        intendedTimeUs = buffer.getInt(offset + 20);
        orderId = buffer.getLong(offset + 24);
        targetOrderId = buffer.getLong(offset + 32);
        sequence = buffer.getInt(offset + 40);
        receivedCount = buffer.getInt(offset + 44);
        logIndex = buffer.getInt(offset + 48);
        logTimeSeconds = buffer.getInt(offset + 52);
        receiveTimeNs = buffer.getLong(offset + 56);
        return this;
    }

    @Override
    public String toString() {
        return status + " for " + action + " " + orderId + " of strategy index " + strategyIndex;
    }
}
