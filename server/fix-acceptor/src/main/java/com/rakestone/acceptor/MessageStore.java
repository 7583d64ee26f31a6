package com.rakestone.acceptor;

/** The day's outbound messages by MsgSeqNum. */
final class MessageStore {
    private final Arena arena;
    private final AddressArray addresses;
    private int messageCount;

    /** The messages before the last reset of the numbers. */
    private int skippedCount;

    private long timeNs;

    MessageStore(Arena arena) {
        this.arena = arena;
        addresses = new AddressArray(arena);
    }

    /** Sets the Unix time of the next messages. */
    void setTime(long newTimeNs) {
        timeNs = newTimeNs;
    }

    /** Returns a number that no earlier message of the day has had as its ExecID. */
    long allocateReportId() {
        return messageCount + 1L;
    }

    /** Gives {@code message} the next MsgSeqNum, and returns its address. */
    int appendMessage(Message message) {
        message.timeNs = timeNs;
        int address = arena.storeBytes(message.bytes, message.encode());
        addresses.setAddress(messageCount++, address);
        return address;
    }

    long getLastNumber() {
        return (long) messageCount - skippedCount;
    }

    int getAddress(long number) {
        return addresses.getAddress(skippedCount + (int) number - 1);
    }

    /** Overwrites and returns {@code target}. */
    Message loadMessage(int address, Message target) {
        arena.loadBytes(address, target.bytes);
        return target.decode();
    }

    void resetNumbers() {
        skippedCount = messageCount;
    }
}
