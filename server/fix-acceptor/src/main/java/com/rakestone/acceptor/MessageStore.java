package com.rakestone.acceptor;

/** The day's outbound messages by MsgSeqNum. */
final class MessageStore {
    /** A refusal is a negative address, with the index of its MsgType here above the bits of its RefSeqNum. */
    private static final String REFUSED_TYPES = "DFGH";

    private static final int REFUSED_NUMBER_BITS = 29;
    static final int MAX_REFUSED_NUMBER = (1 << REFUSED_NUMBER_BITS) - 1;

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

    /** Appends a BusinessMessageReject that takes four bytes, so that a client which ignores it does not use up the reserve. */
    void appendRefusal(char requestType, long requestNumber) {
        int code =
                REFUSED_TYPES.indexOf(requestType) << REFUSED_NUMBER_BITS | ((int) requestNumber & MAX_REFUSED_NUMBER);
        addresses.setAddress(messageCount++, Integer.MIN_VALUE | code);
    }

    long getLastNumber() {
        return (long) messageCount - skippedCount;
    }

    int getAddress(long number) {
        return addresses.getAddress(skippedCount + (int) number - 1);
    }

    /** Overwrites and returns {@code target}. */
    Message loadMessage(int address, Message target) {
        if (address < 0) {
            target.reset(Note.REFUSAL, Arena.NONE).quantity = address & MAX_REFUSED_NUMBER;
            target.executionType = REFUSED_TYPES.charAt((address & Integer.MAX_VALUE) >>> REFUSED_NUMBER_BITS);
            return target;
        }
        arena.loadBytes(address, target.bytes);
        return target.decode();
    }

    void resetNumbers() {
        skippedCount = messageCount;
    }
}
